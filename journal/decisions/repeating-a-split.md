# Repeating an interrupted split

Topic: Tools

`cluster split --again` [split once more](../bugs/repeated-split-again.md) if it was interrupted, and repeated after its split had ended. The two requests are the same to the letter, so something must remember that the first never reported. The map now marks the split until the command has printed its result and says so.

| considered | why not |
|---|---|
| Make `--again` take the number of the split | It is exact, and the HTTP change has `earlier` for it. But every script that uses the option would break |
| A note beside the operator's files | A job that is retried on another machine, or with `--nodes` alone, has none |

**Cost.** One field of the map and one more change, both from level 3 on. A command that dies after its acknowledgement and before its exit has printed its result, and its repeat splits again.

**Test.** `RepeatedSplitTest.anInterruptedSplitThatHasEndedIsNotMadeOnceMoreByItsRepeat`.
