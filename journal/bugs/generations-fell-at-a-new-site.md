# In a restored cluster, generations fell at a new site

Topic: Workers

Found by a model testing the clients.

**How it showed.** A Worker slept for a day, its idle zone went to a new site, and a spare took its name there. The spare got the lower generation, so the sleeper [ended it](sleeping-worker-ends-its-successor.md) on waking.

**Cause.** A site's numbers begin above those that the former owners report. They reported their position, but a session's number is the position plus the date of the last restore or recovery.

**Fix.** They report that sum. A group whose positions themselves began at such a date does not add a second, since no later date would pass the site's tokens.
So by the code, generations can still fall at a site within a site, if each was added after a restore or recovery of its own. That was not tried.

**Cost.** The site's tokens begin ahead of the restore's date, by a second for each million entries that the former owner has had. A recovery of the site within that time of the restore would not skip past its lost tokens.

**Test.** `OwnedZonesTest.aRecoveredGroupTellsTheSiteToBeginAboveItsSessionsGenerations`.
