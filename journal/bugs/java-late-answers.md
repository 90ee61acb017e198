# A late answer told a robot that it held a task

Topic: The Java client

Found by a model testing the clients.

## How it showed

The Wi-Fi failed between an `extend` and its answer, and the task was released and claimed by another robot. When the Wi-Fi returned, `extend` succeeded. A claim's first answer could be as stale.
An opening that the application had given up could wait in the client's kernel, and supersede the next session.

## Cause

The client passed on whatever answer came, however old, and a replayed `extend` as it was. A closed socket goes on sending what it holds.

## Fix

An answer was written after its request was sent, and after the last ping that has been answered on its connection. That bounds its age without comparing clocks, and a node that owes an answer is now
pinged each second even while it talks. If an answer that grants a task may be over 2 s old, the request goes again, and the replay's `revoked` decides. The limit grows with the answer's size and doubles
at each check, so the slowest network still gets an answer. A session's revoked `extend` fails as `STALE_TOKEN`, and `resolve` passes `revoked` on.
`ViewqClient.call` gives the node's own reply: at first it failed too, and the audit of a fault run rightly saw two answers to one operation.
That audit now checks `revoked` of replayed extensions and resolved claims as well.

A connection with unanswered requests is reset instead of closed, and so is each that may still hold an opening which was given up.

The monotonic clock stands still while a device is suspended, so whatever the wall clock gains on it during a call is added to the age.
No check closes the last moment: a release can follow any answer.

## Cost

A round trip after a late answer, and after most waiting claims if `pingInterval` is above 2 s.

## Test

`LateAnswerTest`, `LateGrantsTest`, and `FailoverTest.anOpeningThatWasGivenUpStaysOnNoConnection`.
