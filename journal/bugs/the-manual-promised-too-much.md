# The manual promised more than was measured

Topic: Tools

Found by a model that listed the promises of 0.5.0 beside its journal, and by one that followed the manual from the installed archive.

## How it showed

- The README gave the better trials: half a second for a bad link where the last judge had 1,066 ms, three seconds for a slow disk whose fault had been lifted, and "several times as long" for waits of 18 s. `scale.md` left out power cuts of 34 and 81 s, and did not say that the lost site's answers were unchecked.
- "Without its last second of work" holds only for a standby that keeps up.
- "One slow replica delays nobody" and "lossy everywhere changes nothing" contradicted the known issues.
- The short pick's second task had no tag, so a recall of the wave left it to run. The recipe for recurring work failed in a crontab, and its lock did nothing in an aisle with a capacity.
- `examples/office.py mirror` exited after a promotion, and at each later start, with no way on.
- `viewq token --out` onto a file that existed exited with 2, and listed the token as issued.
- The archive's manual had 51 dead links, 47 of them into the journal.

## Cause

Pages were shortened, and features added, without holding each sentence against the journal. Links were checked only in the checkout.

## Fix

Each statement now gives the worse runs and its conditions. The recipes are mended, and the mirror names its way on. `token` looks at the file first. The archive has the journal, which adds 3 MB unpacked.

`SiteTokensTest.noRoleWorksEverywhereByDefault` shows the token, and `scripts/check-archive` follows the archive's links. No test holds prose to the journal's figures.

## What changed in the promises

- "A holder that asked in time keeps its task" now names `requeue_grace_ms`, as `api.md` did already. That option exists to give the promise up, and is off by default.
- "A replica that catches up delays no claim or completion" now says that none waits for it, and that it shares the links. The delay on thin links stays a known issue.
- `import`'s exit code 0 now names what a repeat leaves alone. Comparing priorities would make every repeat after an `update` a conflict.
