# The Python client never resumed a TLS session

Topic: The Python client

A model that tested the libraries found it. The changelog of 0.5.0 says that clients do.

**How it showed.** None of the client's handshakes after a node's restart was a resumption, though a plain socket's was.

**Cause.** Python's `ssl` resumes only a session that it is handed.

**Fix.** A host keeps the last session with each of its IPs. It is read once for each connection, after the first answer, since a ticket of TLS 1.3 follows the handshake. That is its whole cost.

**Test.** `AuthoritiesTest.test_a_new_connection_resumes_the_last_ones_session`.
