# The old bugs on the third core

*Status: a check. Subject: the whole design.*

## The problem

The bug pages are the best list of attacks that there is, and most of their tests drove whole second cores in the simulated world. Deleting that core would have deleted them.
The third core's own tests had played a part of the scenarios, written by those who knew why each should pass.

## What was done

The 634 directed tests of `repmesh.lab.sim` were copied by a script into `repmesh.lab.scenario`, with their sizes, times and assertions, and then run. Their sources are at `e73793a5`.
Copying was chosen over writing them anew since it does not depend on anyone's opinion of what still matters. Every fault below was in a subject that the core's own tests already covered.

| of those tests | how many |
|---|---|
| ported, with the same outcome for clients | 427 |
| ported, with another expectation or set-up that [the last table](#the-old-tests) names | 124 |
| not copied, since another test has the scenario or the nearest that can arise | 20 |
| cannot arise | 58 |
| not ported | 5 |

The first row includes tests that lost an assertion about the old mechanism, such as that a verdict was untold, and those that ran on a scaled profile and now run on the standard one.
Lies were translated, so they are new code. `Colluders` give each node its own vote back, which keeps it fresh and certifies whatever it believes. Where old liars attested a row, these cast real votes and claim their quorum.
The simulator's own liars were not used: they draw their moves at random, and a directed scenario needs one exact lie.

## What it found

Each of these scenarios had passed on the second core.

| fault | old page | what became of it |
|---|---|---|
| Three liars of 16 kept six honest nodes stale for as long as the run lasted. A starting node waited for the keepers of the time to agree, and they waited for more than f of them to keep the later time | M3 | The test of agreement is removed |
| Expired verdicts that had never been a quorum blocked once a roster shrank, after an outage of all or within 10 s of their life's end | N1, TW2 | Such a quorum must also hold by the roster before |
| After a crash of all, a liar's vote was certified ahead of its fall | N3 | After a start, debts are certified first, for up to 4 s |
| A node that came back from an old roster was fresh with that roster's block | L16 | The history is counted again at once, and a doubted block keeps the node stale until it is whole |
| A node that restarted inside a cut lost its local blocks | O2 | It reads them from its disk |
| A stale node called its evidence whole | X1 | It says `partial` |
| A node with one peer in reach did not warn that its log had too few copies | X6 | Found on real processes too, and mended there |
| Three liars keep four honest founders on a roster of 10 while the mesh grows to 16. Those seven heartbeats are a certificate of 16, so all block on 18.75% | D2 | No vote counts that was cast under a roster after its end |
| 300 reads of a page that is not final asked 16,384 questions in a second, at 64 seats | reads-ask-every-seat | Reads share their polls |
| **below-a-gap.** One page is lost on every disk and all restart. A wiped holder then does not fetch the pages before it, and names the log in `short_of_copies` | none | [Fixed](pledged-marks.md#below-a-gap) |
| **L16-minority.** A stale node that is cut off with three liars lists their block, by its old roster | L16 | **Open.** It could stay `local`, but W − f can be a minority too |
| **K1-backup.** A holder whose key folder is an old backup does not know it, though its own later page shows it. An author that is put back then acknowledges entry 1 again | K1 | [Fixed](majority-of-marks.md#other-faults) |
| **P4-long-cut.** Seats that have been cut off for 10 s take a thief's page, and an acknowledged entry can no longer be read | P4 | [Fixed](pledged-marks.md) |
| **unproved-fork.** Each node holds another expired page 1 of a liar. No read gives one, but none proves the fork | L5 | [Fixed](pledged-marks.md#two-smaller-faults) |
| The wait for latecomers was cut to 8 s from a start, so that a bare majority shows its blocks in time. Right clocks that start after 9 s then come too late, and blocks end | E1 | It is 10 s again |

B1 and L8 still failed then. Their tests charge 3.2 or 6.4 ms for each message, which was set by what the second core needed.

## Wrong guesses

- Over a dozen failures said that a machine put back from a snapshot acknowledged entry 1 again. The harness had put back the boot marker too. Three of the scenarios do repeat the number, and are the documented limit.
- Five tests of lying witnesses passed at first only because one of the four liars was the dead author, so the clears were no quorum. They now assert that set-up.
- An old roster's block seemed to spread from any cut of six founders. There the new roster could not take effect at all, so the liars were 30% of the seats that counted. The liars now help the growth along first.
- The first fix for N1 refused a quorum of a later roster at its alert and at its endorsement. A second tally could still make it due. No seat then bore it out, and a bare majority that had retired its dead stayed stale. Now all that is filed is first lowered to what its own roster shows: `OnceSeenTest.aBareMajorityTurnsFreshWithItsExpiredQuorumsOnceTheDeadAreRetired`.
- Four of the open faults were first ported as limits, with tests of the worse outcome. A second reader, a model that compared 99 old and new tests without running them, objected that the second core had passed them. They are known bugs now. Most tests that it found too loose were tightened, and not read again.

## The known issues of the second core

| id | on the third core |
|---|---|
| B1 | `ShortOfCpuTest.withAThirdOfTheCpuThatItNeedsItStillBlocksInTime` |
| C1-moment | `MissedPagesTest.notEvenInALocalRead` |
| C3 | `OldPagesTest.norAtASeatThatIsNoWitness` |
| C3-silenced | `ForgedPagesTest.norOnceItsNewsIsForgotten` |
| CA4-rest | `AbsentHoldersTest.aBlockFromJustBeforeTheOutageOutlastsTheRetirementToo`, `AbsentHoldersTest.aBlockOutlastsTheLostDisksOfSomeHolders`, `AbsentHoldersTest.aBlockOutlastsTheRetirementOfTwoHolders` |
| D10 | `BlocksTest.thousandsOfBlocksAndOfNearMissesAreSettledTogether` |
| D6 | `EvidenceStoreTest.repeatsAtTheEdgeOfTheBarBuyFewTalliesAndDelayNoOtherPrefix`, on the store alone |
| D9 | `FreshButWrongTest.theLargerSideIsFreshWithoutTheBlocksOfTheSmallerUntilTheCutHeals` |
| D9-large | `HiddenAccusationsTest.aTopUpAcrossABridgedCutLiftsNothingThenOrLater` |
| D9-late | `HiddenAccusationsTest.slowClearsWithSixDeadMakeNobodyStale` |
| D9-quick | `HiddenAccusationsTest.norIfTheClearTheAccusationsAndTheTopUpComeWithinSeconds` |
| DA2 | `RescoringTest.aLiarThatABareQuorumCaughtIsSunk` |
| DA3 | `PendingRenewalsTest.alsoIfNobodyHasCleared`, `PendingRenewalsTest.alsoIfEachGetsTheRosterAsItStarts` |
| E1-late | `FewWrongClocksTest.butTheyDoIfTheRightClocksStayDownForAMinute` |
| F1 | `StalledCatchUpTest.norDoLiftsWaitForIt` |
| F6 | `SlowMeshTest.aNodeThatIsCutOffHoldsABlockByTheVerdictsFromBeforeItsCut` |
| G3-few | `DecisionsFromAheadTest.norIfOnlyFiveSeatsAdmitThatTheTimeWasAhead` |
| H10 | `SilentReportersTest.norIsAnybodyIfTheyCouldHaveOutdoneTheClearsByAccusing` |
| I3 | `LostDiskAndSilenceTest.withoutARebootTheOthersDoIfThatOneHasLostBothFolders` |
| I4 | `LateGrowthTest.threeFoundersWhoMakeUpABlockKeepNobodyStale`, `LateGrowthTest.norTheOtherFoundersIfOneHasRestarted`, `LateGrowthTest.norTheNewSeatsThen` |
| J3 | `HiddenPagesAfterAnOutageTest.norDoLiarsWhoStayAwayFromALargerMesh` |
| J4-island | `IslandRenewalTest.liarsTopUpNoClearsThatAnIslandHasOutdone` |
| J5-unheard | `LyingWitnessesTest.norIfNobodyInReachHasEverHeardOfIt` |
| K1-snapshot | `LostTailTest.norIfAllWhoAnswerAreWiped`, `LostTailTest.butItRepeatsANumberIfThatHolderIsPutBackWholeToo`, `LostTailTest.butANumberIsRepeatedIfThatBackupIsAsOldAsTheSnapshot`, `LostTailTest.andThatWipedSeatHidesNoEntry`, `LostDiskAndSilenceTest.andIfOneOfThemLiesInstead` |
| L12-growth | `DocumentedLimitsTest.aMeshThatGrowsOverFivefoldAtOnceHasItsBlocksEverywhere` |
| L12-restart | `DocumentedLimitsTest.anUncertifiedBlockOutlastsAPowerLossIfItsVotesAreOnADisk` |
| L16 | `OneMisledNodeTest.soIsOneThatIsFreshByItsOldRoster` |
| L17 | `FooledFleetTest.baitThatIsAimedAtAFewHonestSeatsSinksThem`, `FooledFleetTest.liesThatAFooledSeatSharesCostNothing` |
| L20-few | `DocumentedLimitsTest.anAttackThatThreeSitesSeeIsWatchedEverywhereAndBlockedWhereItIsSeen` |
| L20-slow | `DocumentedLimitsTest.aSlowAttackThatThreeSitesSeeIsWatchedInALargeMesh` |
| L6 | **Open:** `KeepersTest.noPageIsStoredOnFewerSeatsThanCanBeCaptured` fails, and the README has its row. It needs [an erasure code](disk-growth.md) |
| L8 | `ShortOfCpuTest.aMeshThatStartsShortOfCpuIsFreshAndWritesWithinTwentySeconds` |
| L9-colluders | `SilentReportersTest.norIfTheAttackLacksSeveralOfTheDead` |
| LA3 | `DecisionsFromAheadTest.norIfAllThatHasHappenedOnceBefore` |
| N1-old | `ExpiredVerdictsTest.norIfThatFallWasHoursBefore` |
| N3-large | `CrashAfterAFallTest.soIsOneThatNobodyHadHeardBeforeALongOutage` |
| N5-held | `WaitingPagesTest.itNeedsNoOperatorIfAllHoldThatPage` |
| N6-quiet | `PendingRenewalsTest.andSoDoesOneOfWhoseSixAccusersTwoAreRetired`, `PendingRenewalsTest.alsoIfTheySink` |
| N7-undated | `LateRosterTest.aRetirementJustAsABlockIsMadeTurnsNobodyStale` |
| O1-doubt | Cannot arise. Each number of a key is a log of its own, and an id that could mean two is refused: `NewMembersTest.aGuestsLogStaysItsOwnWhenItsKeyIsGivenASeatAndWritesThere`, `LogIdTest` |
| P4-disputed | `MissedPagesTest.butTheEntryCannotBeRead`, `NewMembersTest.newSeatsThatAThiefReachesFirstLearnThePastBeforeTheyCount` |
| PA1-turns | `LateRosterInALiftTest.nodesAgreeWithinTenSeconds` |
| R6 | `HiddenPagesAfterAnOutageTest.aBusyMeshIsFreshSoonAfterAShortStopOfAll` |
| T5 | `SilentReportersTest.alsoIfLiarsHaveFloodedItsHolders` |
| V16 | `IslandVerdictTest.itIsNotAcknowledgedAndTheRestAreFreshWithoutTheBlock` |
| V18 | `HiddenPagesAfterAnOutageTest.andTheSevenAreFreshMeanwhile`, `HiddenPagesAfterAnOutageTest.aTrueLiftWaitsAtFreshNodesWhileItsHoldersStayAway` |
| V2 | `SlowMeshTest.toppedUpClearsMakeNoHealthyNodeStale` |
| V2-old-clear | `LiftsTest.aClearThatWasOutOfReachForAWholeLifeNeverCounts` |
| W6-wiped | `InheritedBlocksTest.norIfMostFoundersHaveSinceLostTheirDisks` |
| five-of-seven | `DocumentedLimitsTest.aMajorityThatComesBackFromACrashOfAllWritesAgain`; after a reboot, `StartTest.afterARebootFiveOfSevenSayForWhomTheyWaitAndGoOnWithASixthOrAnOperatorsWord` |

[The limits](../docs/limits.md) have what is left of K1-snapshot, C1-moment, P4-disputed, L16, L12, D9, V16, L17, L20 and E1-late, of five-of-seven and I3 after a reboot, and of the wait in D9-late, H10 and J3. Their tests show what does happen.
So do those of the ten at the firewall and the sensor:

| id | what was mended | what stays, as a limit |
|---|---|---|
| F3-list | | `CidrListTest.onADiskThatHangsALineStaysAndTheListSaysSo` |
| O6-inside | | `EnforcerTest.whatLiesInsideItStaysUntilTheNodeHasCaughtUp` |
| OA7, Q10-told | | `BirdIT.aRouteOutlivesOneSessionButNotTheNext` |
| Q1-lost | `BouncersTest.norDoesAMinuteOfLostAnswersSkipAnything` | `BouncersTest.whatLostAnswersHadComesAgainWithinAsLongAndTwoMinutes` |
| Q2-same | `EnforcerTest.aListThatHasGainedNothingSinceTheBackupIsKeptToo`, `EnforcerTest.bouncersKeepWhatAnOldBackupNamesUntilItIsAllowedOrTheNodeHasCaughtUp` | `EnforcerTest.aListIsEmptiedAfterAnOutageOfOverALease` |
| Q6-watched | `EnforcerTest.norDoesAProgramThatWatchesTheFileGetAPart` | `CidrListTest.aLostListIsWrittenInPartOnlyIfTheNodeHasNotCaughtUpInTenSeconds` |
| V19-jvm | | `StopDuringStartIT.butWhileTheJvmStartsItDiesOfTheSignal` |
| Z3-gap | | `RotationTest.theRestOfALineWhoseStartIsInNeitherFileCountsAsOneRecord` |
| Z4-late | | `RotationTest.aFileThatOverlapsTheNextInTimeAndHasNoPlaceByNameIsSkippedAloud` |

Of those that had no test, `OnceSeenTest` plays three: the block that had needed a forker's vote, the pause that made all stale, and the new seats' 503s. It plays them in the simulator, where the last two were seen on real processes.
**Not played:** the connected node that was stale in a seed of `9704369d`, of which nothing more is known; the false blocks of a starved benchmark; and full scale. The suspicions about the lane and the recount concern parts that are gone.

## What outside checks had shown of the second core

These were outages on real processes, and situations from other tools' bug reports.
At `b403ecb4` the 20 situations were played again through the commands, and none showed its fault. The unit tests that this section and the last name passed, but for L6. The outages and the three integration tests were not run then.

| case | test |
|---|---|
| ca4-rest | as CA4-rest above |
| five-of-seven, and with a rolling restart | `StartTest.fiveOfSevenWriteAfterAllHaveCrashed`, `StartTest.aRollingRestartWithTwoOfSevenDownStopsNoPost` |
| i3-dead-and-wiped | `LostDiskAndSilenceTest.fiveSeatsWriteAfterAnOutageThatLeftOneDeadAndOneWiped` |
| waiting-lift | `HiddenAccusationsTest.withFiveSeatsDeadFourClearsWaitAndSevenLift` |
| v18-lift-missed | as V18 above |
| overload | `BackpressureTest.tenTimesWhatCanBeStoredKeepsTheStoreBusyAndTheWaitShort`. [On real nodes](small-nodes.md#overload) it is measured, and no test |
| slow-disk | `PostingTest.withSyncsOf50MillisAnAcknowledgementTakesUnderAQuarterOfASecond`, `PostingTest.withSyncsOf500MillisNoPostFails` |
| soak | `FinalHeadTest.anIdleMeshRewritesNoMarksAndTheyOutliveAWipe`. An idle node's CPU and memory have no test |
| eve-policy-alert, eve-resolver-accused, eve-xff-cdn | `AlertMeaningTest.aBystanderIsNot`, `EveReaderTest.aLookupOfABadNameDoesNotAccuseTheResolver`, `RelayedRecordsTest.oneThatNamesAClientExcusesAloudUnlessAllProxiesAreKnown` |
| eve-attack-response-inbound | `AlertMeaningTest.anAttackerIsAccused` |
| nfdump-sampled-syn | `RouterTrafficTest.samplesOfBusyBrowsingAccuseNobody` |
| nfdump-no-flags | `RouterTrafficTest.aScanIsFoundThoughTheRouterSendsNoFlags` |
| one-sided-tap | `HonestTrafficTest.whatAOneSidedTapSeesOfClientsAccusesNobody` |
| ssh-banner-check | `HonestTrafficTest.aCheckOfTheBannerIsNoLogin` |
| nat64 | `HonestTrafficTest.anAddressThatStandsForAnIpv4HostAccusesNoOtherNetwork` |
| list-private-addresses | `ListedPrefixesTest.theBogonsOfAPublicListAreLeftOutEvenWithinAWiderNetwork` |
| bird-same-length | `BirdIT.aBlockBeatsRoutesAsLongAndLongerAndOneThatDoesNotIsReported` |
| traefik-stream-ranges, lapi-shared-key | `BouncerRoutesTest.eachBouncerHasItsOwnPlaceAndGetsWhatItUnderstands` |
| lapi-requests | `BouncerRoutesTest.aQuestionIsAnsweredAsCrowdSecWould` |
| nftables flowtables | `FlowtableTest.eachDeviceIsFilteredBeforeItsFirstFlowtableAndOneThatCannotBeIsReported` |
| flows-misnamed-column | `SavedFilesTest.aHeaderThatLacksANeededColumnIsAnErrorThatNamesIt` |
| nfdump-1.8-zero-duration | `SavedFilesTest.nfdumpsDurationsMayBeAClocksTime` |
| list-bom, list-spamhaus | `NetworkListTest.noTextFileShowsItsByteOrderMark`, `NetworkListTest.aListIsReadAsPeopleSaveIt`, `ListedPrefixesTest.aWideNetworkIsSplitIntoWhatAnEntryMayName` |
| flows-quoted | `SavedFilesTest.quotesSeparatorsCaseAndEmptyRowsChangeNothing` |
| nfdump-csv-router-first | `SavedFilesTest.nfdumpsDurationsMayBeAClocksTime`, whose header begins with the router |

## The bug pages

The tests have the names that they had at `32a8cf83`. Thirteen have since been renamed or replaced. A row names the ports of the tests that its page names. Tests of one class of the second core are not ported.

| page | on the third core |
|---|---|
| [1509-late-lift-after-two-cuts](bugs/1509-late-lift-after-two-cuts.md) | `LiftAfterAnOutageTest` |
| [a1-start-on-slow-links](bugs/a1-start-on-slow-links.md) | `TimeServiceTest.aNodeThatStartsWhileRoundTripsTakeOverASecondComesUp`, `MeshClockTest` |
| [attempts-overflow](bugs/attempts-overflow.md) | Cannot arise. There are no drafts |
| [b1-short-of-cpu](bugs/b1-short-of-cpu.md) | `OverloadedMeshTest`, `SlowCustodyTest`, `ShortOfCpuTest` |
| [b2-watched-reads-made-blocks-late](bugs/b2-watched-reads-made-blocks-late.md) | Outside the core: `RecentItemsTest` |
| [c1-pages-beyond-the-end](bugs/c1-pages-beyond-the-end.md) | `RewrittenHistoryTest.pagesBeyondTheEndOfALogNeitherAlterNorHideItsEntries`, `RewrittenHistoryTest.aForgedPageThatReachesABlankDiskFirstKeepsNoTruePageOut`, `ForgedPagesTest`, `MissedPagesTest.notEvenInALocalRead`, `MissedPagesTest.aBareMajorityShowsWhatItHasAcknowledged`, `StolenKeyTest` |
| [c2-archived-history-rewritten](bugs/c2-archived-history-rewritten.md) | `RewrittenHistoryTest.pagesThatHaveLeftADiskCannotBeReplacedByTheirAuthor`, `RewrittenHistoryTest.whatTheWitnessesHaveArchivedIsNeitherStoredNorReadOnItsAuthorsWord`, `ForgedPagesTest.liarsDoNotOutvoteWitnessesThatHaveArchived`, `ForgedPagesTest.oneSeatThatHasArchivedIsEnoughToStopAForgery`, `RepairTest`. Outside the core: `ArchiveKeepsTheRecordTest` |
| [c3-read-believed-the-author](bugs/c3-read-believed-the-author.md) | `RewrittenHistoryTest`, `ForgedPagesTest`, `OldPagesTest.oneLyingWitnessCannotMakeACapturedSeatsEntriesUnreadableInALargeMesh`, `OldPagesTest.norAtASeatThatIsNoWitness`, `StolenKeyTest.aWitnessThatSawTheForgeryFirstNeverGivesItAndEndsWithTheFinalLine`, `StolenKeyTest` |
| [c4-short-reads](bugs/c4-short-reads.md) | `ShortReadTest`, `ReadTest`. Outside the core: `OutOfReachIT` |
| [c6-keepers-lose-copies](bugs/c6-keepers-lose-copies.md) | `KeptCopiesTest`, `RepairTest` |
| [c7-keyed-requests-stuck](bugs/c7-keyed-requests-stuck.md) | `StuckOrTwiceTest`, `RetryTest`. Outside the core: `ArchiveCommandIT`, `FileSideRecordTest` |
| [c8-archiving-spoiled-the-count](bugs/c8-archiving-spoiled-the-count.md) | `OldPagesTest`, `RepairTest`. Outside the core: `ArchiveKeepsTheRecordTest` |
| [ca3-a-true-lift-refused](bugs/ca3-a-true-lift-refused.md) | `InheritedLiftsTest.soDoesOneThatIsNoneOfTheLargerRoster` |
| [ca4-denied-by-those-who-were-away](bugs/ca4-denied-by-those-who-were-away.md) | `AbsentHoldersTest`, `RosterChangesTest` |
| [d1-stalled-catch-up](bugs/d1-stalled-catch-up.md) | `StalledCatchUpTest`, `RefillTest` |
| [d10-many-agreements](bugs/d10-many-agreements.md) | `BlocksTest.thousandsOfBlocksAndOfNearMissesAreSettledTogether` |
| [d11-lone-renewal](bugs/d11-lone-renewal.md) | `OnceSeenTest.aRenewalThatOneNodeAloneHadFoundDoesNotKeepItFromLifting` |
| [d12-lone-guest](bugs/d12-lone-guest.md) | `OnceSeenTest.aGuestThatHearsOfAFallLateDoesNotBlockAlone` |
| [d13-repair-stuck-on-a-fork](bugs/d13-repair-stuck-on-a-fork.md) | `StuckRepairTest`, `StolenKeyTest` |
| [d14-suspended-machine](bugs/d14-suspended-machine.md) | `FreshButWrongTest.aMachineThatWasSuspendedForTenMinutesIsStaleAsItWakes`, `TimeServiceTest.aMachineThatWasSuspendedCatchesUpAndStampsNothingInThePast`, `MeshClockTest` |
| [d15-renewal-by-weights](bugs/d15-renewal-by-weights.md) | `OnceSeenTest.aQuorumThatAChangeOfWeightsMakesRenewsTheHold` |
| [d16-five-seats](bugs/d16-five-seats.md) | `DiscreditedSeatsTest.oneSeatOfFiveCannotBlockAnythingUnlessTheOperatorIsWarnedOfThat` |
| [d2-one-misled-node](bugs/d2-one-misled-node.md) | `OneMisledNodeTest`, `OneMisledNodeTest.norDoesABlockThatFourNodesTookByAnOldRosterSpread` |
| [d3-heads-not-credibility](bugs/d3-heads-not-credibility.md) | `DiscreditedSeatsTest`, `RestartKeepsBlocksTest.althoughThePeersThatAnswerHaveLostTheirDisks` |
| [d4-old-weights-at-the-edge](bugs/d4-old-weights-at-the-edge.md) | `DiscreditedSeatsTest` |
| [d6-review-backlog](bugs/d6-review-backlog.md) | `EvidenceStoreTest.repeatsAtTheEdgeOfTheBarBuyFewTalliesAndDelayNoOtherPrefix`, on the store alone |
| [d7-vote-at-one-node](bugs/d7-vote-at-one-node.md) | `OneMisledNodeTest`, `GossipedVotesTest`, `SweepsTest` |
| [d8-two-outages](bugs/d8-two-outages.md) | `FreshButWrongTest` |
| [d9-both-sides-fresh](bugs/d9-both-sides-fresh.md) | `FreshButWrongTest`, `HiddenAccusationsTest`, `SilentReportersTest.aLiftWaitsForPagesThatTheWitnessesLackAndComesIfTheyHoldNoAccusation`, `SilentReportersTest.pagesThatLiarsHideHoldUpNoLiftByThemselves` |
| [da1-the-edge-of-a-rescoring](bugs/da1-the-edge-of-a-rescoring.md) | `RescoringTest.aMistakeThatFiveSharedStaysExcused` |
| [da2-a-rescoring-takes-no-debts](bugs/da2-a-rescoring-takes-no-debts.md) | `RescoringTest.soDoesADebtThatWasWrittenOff`, `RescoringTest.aLiarThatABareQuorumCaughtIsSunk`, `FallsTest`, `RestartTest` |
| [e1-few-clocks-at-a-start](bugs/e1-few-clocks-at-a-start.md) | `FewWrongClocksTest`, `SeatsThatCannotWriteTest.theSurvivorsOfACrashShowTheirBlocksWhetherOrNotTheyMayWrite`, `MeshClockTest` |
| [e10-dated-files-read-twice](bugs/e10-dated-files-read-twice.md) | Outside the core: `FileTailTest` |
| [e2-most-machines-frozen](bugs/e2-most-machines-frozen.md) | `FewWrongClocksTest`, `MeshClockTest` |
| [e3-local-block-by-a-wrong-clock](bugs/e3-local-block-by-a-wrong-clock.md) | `FewWrongClocksTest.aLocalBlockFromBeforeTheTimeIsKnownLastsItsLife` |
| [e4-commas-shift-the-cells](bugs/e4-commas-shift-the-cells.md) | Outside the core: `RotationTest` |
| [e5-a-volume-that-cannot-be-opened](bugs/e5-a-volume-that-cannot-be-opened.md) | Outside the core: `UnreadableVolumeTest`. **Not ported:** a witness on such a disk |
| [e6-a-hung-enforcer](bugs/e6-a-hung-enforcer.md) | Outside the core: `EnforcerTest` |
| [e7-going-back-a-version](bugs/e7-going-back-a-version.md) | Outside the core: `EarlierFormatTest` |
| [e8-stale-with-all-its-verdicts](bugs/e8-stale-with-all-its-verdicts.md) | `SlowMeshTest.aWipedNodeThatHasItsPagesBackIsFreshBeforeItMayWrite`. A part cannot arise. A heartbeat is no page |
| [e9-a-receipt-before-its-list](bugs/e9-a-receipt-before-its-list.md) | `KeptCopiesTest.aKeeperGivesNoReceiptForAPageThatItCannotPutOnItsList`, `KeptPagesTest`. A part cannot arise. An author keeps no list of its keepers: seats volunteer |
| [ea1-a-restart-after-a-long-outage](bugs/ea1-a-restart-after-a-long-outage.md) | Outside the core: `EnforcerTest` |
| [ea2-a-backup-read-as-well](bugs/ea2-a-backup-read-as-well.md) | Outside the core: `RotationTest` |
| [ea3-more-kinds-of-names](bugs/ea3-more-kinds-of-names.md) | Outside the core: `RotationTest` |
| [ea4-the-rest-of-a-lost-line](bugs/ea4-the-rest-of-a-lost-line.md) | Outside the core: `RotationTest` |
| [f1-a-log-seconded-after-a-cut](bugs/f1-a-log-seconded-after-a-cut.md) | `StalledCatchUpTest.norForOneThatIsNamedOnlyAfterTheCut`, `StalledCatchUpTest.norDoLiftsWaitForIt`, `RefillTest` |
| [f2-a-stalled-log-spent-the-budget](bugs/f2-a-stalled-log-spent-the-budget.md) | `RefillTest.liarsWhoseLogsKeepGrowingHolesHoldUpNoSweep`, `StalledCatchUpTest` |
| [f3-allow-on-a-hung-disk](bugs/f3-allow-on-a-hung-disk.md) | Outside the core: `LiveAllowlistTest`, `EnforcerTest`, `CidrListTest` |
| [f4-two-volumes-that-cannot-be-opened](bugs/f4-two-volumes-that-cannot-be-opened.md) | Outside the core: `UnreadableVolumeTest` |
| [f5-a-bookmark-at-a-header](bugs/f5-a-bookmark-at-a-header.md) | Outside the core: `FileTailTest` |
| [f6-a-hold-ends-early-in-a-cut](bugs/f6-a-hold-ends-early-in-a-cut.md) | `SlowMeshTest.aNodeThatIsCutOffHoldsABlockByTheVerdictsFromBeforeItsCut` |
| [five-of-seven](bugs/five-of-seven.md) | `DocumentedLimitsTest.aMajorityThatComesBackFromACrashOfAllWritesAgain`, `StartTest` |
| [g1-a-shorter-branch](bugs/g1-a-shorter-branch.md) | `NewMembersTest.newSeatsThatAThiefReachesFirstLearnThePastBeforeTheyCount`, `NewMembersTest`. A part cannot arise. New seats count only once they are ready, and no read goes by a vote |
| [g2-a-clock-ahead-at-a-start](bugs/g2-a-clock-ahead-at-a-start.md) | `SlowMeshTest.aNodeWhoseClockIsWrongIsNotFreshWithoutItsLocalBlocks` |
| [g3-a-lift-from-a-time-that-has-come](bugs/g3-a-lift-from-a-time-that-has-come.md) | `LogsFromAheadTest`, `DecisionsFromAheadTest`, `MeshClockTest`. A part cannot arise. There are no set-backs |
| [g4-a-set-back-settled-a-forgery](bugs/g4-a-set-back-settled-a-forgery.md) | Cannot arise. There are no set-backs |
| [g5-a-late-line-in-a-rotated-file](bugs/g5-a-late-line-in-a-rotated-file.md) | Outside the core: `FileTailTest` |
| [group-reads-tokens](bugs/group-reads-tokens.md) | Outside the core: `InstallScriptTest` |
| [guests-share-a-ration](bugs/guests-share-a-ration.md) | `PeerRateLimiterTest.guestsShareABucketButCannotCutEachOtherOff` |
| [h1-forgotten-answers](bugs/h1-forgotten-answers.md) | `SlowMeshTest.norAfterAnEarlierLiftAndARestartOfTheAccusers` |
| [h10-liars-hold-up-a-lift](bugs/h10-liars-hold-up-a-lift.md) | `SilentReportersTest`, `LyingWitnessesTest.witnessesThatHideAPageThatAccusesLiftNothing`, `LyingWitnessesTest.ifThePageAccusesNothingTheLiftWaitsUntilTheyHaveReadIt` |
| [h11-a-wait-outlived-its-lag](bugs/h11-a-wait-outlived-its-lag.md) | `LiftsTest.aLiftFollowsSoonAfterACutInWhichNoSideWasAMajority` |
| [h2-spoken-for-and-quiet](bugs/h2-spoken-for-and-quiet.md) | Cannot arise. No verdict is held back, so there are no contests or answers |
| [h3-clears-heard-first](bugs/h3-clears-heard-first.md) | `SlowMeshTest.norWhileTheAccusersAreSlowToHearThem`, `OverloadedMeshTest.butNotWhileItHasYetToHearSeatsThatCanOutdoTheClears` |
| [h4-empty-bucket](bugs/h4-empty-bucket.md) | `SilentReportersTest.norIfOneOfThemAccusedAfterAFlood` |
| [h5-forkers-counted-twice](bugs/h5-forkers-counted-twice.md) | Cannot arise. No verdict is held back, so there are no contests or answers |
| [h6-fresh-without-the-last-seconds](bugs/h6-fresh-without-the-last-seconds.md) | `SilentReportersTest`, `RefillTest` |
| [h7-contests-use-up-quotas](bugs/h7-contests-use-up-quotas.md) | Cannot arise. No verdict is held back, so there are no contests or answers |
| [h8-answers-without-names](bugs/h8-answers-without-names.md) | Cannot arise. No seat speaks for another's log |
| [h9-a-witness-that-never-answers](bugs/h9-a-witness-that-never-answers.md) | `SilentReportersTest.norDoPagesThatTheyHideAndShowInTurns` |
| [i1-a-guest-that-few-saw-start](bugs/i1-a-guest-that-few-saw-start.md) | `LostTailTest.norIfTheOnlySeatInReachThatSawItStartIsWiped`, `LostTailTest.norIfTwoSuchSeatsAreWiped`, `StartTest` |
| [i2-an-old-folder-and-no-record](bugs/i2-an-old-folder-and-no-record.md) | `LostTailTest.norIfThatHolderHasAnOldDataFolderAndNoRecord`, `StartTest` |
| [i3-one-dead-and-one-wiped](bugs/i3-one-dead-and-one-wiped.md) | `LostDiskAndSilenceTest`, `LostTailTest`, `StartTest` |
| [i4-stale-after-a-late-growth](bugs/i4-stale-after-a-late-growth.md) | `LateGrowthTest`, `RosterChangesTest` |
| [j1-hidden-pages-held-up-a-recount](bugs/j1-hidden-pages-held-up-a-recount.md) | `HiddenPagesAfterAnOutageTest.pagesThatOnlyLiarsHoldKeepNobodyStale`, `RefillTest` |
| [j2-slanderers-who-answer-first](bugs/j2-slanderers-who-answer-first.md) | `DiscreditedSeatsTest.slanderersWhoAnswerFirstKeepNoRestartedNodeFromCatchingUp` |
| [j3-absent-liars-hold-up-a-recount](bugs/j3-absent-liars-hold-up-a-recount.md) | `OwedLiftsTest`, `HiddenPagesAfterAnOutageTest.norDoLiarsWhoStayAwayFromALargerMesh`, `IslandVerdictTest` |
| [j4-a-top-up-after-a-short-cut](bugs/j4-a-top-up-after-a-short-cut.md) | `HiddenPagesAfterAnOutageTest.liarsLiftNothingAtNodesThatWereCutOffOnlyForSeconds`, `HiddenAccusationsTest.aTopUpAfterAShortCutLiftsNothing`, `IslandRenewalTest.liarsTopUpNoClearsThatAnIslandHasOutdone`, `IslandRenewalTest.trueClearsWaitAfterTheSameCutUntilTheyNeedNoLiar` |
| [j5-a-header-that-all-forgot](bugs/j5-a-header-that-all-forgot.md) | `LyingWitnessesTest` |
| [k1-second-entry-one](bugs/k1-second-entry-one.md) | `LostTailTest`, `DecisionsFromAheadTest`, `StartTest`. A part cannot arise. No roster takes effect that the founders have not heard of. Outside the core: `FileSideRecordTest`, `HiddenPageIT` |
| [k2-wiped-witness-took-a-branch](bugs/k2-wiped-witness-took-a-branch.md) | `RewrittenHistoryTest.liarsWhoAreMostOfTheHoldersCannotHandAWipedWitnessAnotherBranch`, `ForgedPagesTest.aWipedKeeperTakesNoOtherBranch`, `StolenKeyTest` |
| [k3-gap-in-a-mesh-of-three](bugs/k3-gap-in-a-mesh-of-three.md) | `StuckOrTwiceTest.aLogOfAMeshOfThreeGoesOnWithoutAGapAfterTwoDisksAreLost`, `ThreeSeatsTest`, `HoldersTest` |
| [k4-retry-after-an-hour-down](bugs/k4-retry-after-an-hour-down.md) | `StuckOrTwiceTest.aRetryIsLoggedOnceThoughTheNodeWasDownForAnHour`, `StuckOrTwiceTest.norTwiceIfTheNodeThenStartsAgainOnABlankDisk`, `RetryTest` |
| [l11-nodes-that-stay-apart](bugs/l11-nodes-that-stay-apart.md) | `RestartKeepsBlocksTest.althoughThePeersThatAnswerHaveLostTheirDisks` |
| [l11-restarts](bugs/l11-restarts.md) | Cannot arise. There are no notices, and any node can prove a certificate to any other |
| [l12-blocks-that-few-hold](bugs/l12-blocks-that-few-hold.md) | `DocumentedLimitsTest.anUncertifiedBlockOutlastsAPowerLossIfItsVotesAreOnADisk`, `DocumentedLimitsTest.aMeshThatGrowsOverFivefoldAtOnceHasItsBlocksEverywhere`, `RosterInForceTest`, `RosterChangeTest` |
| [l16-steered-in-a-minority](bugs/l16-steered-in-a-minority.md) | `OneMisledNodeTest.aNodeThatIsCutOffInAMinorityListsNoBlockOfTheLiars`, `OneMisledNodeTest.soIsOneThatIsFreshByItsOldRoster`, `FreshAfterOldSeatsTest`, `RosterChangeTest` |
| [l17-lies-that-cost-nothing](bugs/l17-lies-that-cost-nothing.md) | `DiscreditedSeatsTest.liarsWhoTipPrefixesWithVotesDatedALifeBackAreScored`, `UnpaidLiesTest`, `FooledFleetTest.baitThatIsAimedAtAFewHonestSeatsSinksThem`, `FooledFleetTest.liesThatAFooledSeatSharesCostNothing` |
| [l18-start-while-cut-off](bugs/l18-start-while-cut-off.md) | `StartWhileCutOffTest` |
| [l19-not-shown-at-scale](bugs/l19-not-shown-at-scale.md) | **No test.** It is missing evidence |
| [l20-attacks-that-few-see](bugs/l20-attacks-that-few-see.md) | `DocumentedLimitsTest.anAttackThatThreeSitesSeeIsWatchedEverywhereAndBlockedWhereItIsSeen`, `DocumentedLimitsTest.aSlowAttackThatThreeSitesSeeIsWatchedInALargeMesh`, `LostReportersTest`, `SlowAttacksTest` |
| [l5-entries-that-nobody-stores](bugs/l5-entries-that-nobody-stores.md) | `OldPagesTest.entriesThatNobodyStoresHideNoneBeforeThem`, `TwoFacedLogTest`, `StolenKeyTest`. Outside the core: `LogCommandTest` |
| [l6-keepers-that-are-captured](bugs/l6-keepers-that-are-captured.md) | **Open, and not ported.** It needs an erasure code |
| [l8-late-after-a-stall-or-a-start](bugs/l8-late-after-a-stall-or-a-start.md) | `DocumentedLimitsTest.aLiftWaitsAtABareMajorityAndComesWithinTenSecondsOfTheRest`, `ShortOfCpuTest` |
| [l9-empty-buckets](bugs/l9-empty-buckets.md) | `SilentReportersTest`, `LostReportersTest` |
| [la1-local-blocks-after-a-tentative-time](bugs/la1-local-blocks-after-a-tentative-time.md) | `FewWrongClocksTest.nodesThatGoBackFromATentativeTimeKeepTheirLocalBlocks` |
| [la2-a-new-key-made-a-restore](bugs/la2-a-new-key-made-a-restore.md) | `LostTailTest.aNewKeyDoesNotMakeARestoreOfTwoLostDisks`, `StartTest` |
| [la3-a-word-that-was-used-up](bugs/la3-a-word-that-was-used-up.md) | `DecisionsFromAheadTest.norIfAllThatHasHappenedOnceBefore`, `MeshClockTest` |
| [lane-flood](bugs/lane-flood.md) | Cannot arise. There is no lane. Nearest: `SlowNodeTest.aFloodStopsNoSweep` |
| [late-answers-at-a-start](bugs/late-answers-at-a-start.md) | `RestartKeepsBlocksTest` |
| [lift-in-a-replay](bugs/lift-in-a-replay.md) | `RestartKeepsBlocksTest` |
| [m1-a-set-back-unchecked-true-pages](bugs/m1-a-set-back-unchecked-true-pages.md) | Cannot arise. There are no set-backs |
| [m2-invitations-that-kept-polls-going](bugs/m2-invitations-that-kept-polls-going.md) | Cannot arise. Each number of a key is a log of its own, and an id that could mean two is refused |
| [m3-liars-whose-clocks-wander](bugs/m3-liars-whose-clocks-wander.md) | `FewWrongClocksTest`, `MeshClockTest` |
| [m4-one-seat-that-notes-a-second-number](bugs/m4-one-seat-that-notes-a-second-number.md) | Cannot arise. Each number of a key is a log of its own, and an id that could mean two is refused |
| [n1-expired-verdicts-gained-weight](bugs/n1-expired-verdicts-gained-weight.md) | `ExpiredVerdictsTest.norThoughOnlyOneHonestSeatRemembersTheFall`, `ExpiredVerdictsTest.norIfThatFallWasHoursBefore`, `FallsTest`, `RestartTest` |
| [n2-a-draft-that-waited](bugs/n2-a-draft-that-waited.md) | `ThreeSeatsTest`, `WaitingPagesTest.aPageThatMostSeatsHoldIsLoggedHoweverOld`, `WaitingPagesTest.aVerdictInSuchAPageHasExpiredToo` |
| [n3-a-fall-lost-in-a-crash](bugs/n3-a-fall-lost-in-a-crash.md) | `CrashAfterAFallTest.andWithOneSeatWipedAndOneDown`, `CrashAfterAFallTest.andIfAllCrashAgainBeforeTheyHaveScoredThem`, `CrashAfterAFallTest.soIsOneThatNobodyHadHeardBeforeALongOutage`, `FallsTest`, `RestartTest` |
| [n5-a-recovered-confirmation](bugs/n5-a-recovered-confirmation.md) | `WaitingPagesTest.aStaleNodeTakesVerdictsThoughItsLastPageConfirmed`, `WaitingPagesTest.itNeedsNoOperatorIfAllHoldThatPage`, `StartTest` |
| [n6-a-renewal-lost-to-a-fall](bugs/n6-a-renewal-lost-to-a-fall.md) | `PendingRenewalsTest`, `RosterChangesTest` |
| [n7-stale-at-a-late-roster](bugs/n7-stale-at-a-late-roster.md) | `LateRosterTest`, `RosterChangesTest` |
| [n8-holders-withdrew-in-turn](bugs/n8-holders-withdrew-in-turn.md) | `HalfHeardRenewalTest` |
| [o1-a-guest-is-given-a-seat](bugs/o1-a-guest-is-given-a-seat.md) | Cannot arise. Each number of a key is a log of its own, and an id that could mean two is refused: `NewMembersTest.aGuestsLogStaysItsOwnWhenItsKeyIsGivenASeatAndWritesThere`, `LogIdTest` |
| [o10-weak-verdicts-after-a-restart](bugs/o10-weak-verdicts-after-a-restart.md) | Outside the core: `OutboxAfterRestartTest` |
| [o11-a-file-skipped-between-rotations](bugs/o11-a-file-skipped-between-rotations.md) | Outside the core: `RotationTest`, `LogrotateTest`, `FileTailTest` |
| [o12-allow-on-a-full-disk](bugs/o12-allow-on-a-full-disk.md) | Outside the core: `LiveAllowlistTest`, `CidrListTest` |
| [o13-a-bouncer-missed-a-lift](bugs/o13-a-bouncer-missed-a-lift.md) | Outside the core: `EnforcerTest`, `BouncerRoutesTest` |
| [o14-leaving-shadow-mode](bugs/o14-leaving-shadow-mode.md) | Outside the core: `EnforcerTest`, `NftablesIT` |
| [o15-a-compressed-file-read-twice](bugs/o15-a-compressed-file-read-twice.md) | Outside the core: `RotationTest` |
| [o16-the-log-of-a-former-guest](bugs/o16-the-log-of-a-former-guest.md) | Outside the core: `OperatorTest` |
| [o17-a-retired-node-said-writable](bugs/o17-a-retired-node-said-writable.md) | `StartTest.aRetiredNodeDoesNotSayThatItWrites` |
| [o2-local-blocks-after-a-restart](bugs/o2-local-blocks-after-a-restart.md) | `LocalBlocksAfterRestartTest`, `SlowMeshTest`, `LostLastPageTest` |
| [o3-copying-and-emptying-counted-twice](bugs/o3-copying-and-emptying-counted-twice.md) | Outside the core: `RotationTest`, `LogrotateTest` |
| [o4-a-rotation-forgot-the-header](bugs/o4-a-rotation-forgot-the-header.md) | Outside the core: `RotationTest` |
| [o5-a-saved-ruleset-loaded-again](bugs/o5-a-saved-ruleset-loaded-again.md) | Outside the core: `NftablesIT` |
| [o6-allow-after-a-lost-disk](bugs/o6-allow-after-a-lost-disk.md) | Outside the core: `EnforcerTest`, `NftablesIT`, `BirdIT` |
| [o7-why-forgot-retired-accusers](bugs/o7-why-forgot-retired-accusers.md) | `InquiriesTest.anAccuserThatIsRetiredSinceIsStillListedAfterARestart` |
| [o8-local-block-ends-late](bugs/o8-local-block-ends-late.md) | `LocalBlocksAfterRestartTest.aLocalBlockEndsOnTimeThoughOthersAccuseLater` |
| [o9-a-cell-taken-for-a-header](bugs/o9-a-cell-taken-for-a-header.md) | Outside the core: `RotationTest` |
| [oa1-a-holder-with-a-new-key](bugs/oa1-a-holder-with-a-new-key.md) | `LostTailTest.norDoesOneThatIsRebuiltWithANewKey`, `RecoveryQuorumTest` |
| [oa2-a-slice-of-the-list](bugs/oa2-a-slice-of-the-list.md) | Outside the core: `EnforcerTest` |
| [oa4-a-name-that-stopped-the-sensor](bugs/oa4-a-name-that-stopped-the-sensor.md) | Outside the core: `FileTailTest` |
| [oa5-files-skipped-with-no-note](bugs/oa5-files-skipped-with-no-note.md) | Outside the core: `RotationTest`, `FileTailTest` |
| [oa6-stronger-evidence-held-back](bugs/oa6-stronger-evidence-held-back.md) | Outside the core: `DetectorsTest` |
| [oa7-a-crash-as-the-session-begins](bugs/oa7-a-crash-as-the-session-begins.md) | Outside the core: `EnforcerTest`, `BirdIT` |
| [out-of-file-descriptors](bugs/out-of-file-descriptors.md) | Outside the core: `FewDescriptorsIT` |
| [p1-forgery-across-the-archive](bugs/p1-forgery-across-the-archive.md) | `ForgedPagesTest.aTruePageDoesNotBearOutAForgedOneAcrossArchivedPages`, `RepairTest` |
| [p2-new-witnesses-vouched](bugs/p2-new-witnesses-vouched.md) | `ForgedPagesTest.newWitnessesDoNotVouchForWhatTheyWereGivenToKeep`, `ForgedPagesTest.aWipedWitnessShowsNoPageOfAForkerBeforeItHasCheckedIt`, `NewMembersTest` |
| [p3-liars-say-archived](bugs/p3-liars-say-archived.md) | `RepairTest`. A part cannot arise. One holder's proof is enough, whatever the others say |
| [p4-witnesses-that-missed-a-page](bugs/p4-witnesses-that-missed-a-page.md) | `MissedPagesTest.butTheEntryCannotBeRead`, `StolenKeyTest` |
| [p5-news-that-leaps-a-gap](bugs/p5-news-that-leaps-a-gap.md) | `StolenKeyTest`. A part cannot arise. There are no set-backs |
| [pa1-a-late-roster-during-a-lift](bugs/pa1-a-late-roster-during-a-lift.md) | `LateRosterInALiftTest.noBlockComesBackAtSomeNodesToStay`, `LateRosterInALiftTest.nodesAgreeWithinTenSeconds`, `RosterChangesTest` |
| [pa2-fresh-on-the-larger-sides-word](bugs/pa2-fresh-on-the-larger-sides-word.md) | `FreshButWrongTest.norDoesTheSmallerSideOnTheWordOfTheLarger` |
| [pages-far-apart](bugs/pages-far-apart.md) | `HoldersTest.pagesFarApartBeginFewVolumes`, `HoldersTest` |
| [papers-outgrow-a-frame](bugs/papers-outgrow-a-frame.md) | `MemberRecordsTest.moreRecordsThanFitAFrameOrAValueSpreadAndAreSaved` |
| [q1-requests-that-were-given-up](bugs/q1-requests-that-were-given-up.md) | Outside the core: `BouncersTest`, `BouncerRoutesTest` |
| [q10-bird-after-a-wipe-and-a-restart](bugs/q10-bird-after-a-wipe-and-a-restart.md) | Outside the core: `EnforcerTest`, `BirdIT` |
| [q2-an-old-copy-flushed-the-firewall](bugs/q2-an-old-copy-flushed-the-firewall.md) | Outside the core: `EnforcerTest`, `NftablesIT` |
| [q3-a-ban-dated-before-a-hang](bugs/q3-a-ban-dated-before-a-hang.md) | Outside the core: `BouncersTest` |
| [q4-half-a-line](bugs/q4-half-a-line.md) | Outside the core: `SensorPipelineTest` |
| [q5-no-renewal-after-a-restart](bugs/q5-no-renewal-after-a-restart.md) | Outside the core: `SensorPipelineTest` |
| [q6-an-empty-list-after-a-lost-disk](bugs/q6-an-empty-list-after-a-lost-disk.md) | Outside the core: `EnforcingApiTest`, `EnforcerTest` |
| [q7-broken-json-from-log](bugs/q7-broken-json-from-log.md) | Outside the core: `LogCommandTest` |
| [q8-a-quiet-rotation](bugs/q8-a-quiet-rotation.md) | Outside the core: `FileTailTest` |
| [q9-no-ban-just-after-a-start](bugs/q9-no-ban-just-after-a-start.md) | Outside the core: `BouncerRoutesTest` |
| [r1-a-recount-without-end](bugs/r1-a-recount-without-end.md) | `HiddenPagesAfterAnOutageTest`, `RefillTest` |
| [r3-counted-without-counting](bugs/r3-counted-without-counting.md) | `HiddenPagesAfterAnOutageTest.nodesThatStoppedJustAfterTheirFirstStartDoNotTakeTheMeshForNew`. A part cannot arise. No node keeps a count of its own: progress is certified |
| [r4-pages-that-liars-hid](bugs/r4-pages-that-liars-hid.md) | `HiddenPagesAfterAnOutageTest`, `RefillTest` |
| [r5-decisions-from-ahead](bugs/r5-decisions-from-ahead.md) | `DecisionsFromAheadTest`, `OneMisledNodeTest.norDoesARenewalByAnOldRosterLast`, `OneMisledNodeTest.aRenewalThatIsDatedAheadCostsNoNodeItsBlock`, `MeshClockTest` |
| [r6-what-a-recount-costs](bugs/r6-what-a-recount-costs.md) | `HiddenPagesAfterAnOutageTest.aBusyMeshIsFreshSoonAfterAShortStopOfAll`, `UncertifiedBeforeAnOutageTest.aQuorumWhoseOldestVerdictExpiresInAShortOutageBlocks`. A part cannot arise. There is no recount: every start refills the evidence |
| [reads-ask-every-seat](bugs/reads-ask-every-seat.md) | `ManyReadsTest`, `FinalHeadTest` |
| [s1-key-updates](bugs/s1-key-updates.md) | Outside the core: `HostilePeerTest`, `HostileTlsClientTest` |
| [s2-stranger-freezes-api](bugs/s2-stranger-freezes-api.md) | Outside the core: `HostileTlsClientTest`, `ReadTokenTest` |
| [s3-clocks-that-step](bugs/s3-clocks-that-step.md) | `MeshTimeTest`, `WrongClockTest`, `StuckOrTwiceTest.logsGoOnAfterTheClocksHaveBeenAheadForAMoment`, `TimeServiceTest`, `MeshClockTest` |
| [s37-a-later-verdict-undid-a-block](bugs/s37-a-later-verdict-undid-a-block.md) | `LapsesTest.aVoteThatOneNodeSawAndThatIsThenForkedEndsNoBlock`, `LapsesTest.norDoVerdictsThatAreRepeatedAfterThatFork` |
| [s3b-stamps-in-the-future](bugs/s3b-stamps-in-the-future.md) | `TimeServiceTest.aSeatWhoseStampsTheMeshHasNotReachedWritesAgain`, `LogsFromAheadTest`, `MeshClockTest` |
| [s4-read-token-kills-node](bugs/s4-read-token-kills-node.md) | Outside the core: `ReadTokenTest` |
| [s5-read-token-silences-sensor](bugs/s5-read-token-silences-sensor.md) | Outside the core: `ServerTest`, `ReadTokenTest` |
| [s6-hello-in-tiny-records](bugs/s6-hello-in-tiny-records.md) | Outside the core: `HostilePeerTest`, `HostileTlsClientTest` |
| [s7-hung-disk](bugs/s7-hung-disk.md) | Outside the core: `HungDiskTest`, `ServerTest`, `WatchedReadsTest`, `HungDiskOnFullCoresTest` |
| [s8-verify-trusts-its-maker](bugs/s8-verify-trusts-its-maker.md) | Outside the core: `WhyTest`, `VerifyCommandTest` |
| [seed-700456-repaired-too-soon](bugs/seed-700456-repaired-too-soon.md) | `OnceSeenTest.aNodeThatIsPutBackToBeforeAGuestJoinedIsNotRepairedWithoutItsLog` |
| [slow-readers-of-events](bugs/slow-readers-of-events.md) | Outside the core: `EventStreamsTest` |
| [t1-topped-up-clears](bugs/t1-topped-up-clears.md) | `SlowMeshTest.toppedUpClearsLiftNothingWhileTheAccusersArePaused`, `SlowMeshTest.norWhileTheAccusersAreSlowToHearThem`, `SilentReportersTest`, `LyingWitnessesTest`. A part cannot arise. No seat speaks for another's log |
| [t2-fresh-while-a-lift-waits](bugs/t2-fresh-while-a-lift-waits.md) | `SlowMeshTest` |
| [t3-rounded-ages](bugs/t3-rounded-ages.md) | `SlowMeshTest.clearsThatAllCameAfterTheLastAccusationLift` |
| [t5-fresh-while-a-block-waits](bugs/t5-fresh-while-a-block-waits.md) | `SlowMeshTest.aNodeThatOwesABlockForTenSecondsIsNotFresh`, `SilentReportersTest` |
| [t6-hold-ends-early](bugs/t6-hold-ends-early.md) | `SlowMeshTest.aHoldOutlastsAnOutageByAllTheVerdictsThatWereAcknowledged` |
| [tf1-a-retired-holder](bugs/tf1-a-retired-holder.md) | `LostTailTest.aHolderThatWasRetiredHidesNone`, `RecoveryQuorumTest` |
| [tf2-halves-of-two-lines](bugs/tf2-halves-of-two-lines.md) | Outside the core: `RotationTest` |
| [tiny-tls-records](bugs/tiny-tls-records.md) | Outside the core: `HostilePeerTest` |
| [tl2-a-forgotten-lift](bugs/tl2-a-forgotten-lift.md) | `HiddenAccusationsTest.theyKeepNobodyStaleAndNeverCountIfTheyWaitForAWholeLife` |
| [torn-list-of-kept-pages](bugs/torn-list-of-kept-pages.md) | Outside the core: `FileSideRecordTest` |
| [tw1-an-upgrade-voided-verdicts](bugs/tw1-an-upgrade-voided-verdicts.md) | Cannot arise. There are no set-backs |
| [tw2-a-late-swap-of-seats](bugs/tw2-a-late-swap-of-seats.md) | `ExpiredVerdictsTest` |
| [tw3-thrown-forward-again](bugs/tw3-thrown-forward-again.md) | `DecisionsFromAheadTest.andARestartOfMost`, `MeshClockTest` |
| [u1-new-seats-after-archiving](bugs/u1-new-seats-after-archiving.md) | `OldPagesTest` |
| [u2-going-back-within-a-version](bugs/u2-going-back-within-a-version.md) | Outside the core: `EarlierFormatTest` |
| [v12-a-lift-as-seats-join](bugs/v12-a-lift-as-seats-join.md) | `SilentReportersTest.aLiftDoesNotWaitForSeatsThatJoinAsItsClearsCome` |
| [v13-fresh-after-a-withdrawal](bugs/v13-fresh-after-a-withdrawal.md) | `UninformedSeatsTest.norIsAWipedFounderThatWasCutOffWithTheLiars` |
| [v14-reads-at-a-stale-node](bugs/v14-reads-at-a-stale-node.md) | `UninformedSeatsTest.afterAFivefoldGrowthTheyHaveOldBlocksAndReadALogToItsEnd`, `ShortReadTest.butOneThatHasFoundItsEndReadsItsOwnLogThoughItIsStale`, `ReadTest`. Outside the core: `NothingIsLostIT` |
| [v15-all-stale-after-one-pause](bugs/v15-all-stale-after-one-pause.md) | `OnceSeenTest.aPauseSoonAfterAnothersDiskWasFullMakesNobodyElseStale` |
| [v16-a-verdict-on-an-island](bugs/v16-a-verdict-on-an-island.md) | `IslandVerdictTest.itIsNotAcknowledgedAndTheRestAreFreshWithoutTheBlock` |
| [v17-stale-for-a-lift-after-a-short-cut](bugs/v17-stale-for-a-lift-after-a-short-cut.md) | `LiftAfterAShortCutTest` |
| [v18-a-true-lift-waits-for-absent-seats](bugs/v18-a-true-lift-waits-for-absent-seats.md) | `OwedLiftsTest`, `HiddenPagesAfterAnOutageTest.andTheSevenAreFreshMeanwhile`, `HiddenPagesAfterAnOutageTest.aTrueLiftWaitsAtFreshNodesWhileItsHoldersStayAway` |
| [v18b-a-block-after-the-recount](bugs/v18b-a-block-after-the-recount.md) | `OwedLiftsTest.clearsThatLiarsWithholdForALifeKeepNobodyStaleAndMustBeRepeated` |
| [v19-sigterm-during-a-start](bugs/v19-sigterm-during-a-start.md) | Outside the core: `StopDuringStartIT` |
| [v2-healthy-nodes-turn-stale](bugs/v2-healthy-nodes-turn-stale.md) | `SilentReportersTest.seatsThatStopMakeNoHealthyNodeStale`, `SlowMeshTest`, `KeepingUpTest.aBareMajorityKeepsUpThoughPrefixesWarmAsItsCutEnds`, `KeepingUpTest.seatsThatDieOneAfterAnotherMakeNoHealthyNodeStale`, `LiftsTest.aClearThatWasOutOfReachForAWholeLifeNeverCounts` |
| [v6-verdict-withdrawn-with-a-confirmation](bugs/v6-verdict-withdrawn-with-a-confirmation.md) | `StaleConfirmationTest.aVerdictBesideAConfirmationIsLoggedOnceAsTheNodeTurnsStale`, `PostingTest` |
| [v7-archived-keys](bugs/v7-archived-keys.md) | `RewrittenHistoryTest`, `OldPagesTest`, `RetryTest`. Outside the core: `ArchiveLeavesTheKeysTest`, `ArchiveCommandIT` |
| [v8-new-seats-fresh-on-their-own-word](bugs/v8-new-seats-fresh-on-their-own-word.md) | `UninformedSeatsTest`, `RosterInForceTest.seatsThatStartLateTakeOldBlocksHoweverFewTheFoundersAre`, `RosterChangeTest` |
| [v9-stack-trace-at-a-stop](bugs/v9-stack-trace-at-a-stop.md) | Outside the core: `ServerTest` |
| [w1-block-under-a-lift](bugs/w1-block-under-a-lift.md) | Cannot arise. No lift is withdrawn |
| [w2-heads-by-the-head](bugs/w2-heads-by-the-head.md) | `DiscreditedSeatsTest.norCanTheyKeepRestartedNodesFromTallying` |
| [w3-copied-lone-block](bugs/w3-copied-lone-block.md) | `OneMisledNodeTest.alsoAtANodeThatTookItFromTheVictimAndTheLiars` |
| [w4-lone-vote-in-an-outage](bugs/w4-lone-vote-in-an-outage.md) | `OneMisledNodeTest.alsoInAnOutage`, `GossipedVotesTest`, `SweepsTest` |
| [w5-stranded-inheritance](bugs/w5-stranded-inheritance.md) | `OneMisledNodeTest.aBlockThatANodeTookByAnOldRosterDoesNotSpreadToTheMesh` |
| [w6-true-block-refused](bugs/w6-true-block-refused.md) | `InheritedBlocksTest` |
| [w7-right-votes-scored-wrong](bugs/w7-right-votes-scored-wrong.md) | `UnpaidLiesTest.anOldVoteThatAQuorumBoreOutIsNotWrongOnceThatQuorumIsForgotten` |
| [w8-dated-back-by-liars](bugs/w8-dated-back-by-liars.md) | Cannot arise. Findings merge by maximum |
| [x1-stale-but-not-partial](bugs/x1-stale-but-not-partial.md) | `StaleIsPartialTest`. Outside the core: `CutOffIT` |
| [x2-early-excerpts](bugs/x2-early-excerpts.md) | `SilentReportersTest.whatSpreadWhileNobodyCouldWriteIsRefilledAfterwards`. A part cannot arise. There are no excerpts: every node hears whole pages |
| [x3-throttle-overrun](bugs/x3-throttle-overrun.md) | Outside the core: `RigIT` |
| [x4-scaled-seeds](bugs/x4-scaled-seeds.md) | `StalledCatchUpTest.afterACutNobodyWaitsAgainForALogThatItCouldNeverGet`, `LiftsTest.aClearThatWasOutOfReachForAWholeLifeNeverCounts` |
| [x5-rig-sealed-out-of-order](bugs/x5-rig-sealed-out-of-order.md) | Cannot arise. There are no seals |
| [x6-no-warning-out-of-touch](bugs/x6-no-warning-out-of-touch.md) | `TooFewDisksTest`. Outside the core: `DiskStateTest` |
| [y1-expired-untallied](bugs/y1-expired-untallied.md) | `FreshButWrongTest.aQuorumThatWasAcknowledgedInALongOutageBlocksOnceThatIsOver`, `UncertifiedBeforeAnOutageTest` |
| [y2-too-few-holders](bugs/y2-too-few-holders.md) | `FreshButWrongTest.afterTwoOutagesInARowConnectedNodesGetTheBlocksOfTheFirst` |
| [y3-fresh-as-a-bridge-ends](bugs/y3-fresh-as-a-bridge-ends.md) | `FreshButWrongTest.whenABridgedCutEndsNobodyTurnsFreshWithoutALiftThatTookBothSides`, `FreshButWrongTest.suchALiftComesWithinTenSecondsOfABridgedCutOfEight`, `RefillTest` |
| [y4-retry-in-a-doubt](bugs/y4-retry-in-a-doubt.md) | `RetryInADoubtTest`, `RetryTest` |
| [y5-room-taken-twice](bugs/y5-room-taken-twice.md) | `SlowMeshTest.aNodeThatStartsWhileALiftWaitsIsNotFreshOnItsPeersWord`, `SlowMeshTest.aPauseAndTheWaitOfALiftDoNotAddUp` |
| [y6-pulls-that-never-got-out](bugs/y6-pulls-that-never-got-out.md) | `FreshButWrongTest.aNodeThatCannotSendAsABridgedCutEndsIsNotFreshWithoutABlock`, `SweepsTest.aNodeThatCannotSendSweepsNothing` |
| [z1-an-allowed-stray](bugs/z1-an-allowed-stray.md) | Outside the core: `EnforcerTest` |
| [z2-no-renewal-without-the-saved-times](bugs/z2-no-renewal-without-the-saved-times.md) | Outside the core: `SensorPipelineTest` |
| [z3-a-line-cut-by-a-rotation](bugs/z3-a-line-cut-by-a-rotation.md) | Outside the core: `RotationTest` |
| [z4-rotated-files-in-two-folders](bugs/z4-rotated-files-in-two-folders.md) | Outside the core: `FileTailTest`, `RotationTest` |
| [z5-an-edit-behind-a-large-one](bugs/z5-an-edit-behind-a-large-one.md) | Outside the core: `NftablesIT` |

## The old tests

A row of the [changed promises](../docs/promise-list.md) is named by its items. "Looser" marks an outcome that is worse than the second core's, and that no such row covers.

| old | new | what changed |
|---|---|---|
| **AbsentHoldersTest** | `AbsentHoldersTest`: 6 of 7 under the same names | |
| aHolderThatTurnsOutToBeAloneIsStaleUntilItWithdraws | `AbsentHoldersTest.aHolderThatTurnsOutToBeAloneRestoresTheBlock` | Stronger |
| **AttestedDiskTest** | `AttestedDiskTest`: 1 of 4 under the same names | |
| itIsRefusedWithoutAMajority | `AttestedDiskTest.itAcknowledgesNothingWithoutAMajority` | The word is taken, and the receipts are still needed |
| itIsRefusedForAnOldDiskAfterAnyNumberOfRestarts | `AttestedDiskTest.itRepeatsNoNumberOnAnOldDisk` | The tail is beside the key, so the author may go on at once |
| itIsRefusedForAnEmptyDiskAfterAnyNumberOfRestarts | `AttestedDiskTest.itRepeatsNoNumberOnAnEmptyDisk` | The tail is beside the key, so the author may go on at once |
| **CapturedWitnessesTest** | `CapturedWitnessesTest`: 2 of 2 under the same names | |
| **CrashAfterAFallTest** | `CrashAfterAFallTest`: 8 of 9 under the same names | |
| andInAMeshThatHoldsVerdictsBack | `CrashAfterAFallTest.soIsOneThatNobodyHadHeardBeforeALongOutage` | Not copied: this is the nearest |
| **CustodyTest** | `CustodyTest`: 5 of 7 under the same names | |
| aWipedNodeWhoseRosterFileNamesNoPeerAnyMoreWritesNothingUntilItIsHandedTheRoster | `CustodyTest.aWipedNodeWhoseRosterFileNamesNoPeerAnyMoreWritesOn` | Stronger: the roster is beside its key |
| aWipedAuthorWaitsForTheIslandThatHoldsItsLastPage | `LostDiskTest.aWipedAuthorKeepsThePageOfItsIslandAfterAnyNumberOfRestarts` | Not copied: this is the nearest |
| **DecisionsFromAheadTest** | `DecisionsFromAheadTest`: 8 of 15 under the same names | |
| norIfTooFewLogsWereSetBack | `DecisionsFromAheadTest.norIfOnlyThoseFourHaveTheirDisksOfThatTime` |  |
| norIfOnlyFiveSeatsKnowThatTheTimeWentBack | `DecisionsFromAheadTest.norIfOnlyFiveSeatsAdmitThatTheTimeWasAhead` |  |
| norIfKeysThatAreRetiredHadGoneBackBefore, fiveSeatsCannotVoidTheVerdictsOfTheRest, pagesOfAnEarlierVersionStillCount | Cannot arise. There are no set-backs |  |
| norIfTheSameKeysHadSaidSoBefore | `DecisionsFromAheadTest.norIfAllThatHasHappenedOnceBefore` |  |
| aBlockFromAfterTheSetBacksOutlivesARestartOfAll | `DecisionsFromAheadTest.aLaterBlockOutlivesARestartOfAll` |  |
| **DiscreditedSeatsTest** | `DiscreditedSeatsTest`: 17 of 21 under the same names | |
| fourSeatsWithNoCredibilityAtAllCannotBlockByNotices | `DiscreditedSeatsTest.fourSeatsWithNoCredibilityAtAllCannotBlockByClaims` |  |
| fourSeatsWithEightPercentOfAllCredibilityCannotLiftByNotices | `DiscreditedSeatsTest.fourSeatsWithEightPercentOfAllCredibilityCannotLiftByClaims` |  |
| fourSeatsWithEightPercentOfAllCredibilityCannotBlockByTheLane | `DiscreditedSeatsTest.fourSeatsWithEightPercentOfAllCredibilityCannotBlockByClaims` |  |
| itIsFreshOnlyWithTheHonestSeatsWeights | `DiscreditedSeatsTest.itIsFreshOnlyWithTheHonestSeatsWeights` | Stronger |
| **DiskReplacementTest** | `DiskReplacementTest`: 8 of 10 under the same names | |
| aWipedNodeWarnsWhileACutHidesTheLastPagesOfItsLog | Cannot arise. Its last pages are in its tail |  |
| aLostStretchIsShownForGoodAndWhatFollowsItIsStillRepaired | `DiskReplacementTest.aLostStretchIsShownForGoodAndWhatFollowsItIsStillRepaired` | **Fails: below-a-gap** |
| **DocumentedLimitsTest** | `DocumentedLimitsTest`: 2 of 6 under the same names | |
| aBlockOutlastsAPowerLossThatTakesOneOfItsVotes | `DocumentedLimitsTest.anUncertifiedBlockOutlastsAPowerLossIfItsVotesAreOnADisk` | A limit |
| aMajorityThatComesBackFromACrashOfAllWritesAgain | `DocumentedLimitsTest.aMajorityThatComesBackFromACrashOfAllWritesAgain` | Without a reboot. With one it is a limit |
| anAttackThatThreeSitesSeeIsBlockedEverywhere | `DocumentedLimitsTest.anAttackThatThreeSitesSeeIsWatchedEverywhereAndBlockedWhereItIsSeen` | A limit |
| aLiftComesWithinTenSecondsOfABareMajoritysStall | `DocumentedLimitsTest.aLiftWaitsAtABareMajorityAndComesWithinTenSecondsOfTheRest` | Row 32, 33 |
| **ExpiredVerdictsTest** | `ExpiredVerdictsTest`: 11 of 12 under the same names | |
| norInARecountAfterAnOutageOfAll | `ExpiredVerdictsTest.norAfterAnOutageOfAll` |  |
| **FailingSeedsTest** |  | |
| aClearThatIsOlderThanALifeMakesNobodyStale | `LiftsTest.aClearThatWasOutOfReachForAWholeLifeNeverCounts` | Not copied: this is the nearest |
| **FewWrongClocksTest** | `FewWrongClocksTest`: 22 of 24 under the same names | |
| aBlockThatEndedWhileMostWereFrozenIsHeldByAllOrByNone | `FewWrongClocksTest.aBlockThatEndedWhileMostWereFrozenIsHeldByAllOrByNone` | Most of the hold passes while all are down, to save time |
| norIfTheRightClocksStayDownForAMinute | `FewWrongClocksTest.butTheyDoIfTheRightClocksStayDownForAMinute` | A limit |
| **FirstLogTest** |  | |
| aGuestsThoughItsThiefWritesForItsSeat, thoughTheSeatsWereAskedInVainAMomentAgo, andThoughManyKeysAreNewerThanItsSeat, notTheThiefsIfManyAreNewerThanTheGuestsLastPage, norTheThiefsOnceAllAre, norIfAllWereNewBeforeItHadASeat, norIfTheyWereReplacedWhileManyWereSilent, andTheGuestsOnceAllAnswerAgain, seatsNeedNoRestartToBecomeSure, itIsNotTheThiefsIfUnder70PercentEverSawTheGuest, butItIsInDoubt, aSeatsThoughItsThiefHasItInvitedAndWritesAsAGuest, aGuestsFirstThoughAWipedSeatHearsOfItsSecondNumberFirst, orThoughANewSeatDoes, aLiarsInvitationsStartNoPollsThatNeverEnd | Cannot arise. Each number of a key is a log of its own, and an id that could mean two is refused |  |
| **FooledFleetTest** | `FooledFleetTest`: 3 of 3 under the same names | |
| **ForgedPagesTest** | `ForgedPagesTest`: 21 of 27 under the same names | |
| aWipedKeeperTakesNoOtherBranchWithoutAWarning | `ForgedPagesTest.aWipedKeeperTakesNoOtherBranch` | Stronger: it has the true page |
| liarsCannotStopTheReadsOfAnHonestLogBySayingThatTheyHaveArchivedIt, norByNamingAPageThatIsFarOff | Cannot arise. One holder's proof is enough, whatever the others say |  |
| norIfTheThiefSetsTheLogBack, aWipedWitnessDoesNotTakeNewsThatHasLeaptAGapForACheck | Cannot arise. There are no set-backs |  |
| aWitnessShowsWhatItHasWitnessedWithNobodyInReach | `ForgedPagesTest.aWitnessShowsWhatItHasWitnessedWithNobodyInReach` | Looser: after 20 s, where 10 s did. A head takes 4 s to be final, and is saved every 10 s |
| **ForkAfterLostDiskTest** | `ForkAfterLostDiskTest`: 1 of 6 under the same names | |
| severalLiarsAmongTheWitnesses | `ForkAfterLostDiskTest.severalLiarsAmongTheWitnesses` | The tail is beside the key, so the author may go on at once |
| liarsOnAnIslandOfStandIns | `ForkAfterLostDiskTest.liarsOnAnIslandOfStandIns` | The tail is beside the key, so the author may go on at once |
| aRetirementThatGivesTheLogOtherWitnesses | `ForkAfterLostDiskTest.aRetirementThatGivesTheLogOtherWitnesses` | The tail is beside the key, so the author may go on at once |
| twoDisksOfFiveAreLostTogether | `ForkAfterLostDiskTest.twoDisksOfFiveAreLostTogether` | The tail is beside the key, so the author may go on at once |
| anOldRosterFile | Cannot arise. No roster takes effect that the founders have not heard of |  |
| **FreshAfterOldSeatsTest** | `FreshAfterOldSeatsTest`: 3 of 5 under the same names | |
| aRebuiltNodeDoesNotTurnFreshWithTheBlockOfItsOldRoster | `FreshAfterOldSeatsTest.aRebuiltNodeDoesNotTurnFreshWithTheBlockOfItsOldRoster` | Stronger |
| norIsItFreshWithTheLiftOfItsOldRoster | `FreshAfterOldSeatsTest.norIsItFreshWithTheLiftOfItsOldRoster` | Stronger: it never lifts |
| **FreshButWrongTest** | `FreshButWrongTest`: 12 of 15 under the same names | |
| afterACutThatMovesFreshNodesHaveTheLiftsThatTheyMissed | `FreshButWrongTest.afterACutThatMovesFreshNodesHaveTheLiftsThatTheyMissed` | Row 32, 33 |
| norIsTheLargerSideFreshWithoutTheBlocksOfTheSmaller | `FreshButWrongTest.theLargerSideIsFreshWithoutTheBlocksOfTheSmallerUntilTheCutHeals` | A limit |
| norAfterABridgedCutOfEightSeconds | `FreshButWrongTest.suchALiftComesWithinTenSecondsOfABridgedCutOfEight` | Row 5, 36 |
| **HalfHeardRenewalTest** | `HalfHeardRenewalTest`: 1 of 1 under the same names | |
| **HeldBackPromisesTest** | `SlowMeshTest`: 17 of 23 under the same names | |
| norOnAnswersThatTheAccusersHaveForgottenInARestart | `SlowMeshTest.norAfterAnEarlierLiftAndARestartOfTheAccusers` |  |
| aNodeThatOwesALiftForTenSecondsIsNotFresh | `SlowMeshTest.aNodeThatOwesALiftForTenSecondsIsNotFresh` | Row 32, 33: 11 clears, where 6 did |
| aLiftComesWithinTenSecondsInASlowMeshWithSeatsAway | `SlowMeshTest.aLiftComesWithinTenSecondsInASlowMeshWithSeatsAway` | Row 32, 33: 11 clears, where 6 did |
| aNodeThatStartsWhileALiftWaitsIsNotFreshOnItsPeersWord | `SlowMeshTest.aNodeThatStartsWhileALiftWaitsIsNotFreshOnItsPeersWord` | Row 32, 33: 11 clears, where 6 did |
| theDraftOfALastPageThatIsLostServesAsWell | `SlowMeshTest.theTailServesForALastPageThatIsLost` |  |
| aLostPageWithNoEntriesKeepsNoNodeStale | Cannot arise. A heartbeat is no page |  |
| **HeldBackVerdictsTest** | `SlowAttacksTest`: 1 of 4 under the same names | |
| aVerdictThatIsToldAfterTheConfirmationsThatContradictItIsScored | `SlowAttacksTest.aLoneVerdictThatConfirmationsContradictIsScored` |  |
| accusationsThatWereNotToldWhileThePrefixWasBlockedRenewItsHold | `SlowAttacksTest.accusationsOfABlockedPrefixRenewItsHold` |  |
| clearsThatAreToppedUpInAnInstantDoNotLiftABlockWithNewerAccusationsUntold | `SlowAttacksTest.clearsThatAreToppedUpInAnInstantDoNotLiftABlockWithNewerAccusations` |  |
| **HiddenAccusationsTest** | `HiddenAccusationsTest`: 10 of 21 under the same names | |
| norOnceARecountHasTakenOverFromTheTally | `HiddenAccusationsTest.norOnceTheVerdictsHaveExpired` |  |
| norInAMeshThatHoldsVerdictsBack | `HiddenAccusationsTest.aTopUpAcrossABridgedCutLiftsNothingThenOrLater` | Not copied: this is the nearest |
| slowClearsLiftInTimeWithFiveSeatsDead | `HiddenAccusationsTest.withFiveSeatsDeadFourClearsWaitAndSevenLift` | Row 32, 33 |
| alsoIfAnotherHasStartedAgainMeanwhile | `HiddenAccusationsTest.withThreeDeadFourLiftThoughAnotherHasStartedAgain` | Row 32, 33 |
| orIfAForkerSaysThatItHasLostItsDisk | `HiddenAccusationsTest.orThoughAForkerHasLostItsDisk` | Row 32, 33 |
| clearsThatTakeThreeSecondsLiftInTimeWithSixDead | `HiddenAccusationsTest.clearsThatTakeThreeSecondsWaitWithSixDead` | Row 32, 33 |
| soDoSomeWithSixDead | `HiddenAccusationsTest.sevenLiftWithSixDeadHoweverSlowlyTheyCome` | Row 32, 33 |
| nodesAgreeOnClearsThatAreJustQuickEnough | `HiddenAccusationsTest.nodesAgreeOnClearsThatAreSecondsApart` |  |
| slowClearsWithSixDeadWaitAtStaleNodesUntilOneIsBack | `HiddenAccusationsTest.slowClearsWithSixDeadWaitUntilThreeAreBack` | Row 32, 33 |
| theyStayStaleOnceTheClearsHaveLeftTheTally | `HiddenAccusationsTest.theyKeepNobodyStaleAndNeverCountIfTheyWaitForAWholeLife` | Row 32, 33 |
| slowClearsLiftInTimeWithSixDead | `HiddenAccusationsTest.slowClearsWithSixDeadMakeNobodyStale` | Row 32, 33 |
| **InheritedBlocksTest** | `InheritedBlocksTest`: 8 of 11 under the same names | |
| norIfNoPeerAnswersItsRecount | `InheritedBlocksTest.norIfNoPeerRefillsItsEvidence` |  |
| aBlockThatOnlyAnEarlierForkerWouldMakeAQuorumIsStillWithdrawn | `InheritedBlocksTest.aBlockFromACutThatKeptTheRosterWaitingReachesAll` | Row 49, 50 |
| aBlockThatWasNoQuorumOfTheSeatsThatCountedIsStillWithdrawn | `InheritedBlocksTest.aBlockFromAfterTheDateStaysSinceTheRosterWasNotInForce` | Row 49, 50 |
| **InheritedLiftsTest** | `InheritedLiftsTest`: 1 of 2 under the same names | |
| oneThatWasNotIsStillWithdrawn | `InheritedLiftsTest.soDoesOneThatIsNoneOfTheLargerRoster` | Row 49, 50 |
| **IslandRenewalTest** | `IslandRenewalTest`: 0 of 2 under the same names | |
| liarsTopUpNoClearsThatAnIslandHasOutdone | `IslandRenewalTest.liarsTopUpNoClearsThatAnIslandHasOutdone` | A minority no longer acknowledges that page |
| trueClearsLiftInTimeAfterTheSameCut | `IslandRenewalTest.trueClearsWaitAfterTheSameCutUntilTheyNeedNoLiar` | Row 32, 33 |
| **IslandVerdictTest** | `IslandVerdictTest`: 1 of 2 under the same names | |
| noNodeIsFreshWithoutTheBlock | `IslandVerdictTest.itIsNotAcknowledgedAndTheRestAreFreshWithoutTheBlock` | A minority no longer acknowledges |
| **JunkSnapshotTest** |  | |
| aLargeSnapshotFromALiarDoesNotPutOffTheNextComparison | Cannot arise. Nodes compare no credibility |  |
| **KeepingUpTest** | `KeepingUpTest`: 2 of 2 under the same names | |
| **KeptCopiesTest** | `KeptCopiesTest`: 7 of 9 under the same names | |
| aRetiredKeeperHasAnHeirThoughTheAuthorsListWasNotSynced, anAcknowledgementWaitsUntilTheAuthorsListOfItsKeepersIsSynced | Cannot arise. An author keeps no list of its keepers: seats volunteer |  |
| **LastSealTest** | `LostTailTest`: 24 of 31 under the same names | |
| aKeyThatIsRestoredAloneWritesNothingInAnyLife | `LostTailTest.aKeyThatIsRestoredAloneWritesNothingInAnyLife` | The operator's word is taken, and repeats no number |
| norIfThatHolderIsPutBackWholeToo | `LostTailTest.butItRepeatsANumberIfThatHolderIsPutBackWholeToo` | A limit |
| norDoNotesFromABackupOfTheFolder | `LostTailTest.norDoNotesFromABackupOfTheFolder` | Failed until K1-backup was fixed |
| norIfThatBackupIsAsOldAsTheSnapshot | `LostTailTest.butANumberIsRepeatedIfThatBackupIsAsOldAsTheSnapshot` | A limit |
| butTheSameAnswersCanHideAnEntry | `LostTailTest.andThatWipedSeatHidesNoEntry` |  |
| aFalseWordOfAnOperatorForksNothingWhileTheRecordIsThere | `LostTailTest.aFalseWordOfAnOperatorForksNothingWhileTheRecordIsThere` | The operator's word is taken, and repeats no number |
| aNodeOfAVersionThatKeptNoRecordMakesItsOwnButOnlyOnce | **Not ported.** An upgrade of a key that has no `last-seal` |  |
| **LateGrowthTest** | `LateGrowthTest`: 4 of 4 under the same names | |
| **LateRosterInALiftTest** | `LateRosterInALiftTest`: 2 of 2 under the same names | |
| **LateRosterTest** | `LateRosterTest`: 5 of 5 under the same names | |
| **LiftAfterAShortCutTest** | `LiftAfterAShortCutTest`: 1 of 1 under the same names | |
| **LiftAfterAnOutageTest** | `LiftAfterAnOutageTest`: 1 of 1 under the same names | |
| **LocalBlocksAfterRestartTest** | `LocalBlocksAfterRestartTest`: 2 of 5 under the same names | |
| aRestartKeepsALocalBlock | `LocalBlocksAfterRestartTest.aRestartKeepsALocalBlock` | Not copied: this is the nearest |
| soItDoesInTheScaledProfile | `LocalBlocksAfterRestartTest.aRestartKeepsALocalBlock` |  |
| aLocalBlockThatIsToldLateEndsOnTime | `LocalBlocksAfterRestartTest.aLocalBlockEndsOnTimeThoughOthersAccuseLater` |  |
| **LocalDecisionTest** | `LocalDecisionTest`: 6 of 6 under the same names | |
| **LongCutTest** | `LongCutTest`: 1 of 1 under the same names | |
| **LostDiskAndSilenceTest** | `LostDiskAndSilenceTest`: 5 of 6 under the same names | |
| andFiveIfTheWipedOneHasLostItsNotesToo | `LostDiskAndSilenceTest.withoutARebootTheOthersDoIfThatOneHasLostBothFolders` | With a reboot it is a limit. The key without its tail does not write |
| **LostDiskTest** | `LostDiskTest`: 1 of 10 under the same names | |
| aWipedAuthorWaitsForItsIslandAfterAnyNumberOfRestarts | `LostDiskTest.aWipedAuthorKeepsThePageOfItsIslandAfterAnyNumberOfRestarts` | The tail is beside the key, so the author may go on at once |
| soDoesAnAuthorWhoseDiskIsACopyFromTheMomentOfTheCut | `LostDiskTest.soDoesAnAuthorWhoseDiskIsACopyFromTheMomentOfTheCut` | The tail is beside the key, so the author may go on at once |
| soDoesAWipedAuthorOfWhoseLogNobodyInReachHasHeard | `LostDiskTest.soDoesAWipedAuthorOfWhoseLogNobodyInReachHasHeard` | The tail is beside the key, so the author may go on at once |
| aPageWhoseStandInsAreCutAwayAsItIsSealedIsSealedAgain | Cannot arise. There are no seals |  |
| anAuthorWaitsForThoseWhoWereAMajorityBeforeTheMeshGrew | `LostDiskTest.andOneWhoseIslandWasAMajorityBeforeTheMeshGrew` | The tail is beside the key, so the author may go on at once |
| anAuthorWaitsForThoseWhoWereItsWitnessesBeforeTheCellsMoved | `LostDiskTest.andOneWhoseWitnessesHaveChangedSince` | The tail is beside the key, so the author may go on at once |
| anAuthorWaitsForTheOneHolderThatIsLeftAfterTheMeshShrank | `LostDiskTest.andOneWithOneHolderLeftAfterTheMeshShrank` | The tail is beside the key, so the author may go on at once |
| liarsAmongABareMajorityOfWitnessesCannotHideThePage | `ForkAfterLostDiskTest.severalLiarsAmongTheWitnesses` | Not copied: this is the nearest |
| upTo32SeatsAllTheLiarsThatThereCanBeCannotForkALog | `LostDiskTest.allTheLiarsThatThereCanBeCannotForkALog` |  |
| **LostLastPageTest** | `LostLastPageTest`: 0 of 2 under the same names | |
| aWipedNodeIsNotFreshWithoutTheLocalBlocksOfItsLastPage | `LostLastPageTest.aWipedNodeIsNotFreshWithoutTheLocalBlocksOfItsLastPage` | A minority no longer acknowledges that page |
| norIsOneThatHasOnlyTheDraftOfThatPage | `LostLastPageTest.norIsOneThatHasOnlyTheDraftOfThatPage` | A minority no longer acknowledges that page |
| **LyingWitnessesTest** | `LyingWitnessesTest`: 2 of 6 under the same names | |
| witnessesThatSpeakForAPageThatAccusesLiftNothing | `LyingWitnessesTest.witnessesThatHideAPageThatAccusesLiftNothing` |  |
| norIfTheOneThatHoldsItIsSlowToTell | `LyingWitnessesTest.norIfTheOneThatHoldsItCannotWrite` |  |
| aWitnessThatSaysItLacksPagesHoldsUpNoLiftIfTheyCanBeRead | `LyingWitnessesTest.aWitnessThatSaysItLacksPagesHoldsUpNoLiftIfTheyCanBeRead` | Row 32, 33: the author still sends heartbeats, or its log would be out of reach |
| ifThePageAccusesNothingNodesAreStaleUntilTheyHaveReadIt | `LyingWitnessesTest.ifThePageAccusesNothingTheLiftWaitsUntilTheyHaveReadIt` | Row 32, 33: the author still sends heartbeats, or its log would be out of reach |
| **ManyReadsTest** | `ManyReadsTest`: 0 of 1 under the same names | |
| howeverManyReadsComeANodeAsksOnlySoManyQuestionsAndAnswersEach | `ManyReadsTest.howeverManyReadsComeANodeAsksOnlySoManyQuestionsAndAnswersEach` | 64 seats, and the bound in proportion |
| **MeshTimeTest** | `MeshTimeTest`: 2 of 2 under the same names | |
| **MissedPagesTest** | `MissedPagesTest`: 3 of 5 under the same names | |
| theyNeitherReplaceTheEntryNorGiveAnother | `MissedPagesTest.theyNeitherReplaceTheEntryNorGiveAnother` | A wiped holder has the page or warns. One assertion is now `MissedPagesTest.thoseWhoKnewThatTheyWereCutOffCastNoDoubt`, which **fails: P4-long-cut** |
| andTheEntryCanBeRead | `MissedPagesTest.butTheEntryCannotBeRead` | A limit |
| **OldPagesTest** | `OldPagesTest`: 8 of 12 under the same names | |
| butTheirWordProvesNothingAndIsPassedOnToADiskThatIsReplaced | Cannot arise. No disk records another's word on archives |  |
| pagesFarApartMakeNoMoreFilesThanPagesInARowCould | `HoldersTest.pagesFarApartBeginFewVolumes` | Not copied: this is the nearest |
| entriesThatNobodyStoresHideNoneBeforeThem | `OldPagesTest.entriesThatNobodyStoresHideNoneBeforeThem` | The log may now end before the gap |
| forItsNewsMayBeTheThiefs | `StolenKeyTest.aWitnessThatSawTheForgeryFirstNeverGivesItAndEndsWithTheFinalLine` | Not copied: this is the nearest |
| **OneMisledNodeTest** | `OneMisledNodeTest`: 6 of 18 under the same names | |
| aBlockThatANodeTookByAnOldRosterDoesNotSpreadToTheMesh | `OneMisledNodeTest.aBlockThatANodeTookByAnOldRosterDoesNotSpreadToTheMesh` | Row 49, 50: the capture is timed from the change, and not from its publication 10 s before |
| norOneThatItTookJustAsTheSeatsJoined | `OneMisledNodeTest.norOneThatItTookJustAsTheSeatsJoined` | Row 49, 50: the capture is timed from the change, and not from its publication 10 s before |
| theNodeThatIsCutOffIsNotSteeredItself | `OneMisledNodeTest.aNodeThatIsCutOffInAMinorityListsNoBlockOfTheLiars` | **Fails: L16-minority** |
| norIsOneThatIsCutOffWithMostOfItsOldRoster | `OneMisledNodeTest.soIsOneThatIsFreshByItsOldRoster` | A limit |
| aLiftThatIsWithdrawnUncoversNoBlockFromTheOldRoster | Cannot arise. No lift is withdrawn |  |
| norDoesABlockThatFourNodesTookByAnOldRosterSpread | `OneMisledNodeTest.norDoesABlockThatFourNodesTookByAnOldRosterSpread` | With five or six misled, the roster waits (row 49, 50) |
| norOneThatMoreTookOrThatTheLiarsDatedBack | `OneMisledNodeTest.norDoesABlockThatFourNodesTookByAnOldRosterSpread` | Not copied: this is the nearest |
| norOneThatIsDatedInThePresent | `OneMisledNodeTest.norOneThatIsDatedInThePresent` | The liars now cast real votes, which move the end by 6 ms |
| norItsClear | `OneMisledNodeTest.norItsClear` | All now hear the vote, so they agree by counting it |
| whatSuchAVoteDecidesIsWithdrawnWithinTenSeconds | `OneMisledNodeTest.whatSuchAVoteDecidesHoldsEverywhereWithinTenSeconds` | All now hear the vote, so they agree by counting it |
| alsoInAnOutage | `OneMisledNodeTest.alsoInAnOutage` | All now hear the vote, so they agree by counting it |
| alsoWhereHeadsAreSeldomPolled | `OneMisledNodeTest.alsoAmongEightySeats` | All now hear the vote, so they agree by counting it |
| **OverloadedMeshTest** | `OverloadedMeshTest`: 1 of 7 under the same names | |
| aMeshThatHasGivenUpItsTallyBlocksAgainWhileItIsStillLate | `OverloadedMeshTest.aMeshThatHasStalledBlocksAgainWhileItIsStillLate` |  |
| aNodeThatStartsShortOfCpuShowsItsPeersBlocksBeforeItHasReadItsVault | `OverloadedMeshTest.aNodeThatStartsShortOfCpuShowsItsPeersBlocks` | It may be fresh on the certificates |
| aNodeThatStartsAndNeverGetsPromptEnoughToSayFreshShowsItsPeersBlocks | `OverloadedMeshTest.aNodeThatStartsAndGetsNoRefillShowsItsPeersBlocks` | It may be fresh on the certificates. Nothing asserts that the refill was withheld |
| aNodeWhoseTurnsAreSevenSecondsApartStillGetsItsBlocksFromTheLane | `OverloadedMeshTest.aNodeWhoseTurnsAreSevenSecondsApartStillGetsItsBlocks` |  |
| aMeshThatIsOverEightSecondsBehindStillLifts | `OverloadedMeshTest.aMeshThatIsOverEightSecondsBehindSaysStaleAndLiftsOnceItIsFresh` | Looser: only a fresh node lifts |
| butNotWhileItHasYetToHearSeatsThatCanOutdoTheClears | `OverloadedMeshTest.butNotWhileItHasYetToHearSeatsThatCanOutdoTheClears` | Its evidence is not whole, so the links are made quick in the end |
| **OwedLiftsTest** | `OwedLiftsTest`: 4 of 10 under the same names | |
| thoseWhoReturnLiftThoughMostOfTheOthersHaveLeft | `OwedLiftsTest.thoseWhoReturnLiftThoughMostOfTheOthersHaveLeft` | Row 32, 33: its case of three clears is now `threeClearsWaitForMore` |
| aBlockThatBeganAndWasLiftedMeanwhileKeepsNobodyStale | `OwedLiftsTest.aBlockThatBeganAndWasClearedMeanwhileKeepsNobodyStale` | Row 32, 33 |
| clearsThatNeedTheLiarsLiftNothingHoweverLongTheyLed | `OwedLiftsTest.clearsThatNeedTheLiarsLiftNothingHoweverLongTheyLed` | Row 32, 33: they block, and are now fresh |
| norDoHonestClearsThatWereOutdoneBeforeTheirLiftWasOwed | `OwedLiftsTest.norDoHonestClearsThatWereOutdoneBeforeTheirLiftWasOwed` | Row 32, 33: they block, and are now fresh |
| norDoesAnOwedLiftCarryATopUpAgainstALaterBlock | `OwedLiftsTest.norDoesAnOwedLiftCarryATopUpAgainstALaterBlock` | Row 32, 33: they block, and are now fresh |
| aBlockThatIsAdoptedAfterTheRecountIsNotFreshWhileItsLiftIsWithheld | `OwedLiftsTest.clearsThatLiarsWithholdForALifeKeepNobodyStaleAndMustBeRepeated` | Rows 5 and 32 |
| **PendingRenewalsTest** | `PendingRenewalsTest`: 12 of 14 under the same names | |
| alsoIfTheRosterComesBeforeTheReplay | `PendingRenewalsTest.alsoIfEachGetsTheRosterAsItStarts` |  |
| andSoDoesOneThatItsAccusersHeldBack | `PendingRenewalsTest.andSoDoesOneOfWhoseSixAccusersTwoAreRetired` |  |
| **RecountTest** | `UncertifiedBeforeAnOutageTest`: 6 of 9 under the same names | |
| clearsLiftThoughTheirReportersAreDeadAndTheLiarsHoldBackTheirPages | `UncertifiedBeforeAnOutageTest.clearsWhoseReportersAreDeadWaitForMoreAndKeepNobodyStale` | Row 32, 33 |
| aNewMeshHasNothingToRecount | Cannot arise. There is no recount |  |
| aNodeRecountsNoTimeThatItsPeersHaveCounted | `LiarsTest.aVoteDatedBackAmongExpiredVerdictsBlocksNeitherByAClaimNorAfterARestartOfAll` | Not copied: this is the nearest |
| **RescoringTest** | `RescoringTest`: 3 of 3 under the same names | |
| **RestartKeepsBlocksTest** | `RestartKeepsBlocksTest`: 2 of 2 under the same names | |
| **RetryInADoubtTest** | `RetryInADoubtTest`: 1 of 1 under the same names | |
| **RewrittenHistoryTest** | `RewrittenHistoryTest`: 7 of 9 under the same names | |
| liarsWhoAreMostOfTheHoldersCannotHandAWipedWitnessAnotherBranch | `RewrittenHistoryTest.liarsWhoAreMostOfTheHoldersCannotHandAWipedWitnessAnotherBranch` | Stronger: it has the true page |
| aReadDoesNotTakeTheWordOfWitnessesWhoMayAllBeLiars | `RewrittenHistoryTest.aReadDoesNotTakeTheWordOfWitnessesWhoMayAllBeLiars` | Stronger: it has the true page |
| **RosterInForceTest** | `RosterInForceTest`: 10 of 13 under the same names | |
| whatOnlySomeNodesDecideAsTheMeshGrowsSpreadsOrIsWithdrawn | `RosterInForceTest.whatOnlySomeNodesDecideAsTheMeshGrowsSpreadsOrIsWithdrawn` | Row 49, 50: the posts last 3 s, since the change comes after its date |
| aNodeThatWasCutOffWhileTheMeshGrewLendsLiarsNeitherItsNoticeNorItsBlock | `RosterInForceTest.aNodeThatWasCutOffWhileTheMeshGrewIsNotFreshWithTheLiarsBlockAndSpreadsNone` | Looser (L16-minority): the node that was cut off shows the block while it is stale |
| seatsThatStartLateTakeOldBlocksOnlyFromMoreFoundersThanCanBeLiars | `RosterInForceTest.seatsThatStartLateTakeOldBlocksHoweverFewTheFoundersAre` | Stronger |
| **ScaledProfileTest** |  | |
| aSampleLeavesSeatsOutAndOutvotesTheLiarsHoweverFarTheMeshMayGrow, onlyAScaledMeshHasLargeCellsAndLeavesVerdictsUntold, aScaledMeshRecoversInTime | Cannot arise. No code path follows the size of the mesh |  |
| **SeatsThatCannotWriteTest** | `SeatsThatCannotWriteTest`: 2 of 5 under the same names | |
| restartsDuringAnOutageStopNoBlock | `SeatsThatCannotWriteTest.restartsDuringAnOutageStopNoBlock` |  |
| theSurvivorsOfACrashShowTheirBlocksWhetherOrNotTheyMayWrite | `SeatsThatCannotWriteTest.theSurvivorsOfACrashShowTheirBlocksWhetherOrNotTheyMayWrite` | Looser by one tick: a node that is not fresh syncs for 10 s |
| seatsThatCannotWriteHelpToSpreadABlockThatAForkerShowedToAFew | `SeatsThatCannotWriteTest.seatsThatCannotWriteHelpToCertifyAVoteThatALiarShowedToOne` | Without the fork, which `LapsesTest.aVoteThatOneNodeSawAndThatIsThenForkedEndsNoBlock` has |
| **SetBackByAThiefTest** |  | |
| theEntryIsStillReadAfterAFork, andItIsSettledIfThereIsNone | Cannot arise. There are no set-backs |  |
| **SetBackTest** | `LogsFromAheadTest`: 0 of 5 under the same names | |
| noEntryIsLostAndOnlyThoseThatWereAheadDoNotCount | `LogsFromAheadTest.noEntryIsLostAndTheTimeStaysAhead` | Row 45 |
| aRecountAfterAnOutageReadsOnBeyondThePagesThatArePassedOver | `LogsFromAheadTest.aQuorumFromALaterOutageStillBlocks` |  |
| aPageThatWasPassedOverCountsNowhereWhenItsTimeHasComeNotEvenAtAWipedNode, aLiarThatTakesBackAPageWhichSomeHaveCountedLeavesNoNodeStaleOrApart, aSecondSetBackIsAFork | Cannot arise. There are no set-backs |  |
| **ShortOfCpuTest** | `ShortOfCpuTest`: 2 of 4 under the same names | |
| withAThirdOfTheCpuThatItNeedsItStillBlocksInTime | `ShortOfCpuTest.withAThirdOfTheCpuThatItNeedsItStillBlocksInTime` | **Still fails: B1** |
| aMeshThatStartsShortOfCpuIsFreshAndWritesWithinTwentySeconds | `ShortOfCpuTest.aMeshThatStartsShortOfCpuIsFreshAndWritesWithinTwentySeconds` | **Still fails: L8** |
| **ShortReadTest** | `ShortReadTest`: 4 of 4 under the same names | |
| **ShorterBranchTest** |  | |
| aWipedWitnessDoesNotVouchForIt | `RewrittenHistoryTest.aForgedPageThatReachesABlankDiskFirstKeepsNoTruePageOut` | Not copied: this is the nearest |
| newSeatsDoNotOutvoteTheHoldersWithIt, andTheEntryCanBeRead | `NewMembersTest.newSeatsThatAThiefReachesFirstLearnThePastBeforeTheyCount` | Not copied: this is the nearest |
| norDoFoundersOutvoteNewSeats | Cannot arise. New seats count only once they are ready, and no read goes by a vote |  |
| **SilentReportersTest** | `SilentReportersTest`: 12 of 41 under the same names | |
| aQuorumThatDiesBeforeItHasToldAnythingBlocks | `SilentReportersTest.aQuorumThatDiesAsItIsStoredBlocks` |  |
| alsoIfTheirLastSecondsAreMoreThanAHolderMayPassOnEarly | `SilentReportersTest.alsoIfItDiesInABurstOfPages` |  |
| alsoIfLiarsHaveUsedUpTheEarlyTurns | `SilentReportersTest.alsoIfLiarsHaveFloodedItsHolders` |  |
| norWhileTheLastSecondsOfTheDeadMayStillBeOnTheirWay | `SilentReportersTest.norWhileTheirHoldersCannotWrite` |  |
| settledVerdictsWaitForMinutesUntilTheirPrefixWarms | `SilentReportersTest.verdictsOfTheDeadStillCountMinutesLater` |  |
| aReporterThatStillSpeaksIsLeftToTellForItself, aReporterThatSaysItIsBehindIsSpokenFor, ofAReporterThatIsBehindOnlyWithTheNewsOnlyWhatIsWantedIsPassedOn, aVerdictThatComesBothWaysCountsOnce, whatAForkerShowsToOneNodeReachesAll, whilePagesAreWrittenNoExcerptCountsWithoutOne, anExcerptThatComesJustBeforeANodeSeesThatNobodyWritesIsNotLost | Cannot arise. There are no excerpts: every node hears whole pages |  |
| aHolderThatRestartsStillSpeaksAndOneThatWasWipedCountsTheSame | `SilentReportersTest.theirOneHolderMayRestartAndAWipedNodeCountsTheSame` |  |
| aHoldLastsAsLongAsTheUntoldVerdictsEarn | `SilentReportersTest.aHoldLastsAsLongAsTheVerdictsOfTheDeadEarn` |  |
| whatALiftWaitsForIsPassedOnThoughTheBucketOfItsLogIsEmpty | `SilentReportersTest.norIfOneOfThemAccusedAfterAFlood` |  |
| aLiftWaitsForPagesThatTheWitnessesLackAndComesIfTheyHoldNoAccusation | `SilentReportersTest.aLiftWaitsForPagesThatTheWitnessesLackAndComesIfTheyHoldNoAccusation` | Row 32, 33 |
| witnessesDoNotSpeakForALogThatHasAnsweredThem, norDoThoseThatCannotWrite | Cannot arise. No seat speaks for another's log |  |
| pagesThatLiarsHideHoldUpNoLiftByThemselves | `SilentReportersTest.pagesThatLiarsHideHoldUpNoLiftByThemselves` | Row 32, 33: the other five are back |
| norWithOneSeatDead | `SilentReportersTest.withOneSeatDeadTheLiftWaitsAndNobodyIsStale` | Row 32, 33 |
| norIfTheyCouldHaveOutdoneTheClearsByAccusing | `SilentReportersTest.norIsAnybodyIfTheyCouldHaveOutdoneTheClearsByAccusing` | Row 32, 33 |
| norDoTheyIfTheAccusersDieJustAsTheClearsCome | `SilentReportersTest.toppedUpClearsLiftNothingIfTheAccusersDieJustAsTheyCome` |  |
| holdersWhoseEveryTickIsLateStillSpeakForTheDead | `SilentReportersTest.nodesWhoseEveryTickIsLateStillCountTheDead` |  |
| aFloodOfUntoldAccusationsIsCappedAndHoldsUpNoOtherLog | `SilentReportersTest.aFloodAtOneHolderHoldsUpNoOtherLog` |  |
| norForThePrefixesThatColludersHaveMadeWarm | `SilentReportersTest.norForTheDecoysThatColludersAccuseWithIt` |  |
| liarsWhoseLogsAlwaysOweSomethingDoNotKeepAStalledMeshFromTurningFresh | `SilentReportersTest.liarsWhoKeepWritingDoNotKeepAStalledMeshFromTurningFresh` |  |
| aCarrierCannotPutWordsIntoAnotherSeatsMouth | `RelayTest.aForgeryIsNotHeardAndCostsItsSender` | Not copied: this is the nearest |
| whileNobodyWritesWhatALiarShowsToOneNodeReachesAllOnceUnlessItIsForged | `SilentReportersTest.whileNobodyWritesWhatALiarShowsToOneNodeReachesAll` |  |
| whatWasPassedOnWhileNobodyWroteIsPutIntoAPageAfterwards | `SilentReportersTest.whatSpreadWhileNobodyCouldWriteIsRefilledAfterwards` |  |
| **SlowCustodyTest** | `SlowCustodyTest`: 1 of 6 under the same names | |
| aWitnessIsNotTakenToHaveLostAPageBecauseItIsBusy, slowLogsAndSlowAnswersCauseNoMoreInventories | Cannot arise. There are no spot checks or inventories |  |
| butItIsIfItKeepsSilentInAMeshAtEase, witnessesCannotEscapeTheSpotChecksByHoldingUpDrafts | `WitnessAuditTest` | The second is not ported: liars whose receipts are needed can slow storing, and so stop the checks |
| aReadThatBusyHoldersDropIsNotPutToEverySeat | **Not ported.** How many seats a read asks when holders drop it |  |
| **StaleConfirmationTest** | `StaleConfirmationTest`: 1 of 5 under the same names | |
| aConfirmationWhoseRetryWasRefusedDoesNotAppearAfterARestart | `StaleConfirmationTest.aConfirmationThatWasSignedWhileFreshIsNeverRefusedAndAppearsOnce` | Row 10 |
| aRecoveredConfirmationIsPublishedOnlyOnceItsAuthorIsFresh | `StaleConfirmationTest.aConfirmationThatWasSignedWhileFreshIsNeverRefusedAndAppearsOnce` | Not copied: this is the nearest |
| aRetryIsNotOverTheAllowanceWhileItsFirstTryWaits | `StaleConfirmationTest.aRetryIsNotRefusedWhileItsFirstTryWaits` |  |
| aVerdictThatSharedADraftWithAConfirmationIsLoggedOnceAsTheNodeTurnsStale | `StaleConfirmationTest.aVerdictBesideAConfirmationIsLoggedOnceAsTheNodeTurnsStale` | Row 10 |
| **StaleIsPartialTest** | `StaleIsPartialTest`: 1 of 1 under the same names | |
| **StalledCatchUpTest** | `StalledCatchUpTest`: 6 of 7 under the same names | |
| norForOneThatTheLiarsSecondOnlyAfterTheCut | `StalledCatchUpTest.norForOneThatIsNamedOnlyAfterTheCut` |  |
| **StartWhileCutOffTest** | `StartWhileCutOffTest`: 5 of 5 under the same names | |
| **StarvedNodeTest** | `StarvedNodeTest`: 2 of 3 under the same names | |
| itKnowsThatItsTicksAreLate | Cannot arise. There is no mode for a starved node |  |
| **SteeredRecountTest** | `HiddenPagesAfterAnOutageTest`: 7 of 20 under the same names | |
| aRecountThatNeverGetsItsPagesEndsWithTheHold | `HiddenPagesAfterAnOutageTest.pagesThatNobodyServesKeepNobodyStale` |  |
| aBlockWhosePagesTheLiarsHidFromARecountComesWithTheirHolders | `HiddenPagesAfterAnOutageTest.aBlockWhosePagesTheLiarsHidComesWithTheirHolders` | Row 5, 36: the outage is a minute, so that the verdicts live |
| itComesThoughTheNodesThatAwaitedThemHaveRestarted | `HiddenPagesAfterAnOutageTest.itComesThoughTheNodesThatAwaitedThemHaveRestarted` | Row 5, 36: the outage is a minute, so that the verdicts live |
| trueClearsFromBeforeAShortOutageLiftOnceOneHolderIsBack | `HiddenPagesAfterAnOutageTest.trueClearsFromBeforeAShortOutageLiftOnceThreeHoldersAreBack` | Row 32, 33 |
| aTrueLiftIsWithheldAtStaleNodesUntilOneHolderIsBack | `HiddenPagesAfterAnOutageTest.aTrueLiftWaitsAtFreshNodesWhileItsHoldersStayAway` | Row 32, 33 |
| aTrueLiftComesThoughItsHoldersStayAway | `HiddenPagesAfterAnOutageTest.aTrueLiftWaitsAtFreshNodesWhileItsHoldersStayAway` | Not copied: this is the nearest |
| pagesThatOnlyLiarsHoldKeepNobodyStale | `HiddenPagesAfterAnOutageTest.pagesThatOnlyLiarsHoldKeepNobodyStale` | Row 32, 33 |
| norDoLiarsWhoStayAwayFromALargerMesh | `HiddenPagesAfterAnOutageTest.norDoLiarsWhoStayAwayFromALargerMesh` | Row 32, 33 |
| nodesThatStoppedBeforeTheyHadSavedACountDoNotTakeTheMeshForNew | `HiddenPagesAfterAnOutageTest.nodesThatStoppedJustAfterTheirFirstStartDoNotTakeTheMeshForNew` |  |
| aCountFromATimeThatTheMeshHasNotReachedClosesNoGap | Cannot arise. No node keeps a count of its own: progress is certified |  |
| aShortStopOfAllCostsNoMoreThanTwoMinutesOfPages | Cannot arise. There is no recount: every start refills the evidence |  |
| norInAMeshThatHoldsVerdictsBack | `HiddenPagesAfterAnOutageTest.aBusyMeshIsFreshSoonAfterAShortStopOfAll` | Asserts what clients see, in place of the pages that a recount read |
| norIfABlockBeganInTheMissedStretch | `HiddenPagesAfterAnOutageTest.aBusyMeshIsFreshSoonAfterAShortStopOfAll` | Not copied: this is the nearest |
| **StuckOrTwiceTest** | `StuckOrTwiceTest`: 7 of 15 under the same names | |
| aPageIsNotTakenForLostWhileASeatThatMayHaveItIsAway | `StuckOrTwiceTest.aPageIsNotTakenForLostWhileASeatThatMayHaveItIsAway` | Stronger: the retry is answered from the tail |
| norOnABlankDiskWhereOnlyARetryWaits | `StuckOrTwiceTest.norOnABlankDisk` | Stronger: the retry is answered from the tail |
| aRetryFromAfterTheLastDigestWaitsToo | `StuckOrTwiceTest.norDoesARetryOfItsLastRequest` | Stronger: the retry is answered from the tail |
| butANewKeyDoesNot | `StuckOrTwiceTest.norANewKeyJustAfterIt` |  |
| norAfterAnotherStartAndEachRetryIsStillLoggedOnce | `StuckOrTwiceTest.norAfterAnotherStartAndEachRetryIsStillLoggedOnce` | Stronger: the retry is answered from the tail |
| aGuestsKeyThatIsGivenASeatBeginsNoSecondLogInALargerMesh, norDoesAnyoneKeepAFirstPageThatItsThiefHasSealedUnasked, norDoesAnyoneFetchItFromALiar | Cannot arise. Each number of a key is a log of its own, and an id that could mean two is refused |  |
| **StuckRepairTest** | `StuckRepairTest`: 1 of 1 under the same names | |
| **ThreeSeatsTest** | `ThreeSeatsTest`: 0 of 2 under the same names | |
| anAcknowledgementAfterACutCoversThePagesThatWereSealedDuringIt | `ThreeSeatsTest.anAcknowledgementAfterACutCoversThePagesThatWereSignedDuringIt` |  |
| twoOfThreeSealNothingAndKeepTheirBlocks | `ThreeSeatsTest.twoOfThreeAcknowledgeNothingAndKeepTheirBlocks` |  |
| **TimeServiceTest** | `TimeServiceTest`: 7 of 10 under the same names | |
| aConfirmationThatIsUnderWayAsTheClockJumpsIsNotLeftInDoubt | `TimeServiceTest.aConfirmationThatIsUnderWayAsTheClockJumpsIsNeverRefusedAndIsLoggedOnce` | Row 10 |
| aMachineThatWasSuspendedCatchesUpAndStampsNothingInThePast | `TimeServiceTest.aMachineThatWasSuspendedCatchesUpAndStampsNothingInThePast` | Stronger: its first verdict is acknowledged, and counts |
| aSeatWhoseStampsTheMeshHasNotReachedSaysThatItCannotWrite | `TimeServiceTest.aSeatWhoseStampsTheMeshHasNotReachedWritesAgain` | Not copied: this is the nearest |
| **TooFewDisksTest** | `TooFewDisksTest`: 1 of 1 under the same names | |
| **TwinGuestsTest** |  | |
| honestNodesStopSwappingPapersAndBlameOnlyTheKeyThatForked | `MemberRecordsTest.aPlaceThatIsGivenToTwoKeysBrandsOnlyTheForkerAndKeepsNobodyAsking` | Not copied: this is the nearest |
| **TwinLogsTest** |  | |
| honestNodesThatKnowAGuestByDifferentKeysSoonStopAskingEachOtherForItsPages | `MemberRecordsTest.twoKeysThatWriteInOnePlaceSetNoHonestNodeAgainstAnother` | Looser: nodes ask for as long as the twins write, about 10 times a page each |
| **TwoFacedLogTest** | `TwoFacedLogTest`: 5 of 6 under the same names | |
| aReadFindsOutThatEachNodeHoldsAnotherPage | `TwoFacedLogTest.aReadFindsOutThatEachNodeHoldsAnotherPage` | **Fails: unproved-fork** |
| **UninformedSeatsTest** | `UninformedSeatsTest`: 3 of 6 under the same names | |
| norIsAFounderThatHasHadToWithdrawTheBlock | `UninformedSeatsTest.norIsAWipedFounderThatWasCutOffWithTheLiars` |  |
| whileTheyLackOldBlocksTheyStillReadALogToItsEnd | `UninformedSeatsTest.afterAFivefoldGrowthTheyHaveOldBlocksAndReadALogToItsEnd` | Stronger |
| untilTheOldBlockEndsTheyAreStaleAndMakeNewOnes | `UninformedSeatsTest.andTheyMakeNewBlocksBeforeTheOldOnesEnd` | Stronger |
| **UntoldVerdictsTest** | `LostReportersTest`: 1 of 5 under the same names | |
| verdictsThatWereAcknowledgedAndNeverToldCountWhenTheirReportersAreLost | `LostReportersTest.acknowledgedVerdictsCountWhenTheirReportersAreLost` |  |
| aQuorumThatIsPartlyUntoldBlocksThoughNobodyCanWrite | `LostReportersTest.aQuorumThatIsPartlyOfTheDeadBlocksThoughNobodyCanWrite` |  |
| quietVerdictsRenewAHoldThoughNobodyCanWrite | `LostReportersTest.verdictsRenewAHoldThoughNobodyCanWrite` |  |
| afterARestartOfAllNoNodeIsFreshUntilAbsentAccusersHaveBeenSpokenFor | `LostReportersTest.afterARestartOfAllNoNodeIsFreshWithoutTheBlockOfAbsentAccusers` |  |
| **UnwitnessedPagesTest** | `UnwitnessedPagesTest`: 1 of 2 under the same names | |
| othersThatComeOneByOneInTheirPlaceDoNotKeepItFromTallying | `UnwitnessedPagesTest.othersThatComeOneByOneInTheirPlaceDoNotKeepItFromTallying` | A witness stores what it hears, so the fork is now proved |
| **WaitingDraftsTest** | `WaitingPagesTest`: 1 of 13 under the same names | |
| aVerdictThatWasDraftedAsALongCutBeganCountsOnceItIsAcknowledged | `WaitingPagesTest.aVerdictThatWasSignedAsALongCutBeganIsLoggedButHasExpired` | Looser (N2): a page keeps its time, so the retry is acknowledged and does not count |
| soDoesOneWhoseAuthorWasDownForThatTime | `WaitingPagesTest.soHasOneWhoseAuthorWasDownForThatTime` | Looser (N2): a page keeps its time, so the retry is acknowledged and does not count |
| andOneWhoseAuthorWasPausedWithTheReceiptsOnTheirWay | `WaitingPagesTest.andOneWhoseAuthorWasPausedWithTheReceiptsOnTheirWay` | Looser (N2): a page keeps its time, so the retry is acknowledged and does not count |
| aRecoveredDraftThatMostSeatsHoldIsSealedHoweverOld | `WaitingPagesTest.aPageThatMostSeatsHoldIsLoggedHoweverOld` |  |
| aVerdictInSuchADraftCountsToo | `WaitingPagesTest.aVerdictInSuchAPageHasExpiredToo` | Looser (N2): a page keeps its time, so the retry is acknowledged and does not count |
| soDoesOneThatWasSealedAsTheCutBegan | `WaitingPagesTest.soHasOneThatWasOnItsWayAsTheCutBegan` | Looser (N2): a page keeps its time, so the retry is acknowledged and does not count |
| andOneWhoseAuthorDiedBeforeItsSealWasOut | `WaitingPagesTest.andOneWhoseAuthorDiedBeforeItWasOut` | Looser (N2): a page keeps its time, so the retry is acknowledged and does not count |
| itCountsThoughItsAuthorRestartsBeforeTheRetry | `WaitingPagesTest.andOneWhoseAuthorRestartsBeforeTheRetry` | Looser (N2): a page keeps its time, so the retry is acknowledged and does not count |
| butOnlyOnce | `WaitingPagesTest.aSecondRetryDoesNotCountEither` |  |
| aStaleNodeWhoseDiskIsVouchedForTakesVerdictsThoughItsLastDraftConfirmed | `WaitingPagesTest.aStaleNodeTakesVerdictsThoughItsLastPageConfirmed` | Row 10. It posts 12 s later, without an operator's word |
| oneThatWaitsToSealAConfirmationSaysSoAndCanBeVouchedFor | `WaitingPagesTest.itNeedsNoOperatorIfAllHoldThatPage` | Not copied: this is the nearest |
| itNeedsNoOperator | `WaitingPagesTest.itNeedsNoOperatorIfAllHoldThatPage` |  |
| **WholeRestartTest** | `WholeRestartTest`: 1 of 1 under the same names | |
| **WrongClockTest** | `WrongClockTest`: 2 of 2 under the same names | |
