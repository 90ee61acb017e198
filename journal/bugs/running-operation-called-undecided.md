# A running recall was said not to have happened

Topic: The API

Found by a model testing the command line.

Reads showed a wave as cancelled, and `GET /operations` then called its recall `undecided`. `viewq resolve` timed out with "No task changed".

The look-up treated a running operation as one that had not begun. It now gets 504, as `resolve` does, and clients ask again until it ends.
A new outcome `running` was rejected, since programs take all but `done` and `undecided` for aborted.

Both commands now say that the outcome is unknown when they get no answer.

`RunningOperationsTest` shows it. It had asserted the wrong answer.
