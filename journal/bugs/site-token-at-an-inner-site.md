# A site's token worked at a site that was added within it

Topic: Tokens and certificates

Found by a model that tested certificates, tokens and bad input.

**How it showed.** A token with `--site wh07` claimed tasks at `wh07-annex`, which was added later. `viewq token` refused such a token from then on, and advised a prefix that covered the annex too.

**Cause.** Nodes went by the prefix alone, and only the command knew of inner sites.

**Fix.** The node narrows a site's token by its map, and `ZonePrefix` carries the inner sites. So searches, feeds, metrics and resumes leave their groups out by the code that they had. From level 4, `viewq token --site wh07` is allowed beside an annex.

**Not chosen.** Refusing `cluster add` would miss tokens from another copy of the keys. Filtering replies at the port would have left the annex's names in cursors.

**Cost.** Zones with the annex's name are closed to the outer site's tokens once it is added, even those that stay in the outer site's groups.

**Test.** `SiteTokensTest.aSitesTokenEndsAtASiteThatIsAddedWithinIt`. The test that such a token is refused now runs at level 3.
