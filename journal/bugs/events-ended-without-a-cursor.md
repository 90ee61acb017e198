# `viewq events` ended without its cursor

Topic: Feeds and searches

Found by models testing the command line.

`viewq events --follow` printed events until its token expired, and then gave no cursor to go on from. Nor did it after a signal in its first wait.
An exception skipped the line that offers the cursor. It is now offered after every failure but `events_expired`, which has its own, and the first page does not wait.

`EventsCommandTest` has that case.

## Behind a pager

A reader that took five of 100 lines and quit was offered a cursor past all 100, since writes to a pipe succeed unread.

Before it offers a cursor, the command now waits until the pipe is empty, and half a second more (`ProcessOutput`). A reader that wants every line is still there, since it has seen no end of file. One that has quit gets no cursor.
A pager reads ahead and stays, so it cannot be told from `cat`. There is therefore no cursor either if the output is a pipe and standard error is a terminal. A script that keeps the cursor has redirected standard error.
Some programs read only after the command has ended, so after `--timeout` it says that lines are unread, and gives the cursor that follows them.

Offering no cursor on any pipe would have taken it from every script that reads to the end. The cost is half a second for a script's pipe, and the cursor of `viewq events | grep` at a terminal.

`test_events_command.py` has these cases on real pipes. They replace an expected failure that had no pipe, and so could have passed only if no cursor were ever offered.
