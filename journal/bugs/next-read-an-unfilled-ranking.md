# `next` kept a lock that a more urgent task needed

Topic: Halts and the task board

Suspected by a model reading the code, and shown by one testing the core.

A lock had tasks in eight queues, and its holder's completion unblocked a step in a ninth. `next` took the lock, though a more urgent task needed it.

The ninth queue begins a ranking, after the point at which the completion has filled any that exists. `LockUrgency` took the begun one for whole.
From level 2 it reads the lanes until the ranking is whole. They are few then, so it costs little.

`FreedLockTest` shows both versions.
