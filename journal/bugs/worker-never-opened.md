# A Python Worker with a timeout never opened its session

Topic: Workers

Found by a model testing the clients.

**How it showed.** A robot with three tasks of 200 KB, 1 Mbit/s and `timeout_s=3` began nothing in a minute, and said nothing.

**Cause.** Its reads had lost their deadline, but its opening had not, and each try had to fetch the payloads anew.

**Fix.** The opening has no deadline. Neither has the Worker's `resolve`, which can bring payloads too.

**Test.** `test_an_opening_may_take_longer_than_the_timeout`.
