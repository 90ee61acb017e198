# Cancels kept claims off a full disk

Topic: Full disks

Found by a model reviewing [the fix for cancels](cancels-outran-the-merges.md), which had caused it.

**How it showed.** On a full disk of 400 MiB, 32 clients cancelled tasks with ids of 200 bytes. Claims, and completions with `next`, got 429 for as long as that lasted: a minute in one run.

**Cause.** Cancels went on down to 7/8 of the room that claims need. So they took what each merge freed, before there was enough for a claim.

**Fix.** Both wait at the same room. In the same run a lone robot's claims then took 1.3 s at most, and no completion was refused more than nine times in a row.

**Cost.** Cancels on a full disk stop a little sooner, and share the merges with claims.

**Test.** `ReserveTest.changesToTasksLeaveRoomForMergesAndStopWithClaims`.
