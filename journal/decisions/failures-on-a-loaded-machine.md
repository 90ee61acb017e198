# Five tests that each failed once on a loaded machine

Topic: Testing

Two led to faults of the clients, and three were the tests' own.

## A Python wait that never ended

The test of the Python robot hung for 14 minutes, and 34 reruns did not. No stack was kept, so it is not known which of two faults it met. `test_waits.py` shows both, and failed before the fix.

- **A signal that another thread gets.** Only the main thread runs handlers, and nothing woke it from `Worker.run`, or from the wait for a session's turn. That was the first guess.
- **`SimpleQueue.get` can ignore its timeout.** It first takes its own lock, and then works out what time is left. If that is negative by then, it waits for ever. Under 3.11.7, a loop of `SimpleQueue().get(timeout=1e-6)` hangs within 2,000 calls.
  On a busy machine it can happen with any timeout. A call that rests between two tries has no answer on its way to wake it, so it hangs past its own `timeout_s`.

Giving `SimpleQueue.get` a timeout, the obvious fix for the first, would have kept the second. `queue.Queue` has a lock that a signal handler could find taken. So `waits.Inbox` is a deque and a plain lock.
The main thread wakes four times a second. Other threads do not, since a client may have thousands that wait.

## An opening that counted twice

A task was reported as "restarted 5 times" after four restarts. The server counts only new sessions, and was right. A worker drew a new key whenever its opening timed out, or the read of its queues failed afterwards.
So a poor network could use up `max_resumes`. Both workers now keep one key until its session expires. The acceptance test is unchanged.

A program that itself calls `open_session` again after a timeout still opens a second session, which counts. That stays, since `resumed` is promised to count openings.
The server cannot tell an unheard session from one whose device crashed on reading its task. A client that reused the key would hand a later call a session that another process may have superseded.

## A tap that opened no dialog

The page disables a button that has just moved. That can happen after Playwright has found it enabled, and the tap is then rightly ignored: a new test moves the page as the finger lands.
`pressSteady` repeats a press only if no click arrived and the button was seen disabled, so a press that is lost in any other way still fails.

The log cannot tell this from a read of the counts that took over 6 s, after which the page shows a notice and no dialog. A failed `sees` now prints the notices.

## An element that was "not visible"

Playwright does not look an element up again for a forced tap or for `boundingBox`, and a refresh can replace its row meanwhile. `boxOf` does, and the test taps the screen there. The failure was not reproduced.

## An answer that was not late enough

The Java client checks an answer that is older than 2 s plus its hedge delay. `LateAnswerTest` held answers for 2.5 s, but a slow start raises the delay from 0.2 to 0.7 s.
With 30 copies of the test side by side in a cold JVM, 12 of 60 failed, each with that delay. With 3 s none of 60 did, though 30 had it. `LateGrantsTest` holds the limit itself to 2.1 s, without a clock.

My first guess, that the prober had closed the silent connection, was wrong: it stayed open for 6 s. Runs one after another all passed, since only a cold JVM starts slowly enough.
