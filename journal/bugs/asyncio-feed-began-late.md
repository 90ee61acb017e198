# An asyncio feed from "now" began late, in silence

Topic: The Python client

**Found by** a model testing the clients.

**How it showed.** A program called `follow("now")` and then enqueued a task, while another site's node was paused for 6 s. The feed never gave that task's event.

**Cause.** `follow` cannot block the loop, so it reads its place in the background, and that needs every group. Later calls waited two seconds for it and then went ahead.

**Fix.** `FeedStart` knows which zones a feed covers. Calls in other zones do not wait. A call in the zone of a zone's feed waits for as long as it takes, since it needs the same group.
A call still passes a feed of many zones after two seconds, or a distant outage would stop a robot's renewals. That feed then raises `EventsExpiredError`, whose `next` is the late place.
So does a feed that began over two seconds late while nobody waited for it, since the program may have used another client.
A Worker waits like a call. At first `stop` did not end that wait, as a second model found.

**Cost.** Such a program gets an error and not the events, since nothing tells where the absent group's "now" was. The tester's script expects the event, and now ends with that error.

**Tests.** `test_feed_places.py`.
