# Threads that shared a feed got each event twice

Topic: Commands

Found by a model testing the clients.

**How it showed.** Two threads on one `follow` got 600 events of 300. So did a Python listing. Java did it in 0.3.0 too, where Python's generators raised `ValueError`.

**Cause.** Both threads read after the same cursor.

**Fix.** Python's iterators take turns under a lock. In Java a lock would keep an interrupt from a waiting thread, so each reads for itself, and only the first answer for a cursor counts.

**Test.** `EventFeedTest` and `test_feed_places.py`.
