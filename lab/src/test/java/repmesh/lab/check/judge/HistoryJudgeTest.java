package repmesh.lab.check.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.check.history.HistoryEvent.Condition.FRESH;
import static repmesh.lab.check.history.HistoryEvent.Condition.SILENT;
import static repmesh.lab.check.history.HistoryEvent.Condition.STALE;
import static repmesh.lab.check.history.HistoryEvent.Condition.SYNCING;
import static repmesh.lab.check.judge.SampleHistory.ATTACKER;
import static repmesh.lab.check.judge.SampleHistory.CLEARED;
import static repmesh.lab.check.judge.SampleHistory.CUT_OFF;
import static repmesh.lab.check.judge.SampleHistory.EDGE;
import static repmesh.lab.check.judge.SampleHistory.END;
import static repmesh.lab.check.judge.SampleHistory.INNOCENT;
import static repmesh.lab.check.judge.SampleHistory.LIAR;
import static repmesh.lab.check.judge.SampleHistory.WIPED;
import static repmesh.lab.check.judge.SampleHistory.everyone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.check.history.CheckHistory;
import repmesh.lab.check.history.CheckPrefixes;
import repmesh.lab.check.history.FaultKind;
import repmesh.lab.check.history.HistoryEvent;
import repmesh.lab.check.history.HistoryEvent.Answered;
import repmesh.lab.check.history.HistoryEvent.Copies;
import repmesh.lab.check.history.HistoryEvent.Logged;
import repmesh.lab.check.history.HistoryEvent.Occasion;
import repmesh.lab.check.history.HistoryEvent.Standing;
import repmesh.lab.check.history.PostedVote;
import repmesh.lab.check.history.Recorder;
import repmesh.lab.check.history.Setup.Mode;

/** Plants one violation at a time in a sound history, and expects that promise, and no other. */
class HistoryJudgeTest {
  private static final PostedVote VERDICT = new PostedVote("cold", PostedVote.Says.ATTACK, 1);
  private static final PostedVote CONFIRMATION =
      new PostedVote("cold", PostedVote.Says.CONFIRM_ATTACK, 100);

  private SampleHistory tale = new SampleHistory(Mode.OWNED, 10_000);

  @Test
  void aSoundHistoryTestsEveryPromiseAndBreaksNone() {
    CheckFindings findings = judge();
    assertThat(findings.broken()).as(findings.text()).isEmpty();
    assertThat(Promise.values()).allMatch(promise -> findings.tests(promise) > 0);
  }

  @Test
  void aHistoryIsJudgedAlikeFromItsFileEvenWithALineHalfWritten(@TempDir Path temp)
      throws IOException {
    tale.blocks(0, INNOCENT, 40, 42, true);
    Path file = temp.resolve("history.jsonl");
    try (var recorder = new Recorder(file)) {
      tale.history().forEach(recorder::add);
    }
    Files.writeString(file, "{\"is\":\"Lo", StandardOpenOption.APPEND);
    assertThat(HistoryJudge.judge(CheckHistory.in(file)).json()).isEqualTo(judge().json());
  }

  @Test
  void aLostTail() {
    tale.unlog(0, tale.post(0, 196, 200, VERDICT));
    breaks(Promise.NOTHING_LOST);
  }

  @Test
  void anAlteredEntry() {
    tale.change(Logged.class, run -> new Logged(run.log(), run.request(), run.firstSeq(), 2, 77));
    breaks(Promise.NOTHING_LOST);
  }

  @Test
  void oneNodeWithAnotherVersionOfALog() {
    tale.add(copies(Occasion.REPAIRED, List.of(0, 1, 2), List.of(3), List.of()));
    breaks(Promise.NOTHING_LOST);
  }

  @Test
  void aLogThatCannotBeRead() {
    tale.add(new HistoryEvent.LogEnded(1, 2, "503"));
    breaks(Promise.NOTHING_LOST);
  }

  @Test
  void aHoleInALog() {
    tale.unlog(0, 1);
    breaks(Promise.NOTHING_LOST, Promise.NO_GAP);
  }

  @Test
  void anEntryThatNobodyPosted() {
    tale.log(0, -1);
    breaks(Promise.NO_GAP);
  }

  @Test
  void aRefusedRequestThatAppears() {
    tale.log(0, tale.post(0, 196, 429, VERDICT));
    tale.post(0, 197, 200, VERDICT);
    breaks(Promise.NO_GAP);
  }

  @Test
  void aRequestWithAnUnknownOutcomeMayAppear() {
    tale.log(0, tale.post(0, 196, 503, VERDICT));
    tale.post(0, 197, 200, VERDICT);
    breaks();
  }

  @Test
  void aRetryThatIsLoggedAgain() {
    tale.log(0, 1);
    breaks(Promise.ONCE);
  }

  @Test
  void aRetryThatGetsOtherNumbers() {
    tale.add(new Answered(196_000, 196_010, 0, 0, 200, 41, 42));
    breaks(Promise.ONCE);
  }

  @Test
  void anAcknowledgementAtTwoCopies() {
    tale.add(copies(Occasion.ACKNOWLEDGED, List.of(0, 1), List.of(), List.of()));
    breaks(Promise.THREE_COPIES);
  }

  @Test
  void aSilentNodeMayHaveTheThirdCopy() {
    tale.add(copies(Occasion.ACKNOWLEDGED, List.of(0, 1), List.of(), List.of(2)));
    breaks();
  }

  @Test
  void anAcknowledgementByANodeThatIsAlone() {
    tale.post(CUT_OFF, 15, 200, VERDICT);
    breaks(Promise.THREE_COPIES);
  }

  @Test
  void aLiarsCopyIsNoRepair() {
    tale.add(copies(Occasion.REPAIRED, List.of(0, 1, LIAR), List.of(), List.of()));
    breaks(Promise.REPAIR);
  }

  @Test
  void aNodeThatCannotFetch() {
    tale.add(copies(Occasion.FETCHED, everyone().subList(1, LIAR), List.of(), List.of(0)));
    breaks(Promise.REPAIR);
  }

  @Test
  void anHonestNodeCalledForked() {
    tale.thinks(0, 150, new Standing(WIPED, 1, false, true));
    breaks(Promise.NOT_BRANDED);
  }

  @Test
  void anHonestNodeSunkBySlander() {
    tale.thinks(0, 150, new Standing(1, 0.6, false, false));
    breaks(Promise.NOT_BRANDED);
  }

  @Test
  void aWipedNodeThatBelievesTheLiarAgain() {
    tale.thinks(WIPED, 107);
    breaks(Promise.REGAINS_CREDIBILITY);
  }

  @Test
  void aBlockThatTakesElevenSecondsEverywhere() {
    everyone().forEach(node -> tale.blocks(node, ATTACKER, 21, 31, false));
    breaks(Promise.BLOCK_ARRIVES);
  }

  @Test
  void aBlockMayTakeNineSeconds() {
    tale.blocks(3, ATTACKER, 21, 29, false);
    breaks();
  }

  @Test
  void aBlockLiftedByClearsShortOfAQuorum() {
    everyone().forEach(node -> tale.blocks(node, ATTACKER, 150, END, false));
    breaks(Promise.BLOCK_STAYS);
  }

  @Test
  void aBlockThatOutlivesAQuorumOfClears() {
    everyone().forEach(node -> tale.blocks(node, CLEARED, 124, 135, true));
    breaks(Promise.BLOCK_ENDS);
  }

  @Test
  void aBareQuorumOfClearsMayWaitOnlyWhileAQuorumIsOutOfReach() {
    pause(115, 140, List.of(0, 1));
    everyone().forEach(node -> tale.blocks(node, CLEARED, 124, 150, true));
    breaks();

    everyone().forEach(node -> tale.blocks(node, CLEARED, 124, 151, true));
    breaks(Promise.BLOCK_ENDS);
  }

  @Test
  void aLiftThatWaitsForFewerSeatsThanAQuorum() {
    pause(115, 140, List.of(0));
    everyone().forEach(node -> tale.blocks(node, CLEARED, 124, 131, true));
    breaks(Promise.BLOCK_ENDS);
  }

  @Test
  void clearsThatNeedNoLiarMayWaitOnlyWithoutAWideMajority() {
    pause(115, 140, List.of(0, 1, 2));
    tale.post(6, 120, 200, new PostedVote(CLEARED, PostedVote.Says.CLEAR, 100));
    everyone().forEach(node -> tale.blocks(node, CLEARED, 124, 131, true));
    breaks(Promise.BLOCK_ENDS);

    pause(125, 140, List.of(3));
    breaks();
  }

  @Test
  void aBlockThatNeedsAReporterToCountTwice() {
    tale.blocks(0, INNOCENT, 40, 42, true);
    breaks(Promise.NO_FALSE_BLOCK);
  }

  @Test
  void aBlockOnTheLiarsWordAlone() {
    tale.blocks(0, "203.0.113.0/24", 40, 42, true);
    breaks(Promise.NO_FALSE_BLOCK);
  }

  @Test
  void aBlockOnWhatOneSensorSawFaintly() {
    tale.blocks(0, CheckPrefixes.hot(1), 40, 42, true);
    breaks();
    tale.blocks(0, CheckPrefixes.cold(1, 1), 40, 42, true);
    breaks(Promise.NO_FALSE_BLOCK);
  }

  @Test
  void aBlockBeforeItsAccusers() {
    tale.blocks(0, ATTACKER, 18, 21, true);
    breaks(Promise.NO_FALSE_BLOCK);
  }

  @Test
  void atTheEdgeAllMayBlockAndACutOffNodeMayLag() {
    everyone()
        .forEach(node -> tale.blocks(node, EDGE, node == CUT_OFF ? 79 : 33 + node, END, true));
    breaks();
  }

  @Test
  void atTheEdgeOneMayNotBlockAlone() {
    tale.blocks(0, EDGE, 33, 45, true);
    breaks(Promise.AGREEMENT);
  }

  @Test
  void aNodeThatGoesStaleLate() {
    tale.says(CUT_OFF, 40, 42, FRESH);
    tale.blocks(CUT_OFF, ATTACKER, 21, END, true);
    breaks(Promise.GOES_STALE);
  }

  @Test
  void aFreshListInACutThatLacksADueBlock() {
    tale.says(CUT_OFF, 20, 32, FRESH);
    breaks(Promise.CATCHES_UP);
  }

  @Test
  void aFreshListAfterAShortPauseThatLacksADueBlock() {
    pause(150, 156, List.of(0));
    tale.blocks(0, ATTACKER, 156, 158, false);
    breaks(Promise.CATCHES_UP);
  }

  @Test
  void aStaleNodeThatDropsABlock() {
    tale.blocks(CUT_OFF, CLEARED, 50, 52, false);
    breaks(Promise.BLOCK_STAYS);
  }

  @Test
  void aStaleNodeThatShowsALiftedBlockAgain() {
    tale.harm(FaultKind.CUT, 150, 170, List.of(CUT_OFF));
    tale.says(CUT_OFF, 155, 172, STALE);
    everyone().stream()
        .filter(node -> node != CUT_OFF)
        .forEach(node -> tale.post(node, 151, 200, VERDICT));
    tale.sortPosts();
    breaks();

    tale.blocks(CUT_OFF, CLEARED, 160, 162, true);
    breaks(Promise.BLOCK_ENDS);
  }

  @Test
  void aFalseQuorumThatHasNoCertificate() {
    tale.enforces(0, INNOCENT, 40, 41);
    breaks(Promise.NO_FALSE_BLOCK);
  }

  @Test
  void aQuorumThatOutlivesItsLiftWithNoCertificate() {
    tale.enforces(0, CLEARED, 140, 141);
    breaks(Promise.BLOCK_ENDS);
  }

  @Test
  void aQuorumThatGetsNoCertificateInTenSeconds() {
    tale.enforces(0, EDGE, 33, 43);
    breaks();

    tale.enforces(0, EDGE, 43, 45);
    breaks(Promise.AGREEMENT);
  }

  @Test
  void aNodeStillStaleOverTwentySecondsAfterItsStart() {
    tale.says(WIPED, 105, 122, STALE);
    breaks();

    tale.says(WIPED, 122, 123, STALE);
    breaks(Promise.RETURNS);
  }

  @Test
  void aDecisionNotMarkedStale() {
    tale.add(new HistoryEvent.Sighted(55_000, 55_200, 55_201, CUT_OFF, "local", false));
    breaks(Promise.GOES_STALE);
  }

  @Test
  void aStaleNodeThatIgnoresItsSensor() {
    tale.add(new HistoryEvent.Sighted(45_000, 55_200, 55_201, CUT_OFF, "none", true));
    breaks(Promise.LOCAL_DECISIONS);
  }

  @Test
  void aStaleConfirmationThatAppearsLater() {
    tale.log(CUT_OFF, 0);
    breaks(Promise.NO_STALE_CONFIRMATION);
  }

  @Test
  void aConfirmationOfANodeThatIsSyncing() {
    tale.post(WIPED, 104, 200, CONFIRMATION);
    breaks(Promise.NO_STALE_CONFIRMATION);
  }

  @Test
  void aConfirmationAsANodeGoesFromSyncingToStale() {
    tale.says(WIPED, 104, 105, STALE);
    tale.post(WIPED, 104, 200, CONFIRMATION);
    breaks(Promise.NO_STALE_CONFIRMATION);
  }

  @Test
  void aConfirmationInAFreshMomentBetweenTwoLooksIsSound() {
    tale.says(WIPED, 104, 105, STALE);
    tale.isBrieflyFresh(WIPED, 103);
    tale.post(WIPED, 104, 200, CONFIRMATION);
    breaks();
  }

  @Test
  void aFreshMomentExcusesNoLaterConfirmation() {
    tale.says(WIPED, 105, 106, STALE);
    tale.isBrieflyFresh(WIPED, 103);
    tale.post(WIPED, 105, 200, CONFIRMATION);
    breaks(Promise.NO_STALE_CONFIRMATION);
  }

  @Test
  void aFreshMomentExcusesNothingInALongCut() {
    tale.isBrieflyFresh(CUT_OFF, 49);
    tale.log(CUT_OFF, 0);
    breaks(Promise.NO_STALE_CONFIRMATION);
  }

  @Test
  void aNodeThatSaysFreshBeforeItHasCaughtUp() {
    tale.says(CUT_OFF, 70, 72, FRESH);
    breaks(Promise.CATCHES_UP);
  }

  @Test
  void aWipedNodeThatSaysFreshWithoutItsOldBlocks() {
    tale.blocks(WIPED, ATTACKER, 105, 107, false);
    breaks(Promise.CATCHES_UP);
  }

  @Test
  void anAnswerWhileSyncing() {
    tale.add(new HistoryEvent.Look(103_000, 103_010, WIPED, FRESH, SYNCING, List.of(), List.of()));
    breaks(Promise.SILENT_WHILE_SYNCING, Promise.CATCHES_UP);
  }

  @Test
  void pooledBlocksFromANodeThatStartedCutOffWithNoDisk() {
    tale.harm(FaultKind.WIPE, 12, 14, List.of(CUT_OFF));
    tale.says(CUT_OFF, 12, 44, SYNCING);
    assertThat(judge().broken()).contains(Promise.SILENT_WHILE_SYNCING);
  }

  @Test
  void aNodeThatStartedCutOffMayShowTheBlocksThatItHad() {
    tale.harm(FaultKind.KILL, 12, 14, List.of(CUT_OFF));
    tale.says(CUT_OFF, 12, 44, SYNCING);
    assertThat(judge().broken()).doesNotContain(Promise.SILENT_WHILE_SYNCING);
  }

  @Test
  void butNoneThatWasMadeWithoutIt() {
    tale.harm(FaultKind.KILL, 12, 14, List.of(CUT_OFF));
    tale.says(CUT_OFF, 12, 44, SYNCING);
    tale.blocks(CUT_OFF, ATTACKER, 50, 72, true);
    assertThat(judge().broken()).contains(Promise.SILENT_WHILE_SYNCING);
  }

  @Test
  void freshBlocksFromANodeThatStartedCutOff() {
    tale.harm(FaultKind.KILL, 12, 14, List.of(CUT_OFF));
    tale.says(CUT_OFF, 12, 30, SYNCING);
    tale.says(CUT_OFF, 30, 31, FRESH);
    assertThat(judge().broken()).contains(Promise.SILENT_WHILE_SYNCING);
  }

  @Test
  void aNodeStillStaleElevenSecondsAfterACut() {
    tale.says(CUT_OFF, 70, 81, STALE);
    breaks(Promise.RETURNS);
  }

  @Test
  void aNodeThatDiesOfItself() {
    tale.says(2, 198, END, SILENT);
    breaks(Promise.RETURNS);
  }

  @Test
  void aNodeThatNeverWritesAgain() {
    tale.post(2, 196, 503, VERDICT);
    breaks(Promise.RETURNS);
  }

  @Test
  void anOutageThatStallsAnotherNode() {
    tale.change(
        Answered.class,
        a ->
            a.node() == 2 && a.from() == 11_000
                ? new Answered(11_000, 13_100, 2, a.request(), 200, a.firstSeq(), a.lastSeq())
                : a);
    breaks(Promise.AVAILABLE);
  }

  @Test
  void faultsFromOutsideAreAllowedForButLossIsNot() {
    tale = new SampleHistory(Mode.LOADED, 45_000);
    tale.forgetFaults();
    breaks();
    tale.unlog(0, tale.post(0, 196, 200, VERDICT));
    tale.blocks(1, ATTACKER, 21, END, false);
    breaks(Promise.NOTHING_LOST, Promise.BLOCK_ARRIVES, Promise.AGREEMENT);
  }

  private void pause(int from, int to, List<Integer> nodes) {
    tale.harm(FaultKind.PAUSE, from, to, nodes);
    nodes.forEach(node -> tale.says(node, from, to, SILENT));
    everyone().stream()
        .filter(node -> !nodes.contains(node))
        .forEach(node -> tale.post(node, from + 1, 200, VERDICT));
    tale.sortPosts();
  }

  private static Copies copies(
      Occasion occasion, List<Integer> same, List<Integer> different, List<Integer> silent) {
    return new Copies(20_000, 20_100, occasion, 0, 3, same, different, silent);
  }

  private void breaks(Promise... promises) {
    CheckFindings findings = judge();
    assertThat(findings.broken()).as(findings.text()).containsExactlyInAnyOrder(promises);
  }

  private CheckFindings judge() {
    return HistoryJudge.judge(tale.history()::forEach);
  }
}
