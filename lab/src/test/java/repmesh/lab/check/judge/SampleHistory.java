package repmesh.lab.check.judge;

import static repmesh.lab.check.history.HistoryEvent.Condition.FRESH;
import static repmesh.lab.check.history.HistoryEvent.Condition.SILENT;
import static repmesh.lab.check.history.HistoryEvent.Condition.STALE;
import static repmesh.lab.check.history.HistoryEvent.Condition.SYNCING;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import repmesh.lab.check.history.FaultKind;
import repmesh.lab.check.history.HistoryEvent;
import repmesh.lab.check.history.HistoryEvent.Condition;
import repmesh.lab.check.history.HistoryEvent.Occasion;
import repmesh.lab.check.history.HistoryEvent.Standing;
import repmesh.lab.check.history.PostedVote;
import repmesh.lab.check.history.PostedVote.Says;
import repmesh.lab.check.history.Setup;
import repmesh.lab.check.history.Setup.Role;

/**
 * The history of a mesh of ten that keeps every promise, for tests to spoil. Times are in seconds.
 * Node 9 is a liar, node 7 is cut off from 10 to 70, and node 8 is wiped at 100.
 */
final class SampleHistory {
  static final int CUT_OFF = 7;
  static final int WIPED = 8;
  static final int LIAR = 9;
  static final int END = 200;

  /** Crosses at 20. With the liar, its clears come to a hair short of a quorum. */
  static final String ATTACKER = "2001:db8::1/128";

  /** Crosses at 2, and a quorum clears it at 120. */
  static final String CLEARED = "2001:db8::2/128";

  /** With the liar, a hair short of a quorum. */
  static final String INNOCENT = "2001:db8::3/128";

  /** May be blocked or not. */
  static final String EDGE = "2001:db8::4/128";

  private final Setup setup;
  private final Condition[][] conditions = new Condition[LIAR][END];
  private final Map<String, boolean[][]> blocked = new TreeMap<>();
  private final List<HistoryEvent> events = new ArrayList<>();
  private final List<HistoryEvent> audit = new ArrayList<>();
  private final Map<Integer, Integer> requests = new HashMap<>();
  private final Map<Integer, Long> lastSeqs = new HashMap<>();
  private final List<List<Integer>> freshBetweenLooks = new ArrayList<>();
  private final Map<List<Integer>, String> uncertified = new HashMap<>();
  private int faults;

  SampleHistory(Setup.Mode mode, long patienceMillis) {
    List<Setup.Node> nodes =
        IntStream.rangeClosed(0, LIAR)
            .mapToObj(
                i -> new Setup.Node("n" + i, "s" + i % 3, i == LIAR ? Role.LIAR : Role.HONEST))
            .toList();
    setup = new Setup(mode, nodes, 10, 0.2, 600_000, 3_600_000, patienceMillis, 0, true);
    everyone().forEach(node -> says(node, 0, END, FRESH));
    harm(FaultKind.CUT, 10, 70, List.of(CUT_OFF));
    says(CUT_OFF, 20, 72, STALE);
    harm(FaultKind.WIPE, 100, 102, List.of(WIPED));
    says(WIPED, 100, 102, SILENT);
    says(WIPED, 102, 105, SYNCING);
    tellStories();
    tellOfCustody();
    everyone().forEach(node -> thinks(node, 5, new Standing(LIAR, 0, true, true)));
    thinks(WIPED, 106, new Standing(LIAR, 0, true, true));
    add(new HistoryEvent.Sighted(50_000, 50_200, 50_201, CUT_OFF, "local", true));
  }

  static List<Integer> everyone() {
    return IntStream.range(0, LIAR).boxed().toList();
  }

  void add(HistoryEvent event) {
    events.add(event);
  }

  void harm(FaultKind harm, int from, int to, List<Integer> nodes) {
    add(new HistoryEvent.Harmed(from * 1_000L - 1, from * 1_000L, faults, harm, nodes));
    add(new HistoryEvent.Healed(to * 1_000L - 1, to * 1_000L, faults++));
  }

  void says(int node, int from, int to, Condition condition) {
    Arrays.fill(conditions[node], from, to, condition);
  }

  /** For a moment after its look of that second, and before the next. */
  void isBrieflyFresh(int node, int second) {
    freshBetweenLooks.add(List.of(node, second));
  }

  void blocks(int node, String prefix, int from, int to, boolean does) {
    Arrays.fill(blocked.computeIfAbsent(prefix, _ -> new boolean[LIAR][END])[node], from, to, does);
  }

  /** Its fresh lists have that row without a certificate. */
  void enforces(int node, String prefix, int from, int to) {
    IntStream.range(from, to).forEach(second -> uncertified.put(List.of(node, second), prefix));
  }

  void thinks(int node, int second, Standing... doubted) {
    add(new HistoryEvent.Opinion(second * 1_000L, node, List.of(doubted)));
  }

  /** A request of 2 entries, which is in the log if it was acknowledged. */
  int post(int node, int second, int status, PostedVote vote) {
    int request = requests.merge(node, 1, Integer::sum) - 1;
    long at = second * 1_000L;
    long seq = status == 200 ? lastSeqs.merge(node, 2L, Long::sum) - 1 : 0;
    add(
        new HistoryEvent.Sent(
            at, node, request, vote.says().isConfirmation(), 2, request, List.of(vote)));
    add(new HistoryEvent.Answered(at, at + 50, node, request, status, seq, seq + 1));
    if (status == 200) {
      audit.add(new HistoryEvent.Logged(node, request, seq, 2, request));
    }
    return request;
  }

  /** Puts a request at the end of a log, whatever the node had answered. */
  void log(int node, int request) {
    audit.add(
        new HistoryEvent.Logged(
            node, request, lastSeqs.merge(node, 2L, Long::sum) - 1, 2, request));
  }

  /** Rewrites what has been told so far. */
  <T extends HistoryEvent> void change(Class<T> type, UnaryOperator<T> change) {
    UnaryOperator<HistoryEvent> ifOfType = e -> type.isInstance(e) ? change.apply(type.cast(e)) : e;
    events.replaceAll(ifOfType);
    audit.replaceAll(ifOfType);
  }

  void unlog(int node, int request) {
    audit.removeIf(
        e -> e instanceof HistoryEvent.Logged run && run.log() == node && run.request() == request);
  }

  void sortPosts() {
    events.sort((a, b) -> Long.compare(timeOf(a), timeOf(b)));
  }

  void forgetFaults() {
    events.removeIf(
        event -> event instanceof HistoryEvent.Harmed || event instanceof HistoryEvent.Healed);
  }

  List<HistoryEvent> history() {
    var all = new ArrayList<HistoryEvent>(List.of(setup));
    all.addAll(events);
    var held = new ArrayList<List<String>>(Collections.nCopies(LIAR, List.of()));
    for (int second = 0; second < END; second++) {
      for (int node : everyone()) {
        String quorum = uncertified.get(List.of(node, second));
        if (quorum != null) {
          all.add(new HistoryEvent.Uncertified(node, List.of(quorum)));
        }
        all.add(look(node, second, held));
        if (List.of(STALE, SYNCING).contains(conditions[node][second])) {
          long at = second * 1_000L + 110;
          all.add(new HistoryEvent.FreshnessChanges(at, at + 10, node, changes(node, second)));
        }
      }
    }
    all.addAll(audit);
    everyone().forEach(node -> all.add(new HistoryEvent.LogEnded(node, 0, "")));
    all.add(new HistoryEvent.Finished(END * 1_000L));
    return all;
  }

  private long changes(int node, int second) {
    long count = 0;
    for (int at = 1; at <= second; at++) {
      count += (conditions[node][at] == FRESH) != (conditions[node][at - 1] == FRESH) ? 1 : 0;
      count += freshBetweenLooks.contains(List.of(node, at - 1)) ? 2 : 0;
      count = conditions[node][at] == SILENT ? 0 : count;
    }
    return count;
  }

  private HistoryEvent look(int node, int second, List<List<String>> held) {
    Condition condition = conditions[node][second];
    List<String> before = held.get(node);
    List<String> now =
        condition == FRESH || condition == STALE
            ? blocked.keySet().stream()
                .filter(p -> blocked.getOrDefault(p, new boolean[0][])[node][second])
                .toList()
            : before;
    held.set(node, now);
    return new HistoryEvent.Look(
        second * 1_000L + 100,
        second * 1_000L + 110,
        node,
        condition,
        condition,
        now.stream().filter(prefix -> !before.contains(prefix)).toList(),
        before.stream().filter(prefix -> !now.contains(prefix)).toList());
  }

  private void tellStories() {
    for (int node = 0; node < 3; node++) {
      post(node, 2, 200, new PostedVote(CLEARED, Says.ATTACK, 70));
      post(node, 20, 200, new PostedVote(ATTACKER, Says.ATTACK, 70));
      post(node + 3, 120, 200, new PostedVote(CLEARED, Says.CLEAR, 70));
    }
    post(6, 30, 200, new PostedVote(ATTACKER, Says.CLEAR, 99));
    post(6, 30, 200, new PostedVote(INNOCENT, Says.ATTACK, 99));
    post(6, 31, 200, new PostedVote(INNOCENT, Says.ATTACK, 99));
    post(6, 32, 200, new PostedVote(EDGE, Says.ATTACK, 100));
    for (int node : everyone()) {
      blocks(node, CLEARED, 3, 124, true);
      blocks(node, ATTACKER, node == CUT_OFF ? 72 : 21, END, true);
    }
  }

  private void tellOfCustody() {
    post(CUT_OFF, 50, 503, new PostedVote(EDGE, Says.CONFIRM_BENIGN, 100));
    for (int second : List.of(11, 101, 190)) {
      everyone().stream()
          .filter(node -> second != (node == CUT_OFF ? 11 : node == WIPED ? 101 : 0))
          .forEach(node -> post(node, second, 200, new PostedVote("cold", Says.ATTACK, 1)));
    }
    sortPosts();
    add(new HistoryEvent.Answered(195_000, 195_010, 0, 0, 200, 1, 2));
    for (Occasion occasion : Occasion.values()) {
      List<Integer> same = occasion == Occasion.FETCHED ? everyone() : List.of(0, 1, 2);
      audit.add(new HistoryEvent.Copies(2_000, 2_100, occasion, 0, 1, same, List.of(), List.of()));
    }
  }

  private static long timeOf(HistoryEvent event) {
    return switch (event) {
      case HistoryEvent.Sent sent -> sent.at();
      case HistoryEvent.Answered answer -> answer.to();
      default -> 0;
    };
  }
}
