# `viewq events` ended without its cursor

Found by models testing the command line.

`viewq events --follow` printed events until its token expired, and then gave no cursor to go on from. Nor did it after a signal in its first wait.
An exception skipped the line that offers the cursor. It is now offered after every failure but `events_expired`, which has its own, and the first page does not wait.

## Still open

A pager that quits early has taken lines from the pipe that nobody saw, and the cursor is past them. A writer cannot learn what a pipe's reader did with its input, and an empty pipe proves nothing, since `head` and pagers read in blocks.
Offering no cursor on a pipe would take it from every script that reads the output to its end.

`EventsCommandTest` has both cases.
