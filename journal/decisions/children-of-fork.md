# A Python handler's children of `fork`

Topic: The Python client

Handlers drive robots from child processes, and two things went wrong there. A child could not check its job, so a handler that ignored the child's failure completed tasks undone. And with TLS, a child's first call could hang. A job's state is now in shared memory, in both directions. A fork waits until none of the client's threads is inside OpenSSL, which includes threads that are ending.

## The job

At first a child read a frozen copy, and drove on beside a second robot. Then its check raised `RuntimeError`, and 20 of 20 tasks were completed without a move.

| option | verdict |
|---|---|
| Keep refusing, and have the child tell its parent | No task is lost, but such a program can never do one |
| A pipe to each child | The Worker does not make the children |
| Anonymous shared memory for the lease's end and the reasons to stop | Chosen. It needs no lock, and a child whose parent dies halts when the lease lapses |

A check that raises in a child is noted there too. The handler then counts as stopped, whatever it returns. Merely reading `stop_reason` does not count, as in the handler itself.
No thread wakes a child, so its `job.sleep` looks every 0.1 s.

## The hang

Four threads made a new TLS connection for each call, while the main thread forked children that made one call. Python 3.11.7, OpenSSL 3.0, a busy machine:

| client | children | hung |
|---|---|---|
| 0.4.0 | 985 | 21 |
| Each call into OpenSSL is made without blocking, and a fork waits for those under way | 4,456 | 3 |
| A fork also waits for threads that are ending | 12,572 | 0 |

The guess that the second row would do was wrong. `gdb` showed its child waiting for a write lock under `ERR_clear_error`, where a new thread registers its state. A thread takes that lock again as it ends, after it has left Python, and each copy of a request has a thread.

| against that | verdict |
|---|---|
| Threads that never end | Sound everywhere, but a closed client would leave hundreds behind |
| `OPENSSL_thread_stop` through `ctypes` | A static build may not export it |
| A fork waits until the ended threads have left `/proc/self/task` | Chosen. Only on Linux is `fork` usual |

A new `SSLContext` in the child would not help, since that lock is global. One lock around all calls was not used: its holder needs Python's global lock again before it can let go, so one busy handler would delay every connection.

The client cannot guard the application's own use of TLS on other threads.
