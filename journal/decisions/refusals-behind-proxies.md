# What a refusal proves behind a proxy, and which answers have a date

Topic: Exactly once

## Problem

A proxy that repeats POSTs tries one node, loses the answer, and tries another. If the token ends in between, the client sees one 401, and said "not applied" of an operation that was.

## Decision

| refusal | in doubt | why |
|---|---|---|
| 401 to a write | Always | The session shows that the token was good once. A proxy that copies bytes cannot be detected. |
| 403 or 421, or 401 to an opening | If the answer is not a node's, or shows a proxy | Every node judges one token and one request alike, so only a proxy's rules, headers or addresses make two tries differ. |

Making every 403 an unknown outcome was simpler. But the example robot, and programs copied from it, answer an unknown outcome by reading what they hold and going on.
With a token of the wrong role they would spin for ever instead of stopping. After a 401 that read fails too.

The error is both an `AccessError` and an `OutcomeUnknownError`, and keeps the refusal's code, so existing handlers match. The recipe cannot tell a proxy, and counts 401 and 403 to a write as unknown.

The Java client cannot meet this. Nothing repeats a request of the native protocol but the client and a node's relay, and each knows of its lost copies.
The command line makes its writes with that client. Its changes of the cluster go over HTTP, and a refusal of one counts as unknown if the token was good earlier in the command and has now ended, or if the answer shows a proxy.

## The date

HTTP wants a `Date` on every answer below 500. Released Python clients take a 429, 503 or 507 that has one for a proxy's, and then report a timeout as an unknown outcome.
That is safe, but they would never again say "not applied" after an overload. They look at the date of no other status. So every answer has one now except those three.
For 503 and 507 HTTP allows that. The 429 remains a departure, and no cache stores one.
