# A kept place never lapsed for a seldom claim, or beside a busy place

Topic: Halts and the task board

Found by a model that tested the [bound on kept locks](kept-locks-stop-claims.md) on a real node. Neither case takes a fault. The manual says that a place stands idle for 30 s at most.

| how it showed | cause | fix, from level 4 |
|---|---|---|
| A robot held the pallet that an urgent task needed, and claimed every 22 s. After 110 s it still had not got the clearing of the aisle. With a claim every 5 s it got it after 35 s | The queue was attended for only 10 s after each claim, and a gap of 10 s in the need began the wait anew | Only a gap of 16 minutes does |
| An aisle had two places, and one robot did a pick after another. The second place stood idle for all of 100 s | Taking any place began the wait anew | A routine task does so only if it takes the last place, or follows a lapse |

**Cost.** A place that has stood idle since an earlier need, within 16 minutes, can lapse at the first check of a new one.
Tasks that are more urgent than all the parked ones still begin the wait anew in any place, since the urgent task may be among them.

**Tests.** `KeptLocksTest.itDoesSoThoughItClaimsTooSeldomToKeepTheQueueAttended` and `theLastPlaceLapsesThoughTheOthersAreInUse`. Both failed without the fix.
