# A signal during a fork stopped all of a Python program's calls with TLS

Topic: The Python client

Found by a model that tested what the code assumes of its libraries.

**How it showed.** A signal whose handler raises came while the main thread forked. Each later call to a healthy node timed out.

**Cause.** Calls into OpenSSL wait for the end of a fork, which a lambda announced. Python ran the signal's handler as that lambda began, and ignored the exception, so the fork never ended.

**Fix.** The hooks after a fork in the parent are built-in methods, in which no handler runs. They cannot tell which thread has forked, so a lock lets one fork at a time.

**Cost.** Two threads that fork at once take turns.

**Test.** `test_a_signal_during_a_fork_holds_back_no_later_call_with_tls` in `test_fork.py`.
