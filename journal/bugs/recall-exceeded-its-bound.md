# A recall's dialog said "up to 1 other task", and 3,001 were cancelled

Topic: The dashboard and alerts

Found by a model testing the clients.

**Cause.** Among over 2,000 blocked tasks the dialog gives only a bound for the dependants, and it then skipped its second count. Those that were enqueued while it was open went unseen.

**Fix.** It always counts again, and asks again if the bound has risen. In a busy zone it may rise all the time, so the second dialog says that later arrivals are cancelled too, and does not ask a third time. The report gives the last count.

**Cost.** On a slow link, the confirmation takes up to 3 s longer.

**Test.** "among too many blocked tasks, it gives a bound" in `waves.test.js`.
