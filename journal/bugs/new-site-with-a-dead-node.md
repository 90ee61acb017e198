# `replace` could not mend a new site whose node had died

Topic: Moves

Found by a model testing the operator's tools.

**How it showed.** A new site's first node started, and died before the others did. `cluster replace` exited with 0, but the site never served, `cluster wait` never ended, and every backup failed.

**Cause.** A site gets its groups once each node has started at some time. A founding needs all replicas, and only a founded group moves, so the groups kept the dead node.

**Fix.** The directory gives a group that is not founded other founders when one is removed or replaced (`UnfoundedGroups`). That loses nothing, since [such a group has answered nobody](founding-that-never-reached-the-directory.md).
Nodes of 0.3.0 do not keep that rule, so it needs level 2.

The founders that stay may have begun under the first roster. So at first the change was made only once, and only if they remained a majority. Two dead nodes then stranded the site, and a model testing it found that a mistyped replacement did too.
That model also replaced a running founder while the site was cut off. Its groups then served under the first roster, with a node that the map had forgotten, and one reboot stopped them for good.

So the founders now change as often as needed, and the directory records only a founding by the present ones. A node that has begun under others deletes that replica, which has delivered nothing, and begins again.

**Cost.** Such a site serves only once the new node has started.

**Test.** `NewSiteTest.aNodeThatDiesBeforeItsSiteHasServedIsReplaced` and `aFoundingThatTheDirectoryMissedIsMadeAgainWithAReplacedFoundersHeir`. `NewSitesTest.mostOfAGroupsFoundersCanBeReplacedBeforeItIsFounded` had been expected to fail.
