# A site was replaced although a forgotten standby had gone on with it

Topic: Backups, founding and recovery

Found by a model that tested the standbys. A recovered directory had forgotten both a site's standby and its promotion. `replace-site` passed while the host was away, and the host's newer history was set aside when it returned.

**Cause.** A map that has reseated a group looks like one that has had its promotion, so it takes no older one back. The guard against that asked only for the keepers that the map knew.

**Fix.** While any node of another site is unheard, `replace-site` is refused, and so is `remove-site --discard`, which had no guard. Once those nodes are started, the promotion comes back by itself.
Two sites that are both lost would each wait for the other, so `--force` gives the operator's word. It does not pass over a keeper that the map knows.

**Cost.** After a recovery of the directory, one dead node of any other site holds these commands up. If the directory has forgotten the host's whole site too, nothing can tell it to wait.

**Test.** `PromotionsTest.aSiteIsNotGivenUpWhileAnyOtherMayKnowOfAStandbyAndItsPromotion` replaces the one that showed the bug. The test of known keepers now forces its last step, which the new rule refuses.
