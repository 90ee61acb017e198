# A waiting read from `now` skipped events

Topic: Feeds and searches

Found by models testing feeds and clients.

## How it showed

A read with `after=now` and a wait lost its replica, its node or its network. It was sent again, and the events in between were never delivered.

With `keep_events` under 50 s, a follower of a quiet zone also got `events_expired`, though it had missed nothing.

## Cause

Every copy of the read had the word `now`, which each replica took for its own present. And a waiting read's cursor stood still while other zones' events expired.

## Fix

Nothing waits without a cursor. The node that takes the request first reads without a wait (`WaitingRead`). If the wait then fails, it answers with that empty page, since a retry would say `now` again.
It also renews the cursor after each quarter of `keep_events`.

Both clients do the same before they wait, since their retries go to other nodes. And `follow("now")` reads its place at the call, not at the first `next`: a program that made the iterator and then enqueued missed its own events.

Answering `after=now` at once would have been simpler, but breaks a program that waits for one event with one request.

## Cost

One more round trip for a waiting read without a cursor. `follow("now")` can now block, or fail, as any read does.

## Tests

`WaitingReadTest`, `EventFeedTest` and `test_feed_places.py`.
