# `replace` could not mend a new site whose node had died

Found by a model testing the operator's tools.

**How it showed.** A new site's first node started, and died before the others did. `cluster replace` exited with 0, but the site never served, `cluster wait` never ended, and every backup failed.

**Cause.** A site gets its groups once each node has started at some time. A founding needs all replicas, and only a founded group moves, so the groups kept the dead node.

**Fix.** The directory gives a group that is not founded other founders when one is removed or replaced (`UnfoundedGroups`). That loses nothing, since [such a group has answered nobody](founding-that-never-reached-the-directory.md).
Nodes of 0.3.0 do not keep that rule, so it needs level 2.

The founders that stay may have begun under the first roster. So the change is made only if they remain a majority of it, and once, or if none stays. Otherwise the nodes must still be started on empty disks.

**Cost.** None.

**Test.** `NewSiteTest.aNodeThatDiesBeforeItsSiteHasServedIsReplaced`. `NewSitesTest.mostOfAGroupsFoundersCanBeReplacedBeforeItIsFounded` is expected to fail.
