# Python refused good authorities, and `close` left a claim alive

Topic: The Python client

**Authorities.** `ssl.create_default_context` chooses its flags by Python's version. From 3.13 it refuses an authority without a key usage, as a plain `openssl req -x509` makes it.
Before 3.13 it refuses an intermediate authority as the anchor. Nodes and the Java client take both. The client now sets its flags itself. Test: `test_authorities.py`.

**Close.** It closed only idle connections, so another thread's claim stayed parked, and took a task that no code saw. It now hangs up on every copy before it returns, also from a signal handler,
and the calls fail as at a timeout. Later calls fail with `closed`, which is no `NoAnswerError`, since a loop that retries those would spin. The Java client has always ended its calls. Test: `test_closing.py`.

**A hang-up that is lost.** A NAT that has forgotten the connection drops the reset, and the claim waits on at its node. So `close` also resolves each claim that may be waiting, on new connections, for up to 2 s.
That includes one which Ctrl-C has just ended, the usual way out of a `with`. It gives nothing back, since another thread may be getting the claim's answer at that moment.
