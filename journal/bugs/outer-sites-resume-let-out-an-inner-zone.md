# An outer site's supervisor let out a zone of the site within it

Topic: Tokens and certificates

Found by a model that tested [the fix for inner sites](site-token-at-an-inner-site.md).

**How it showed.** `wh01-annex-kept` was in use when `wh01-annex` was added, and so stayed in a group of `wh01`. After a restore, and also after a recovery, a token with `--site wh01` got 403 for that zone. But its `viewq resume` exited with 0, counted one queue, and ended that zone's quarantine too. Nobody had checked its tasks against the floor, and that supervisor could not have.

**Cause.** A token's inner sites only kept a resume out of those sites' groups. They are not logged, so the outer site's group resumed the whole prefix.

**Fix.** The node refuses a resume with 403 if its prefix covers a zone of that group which the token leaves out. The message names two safe ways: each zone by its name, or a token for both sites.

**Not chosen.** A quarantine could store the sites that a prefix leaves out. That needs a new format and a new level, for a state that `viewq zone move --site` ends.

**Cost.** While such a zone stays, the outer site's token resumes that group zone by zone.

**Test.** `SiteTokensTest.aSitesSupervisorLetsOutNoZoneOfASiteWithinIt`.
