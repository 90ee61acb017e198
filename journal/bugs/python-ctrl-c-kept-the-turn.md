# A Ctrl-C could leave a Python session locked

Topic: The Python client

Found by a model testing the Python client.

**How it showed.** The main thread caught `KeyboardInterrupt` and went on. Rarely, other threads' calls on that session then never returned.

**Cause.** The interrupt came between taking the session's lock and entering the `try` that gives it back.

**Fix.** The lock is taken inside the `try`, and given back in the `finally`'s first call.

**Test.** `SignalsTest.test_a_ctrl_c_just_as_the_turn_is_taken_gives_it_back`.
