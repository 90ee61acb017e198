# Events on the dashboard, and the readers as a user meets them

Topic: Tools

## The dashboard

- **Times are shown as times, not as ages.** "Overdue for 5 min" would come from the browser's clock, and a tablet's may be wrong. Durations come only from the cluster: a queue's oldest wait, and the gap between two events.
- **The queues can be sorted by wait.** The table shows the 100 deepest, which hid a queue with one forgotten task.
- **History is a guarded button, like Release,** so that a second tap after a dialog closes opens nothing.
- With a time and a second button, a row no longer fitted half of a desktop's width, and its cells were stacked. Only a screenshot showed that. The two lists now have the whole width each.

## Three faults of `viewq events`

Each left a script with a bad cursor. `acceptance/test_events_command.py` failed on all three before the change.

| fault | change |
|---|---|
| `--follow` ends only by a signal, and then printed no cursor | It prints the one after the last whole page. |
| `--follow --json` left out empty pages. A quiet zone's cursor stood still, and would expire with other zones' events. | It prints each page whose cursor has moved. |
| When the output could not be written, it still offered a cursor past those events | It offers none. |

A program that closes the pipe early, as `head` does, can still be offered a cursor past lines that it never read. Scripts should keep the `next` of `--json`.

## The readers through failures

Three nodes on loopback, on 32 cores at a load of about 85. Six zones were written while one node was killed, a second frozen for 6 s and the third killed, one at a time.
Five readers followed: the command and the Python client, each on one zone and on all, and the Java client on all. Each had every event once, and each zone's in order: 30,910 in all.

| reader of all zones | from an event's time to its arrival: median, p99, worst | events a second over 330,910, in pages of 10,000, three runs |
|---|---|---|
| Java | 17, 255, 614 ms | 187,000, 322,000, 334,000 |
| Python | 19, 112, 337 ms | 48,000, 49,000, 47,000 |
| `viewq events`, with the JVM's start | | 40,000, 39,000, 40,000 |
| `viewq events --json`, likewise | | 55,000, 48,000, 49,000 |

At a load of about 55, Python read 50,000 to 53,000 a second, and the command 67,000 to 82,000. No reader was profiled.
