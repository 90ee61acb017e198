# A manual that can be learnt in an hour

Topic: Tools

## The problem

The README and `docs/` had 53,000 words, as `wc -w` counts them, and no place to begin. Each fix had added a sentence to the nearest page. Read from the start, they showed four faults:

- The terms were a table inside the API's reference, and "token" meant two things.
- One subject lay on many pages. Recovery was on five, metrics on three, and each client's page explained the same errors.
- Inner thresholds stood beside promises, and looked like them.
- Copies had drifted from the code. One page called `keep_events` unchangeable while another said how to change it. The table of events lacked `unblocked`, a queue had "four settings" of its six, and two alerts had the wrong severity.

## Options

| option | verdict |
|---|---|
| Shorten each sentence | No. Earlier limits on size had been met that way, and had left sentences without their subjects. |
| Leave each fact to the one place that is tested or generated | Yes. Options are in `--help`, fields and ranges in the OpenAPI file, metrics in their `HELP` lines, and thresholds in the code. Each kind of refusal by `import` that was tried named its own remedy, so that page lists only the kinds. |
| One page for each subject, and a short path through them | Yes: `concepts.md`, `clients.md`, `recovery.md`, `monitoring.md`, `configuration.md` and an index. |
| Cut limits and procedures until 40,000 words remain | No. A limit, a JSON shape or a step of recovery is written nowhere else. |

## What each part gained

| pages | words before | after |
|---|---|---|
| The API, its features and both clients, with the new `concepts.md` | 11,900 | 10,300 |
| The command line, import, security and the dashboard | 9,100 | 5,100 |
| Architecture, the group protocol and storage | 10,700 | 7,300 |
| Operations, sites and moves, with the three pages that gathered subjects from the rows above | 6,200 | 6,200 |

The whole came to about 44,000 words, against an aim of 40,000. The pages on workers and sites grew, because their sentences had been too short to read.
The path for the first hour has about 6,000 words.

## Running the procedures

The loss of a site was carried out on nine processes while its section was written. The old text did not say that queue settings and finished ids go too.
It also allowed the temporary cluster any number of nodes, but `init` refuses three sites of one node unless it is given `--replicas 1`. The page now has the commands that worked.

## The second cut, for 0.5.0

A release later the manual was back at 52,250 words, in one folder. It was parted into a guide, operating, reference and internals. The five pages on connecting a program stayed beside the index, since programs take their examples from three of them.

| change | where the facts are now |
|---|---|
| Tables whose cells were sentences became lists or prose | In place. `wc -w` had counted 3,300 table bars as words, so part of the gain is no gain for a reader |
| Remarks on levels and old releases left a dozen pages | `operating/upgrading.md`. All other pages describe the newest level |
| Defaults of the bench, and which option settles each refusal of `import` | `--help` and the messages, where they already were |
| The bench's targets, and which test stands behind which promise | [Scenario targets](../measurements/scenario-targets.md) and [tests by promise](../measurements/tests-by-promise.md) |
| The rules of a fault run | The comments of `Rule` |
| Thresholds and helper classes in the internals | The code, and the decisions that the pages link to |
| Figures for which a newer one exists | The measurements |

With a glossary, a checklist and three recipes, that left under 38,000 words.

The first draft lost more than was meant. Two comparisons with the old text found it: a script that listed each name in code type which no longer occurred, and a reading against a list of the promises. They brought back the clients' method names and about twenty short promises, such as that a session cannot be pickled. A shorter sentence most easily loses its "safe to repeat".

Reading the code changed one recipe. A short pick's commands looked safe to repeat, but `cancel` refuses a task that is cancelled already, so the recipe now says to ignore that. `acceptance/test_docs.py` runs all three.
