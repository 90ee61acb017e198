# Planted bugs, and what the checkers may see

Topic: Testing

## The problem

The first checkers saw only what an application, a client or a disk could see. That keeps them free of the
protocol, but a bug shows only once it has lost or reordered something. Four planted bugs survived 1,000
seeds: an inherited entry counted stable, a promise sent before its sync, a flush without a majority of the
previous view, and a cold start on a bare majority. The first, second and fourth need two or three further
faults, exactly timed, to do harm. The third could not show in the views at all, since a flush's view lists the
absent members too.

## Options

| option | result |
|---|---|
| Scripted scenarios alone | They catch such bugs, but only in the histories that someone has thought of. |
| More aimed faults alone | Not measured alone. Two were added: *attrition* and the *posthumous promise*. Removals rose from 0.22 to 0.30 a seed, and cold starts from 0.78 to 1.02 (300 and 400 seeds). |
| Checkers that also hear promises and acknowledgements | With those faults, the four survivors fell at seeds 10, 1, 9 and 21. |

The last was chosen. Its price is that `WordChecker`, `StabilityChecker` and `FlushChecker` restate rules of
this protocol, and must change if those do. A catch by one of them shows that a rule was broken, not that data
was lost in that run. The checkers of outcomes remain, and would object if the rules themselves were wrong.

Seeds drift with the code. In one run, of 33 bugs, 31 fell to a checker, 30 of those within 23 seeds and the
last at seed 249. Two fall only to
scenarios: re-creating a session, since no seed lasts a day, and letting an unstable view stand in for the
previous one, which needs a half-logged join.

## What failed

The first version of these checkers missed two more bugs. Counting outsiders' acknowledgements survived 100
seeds, because `StabilityChecker` counted voters without asking whether they were members. Ignoring the witness
survived 400, because nothing compared a restarted log with what its incarnation had acknowledged. With those
rules they fall at seeds 1 and 5.

## What moving rosters had loosened

The author of moves also rewrote the checkers. A second reader compared them with the old ones, and found four that had
become more lenient than moves require. With all four tightened, 3,000 fresh seeds passed, so none had hidden a fault.

| the checkers had come to | now |
|---|---|
| Compare incarnations without their tenure, and forget a replica's promises when it departed | They learn the tenure from the state record. |
| Accept an entry on half of an even roster | Only if a later view that releases a seat is itself on a majority. |
| Count any member without a seat as present in the next view | Only when a group of one finishes a move. |
| Take the roster's size from the view under test | The first view has the founding size, and seats follow wishes that were really made. |

The scenarios of moves let a write take 200 ms, the time after which it would be resent; 20 and 50 ms had been tried first.
Over 200 seeds each, the longest write of a move had a median of 7 ms. The worst were 52 ms without a handover and 109 ms with one.

## Holes in the simulated disk

The simulated disk charged a sparse file for its whole length, so no write inside a segment could find the disk full. Once
it could, a test showed the log calling itself damaged: a batch that lacked only trailing zeros was whole on the disk, and its
second attempt began the next segment. 1,000 seeds of `LogCrashTest` did not find that; reading the code did.

## How a bug is planted

A switch in the shipped code could be thrown by accident. A patch stops applying when a line near it changes or
its file moves. So a bug names a file and the few words that it replaces, and only those files are compiled, in
front of the built classes. All 33 take about 17 CPU-minutes, the check of the unchanged code included.
