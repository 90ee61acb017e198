# A killed Worker whose handler had a process pool still took a task

Topic: Workers

Found by a model testing the clients.

**How it showed.** A task that was enqueued 10 s after the kill went to the dead Worker, with its lock.

**Cause.** The pool's child had inherited the socket of the waiting claim. A child closed its copies only once it used the client.

**Fix.** It closes them as it is forked. One that is in its TLS handshake at that moment is not yet listed, and stays open.

**Cost.** A weak reference for each connection.

**Test.** `test_a_child_that_makes_no_call_keeps_no_connection_of_its_parent_open`.
