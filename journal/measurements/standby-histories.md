# The histories that a standby must survive

The design listed 21 histories. Each has these tests. Classes that end in `ScenariosTest`, and `InterruptedMovesTest`, run in the simulator. It has no tokens, removal notices or commands, so those histories run on real nodes.

| | history | tests |
|---|---|---|
| 1 | A lost operation is retried or resolved | `EraScenariosTest.aLostOperationIsNeitherAppliedAgainNorCalledAborted` |
| 2 | A new queue gives a pallet out before `resume` | `EraScenariosTest.aNewQueueGivesNoPalletOutBeforeTheResumeWhateverRestarts` |
| 3 | A holder opens a session before `resume` | `EraScenariosTest.aHolderOfATaskThatWasDoneSinceWaitsForTheResume` |
| 4 | Removed nodes return from old disks | `RemoveSiteTest.aDeadSiteNeedsDiscardAndItsNodesStopIfTheyReturn`, `MeshTest.aRemovedNodeIsToldSo` |
| 5 | The old side recovers after the promotion | `PromotionScenariosTest.theOldSideCannotRecoverOverThePromotion` |
| 6 | A flush cuts an entry | `StandbyScenariosTest.aCopyGetsNoEntryThatAFlushCuts` |
| 7 | Entries arrive between plan and grant | `PromotionScenariosTest.entriesThatReachTheCopiesAfterThePromotionIsRecordedCountAsKept` |
| 8 | A witness of the fence loses its disk | `PromotionsTest.theWordOfAnEarlierProcessCountsForNothingLater`, `PromotionScenariosTest.oneOldNodeThatStopsConfirmsNothing` |
| 9 | A fenced site reboots, or could get a snapshot | `PromotionScenariosTest.aFencedSiteThatRebootsWhileCutOffStaysFenced`, `.bothSidesServeUntilTheyMeetAndTheOldOneKeepsItsWork` |
| 10 | The directory forgets the promotion | `PromotionScenariosTest.aDirectoryThatHasForgottenThePromotionTakesItBack` |
| 11 | The command dies or runs twice, or the host loses two disks | `EraScenariosTest.aNodeThatDiesWithItsGrantLeavesThatEraUnused`, `.twoOperatorsAtOnceLeaveOneHistory`, `PromotionScenariosTest.aLaggingCopyDoesNotBeginThePromotedEraAgain` |
| 12 | The site recovers to before its standby | `StandbyScenariosTest.whatARecoveryHasLostIsSetAsideAndTheStandbyGoesOn`, `PromoteTest.aLostSiteGoesOnAtItsHostAndWaitsForAWord`. `recover` names `standby promote`, but does not compare the two logs |
| 13 | A split lies in the gap | `PromotionScenariosTest.aChildWhoseSplitLiesInTheGapComesFromItsParentsCopy`, `StandbyScenariosTest.aKeeperThatCannotPrepareAForkCopiesTheChildInstead` |
| 14 | A site dies while a zone moves out or in | `InterruptedMovesTest.aZoneThatIsMovingOutOutlivesItsOldSite`, `.aZoneThatIsMovingInGoesOnToTheHost` |
| 15 | A site or the link dies in a switch | `SwitchScenariosTest.aFaultAtAnyViewLosesNothing`, `.aLeaverThatWasDownKeepsNoEntryThatAFlushHasCut`, `.neitherARebalanceNorASplitTakesZonesHome`, `InterruptedMovesTest.aSwitchThatLosesEitherSideEndsAtTheOther` |
| 16 | Zones would leave an unfenced site | `PromotionsTest.anUnfencedSiteGivesNoZonesAway` |
| 17 | A revocation lies in the gap, or follows | `PromoteTest.aRevocationInTheGapHoldsAfterThePromotion`, `.aRevocationIsUnconfirmedUntilTheOldNodesAreFenced`, `StandbyTest.theDirectoryJudgesTheTokenOfABackupFromACopy` |
| 18 | The level rises in the gap | `EraLevelScenariosTest.aRiseThatIsLostDoesNotLoseTheQuarantine`, `LevelScenariosTest.theLevelWaitsForANodeThatIsDown`. A standby needs the top level, so only a recovery or a restore can meet it |
| 19 | A client reaches both sides, or sleeps through an undoing | `PromotionScenariosTest.bothSidesServeUntilTheyMeetAndTheOldOneKeepsItsWork`, `.readersAndRobotsThatSleepThroughAPromotionAndItsUndoingAreNotMisled` |
| 20 | A site is restored to before a split, or during a recall | `SiteRestoreTest.zonesThatMovedSinceTheBackupKeepOneOwner`, `.theSiteGoesOnQuarantinedAndTheOthersNoticeNothing`, `WavesTest.aRecallInABackupHoldsAfterTheRestore` |
| 21 | The standby is stalled, full or copying while the link flaps | `StandbyScenariosTest.theSiteNeverWaitsForItsStandbyWhileTheLinkFlaps` |
