# A repeated id hurries merges

Topic: Overload and memory

Found by a model reading the code.

## How it showed

It was not seen on real nodes. In a test, 400 additions of one key to a hash index made a large merge read over 8,000 blocks to prune other keys.

## Cause

Every fourth addition of one key, as when an id is cancelled and reopened, wrote a segment so as to prune it. Each of those also took every merge one part further, which is meant to happen once in 512 additions.

## Fix

Those segments advance only merges of a single part. Larger ones go at their usual pace.

## Cost

None.

## Tests

`HashIndexTest.oneKeyThatIsAddedAgainAndAgainDoesNotHurryALargeMergeThatPrunes`.
