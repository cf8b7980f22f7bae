package repmesh.sensor.report;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.follow.Bookmark;
import repmesh.sensor.report.Delivery.Answer;
import repmesh.sensor.report.StateFile.State;

/**
 * Posts entries until they are acknowledged, and each only once.
 *
 * <p>A batch, its key and the bookmark reach the disk together before the batch is sent. So after a
 * crash a line is either read again and was never posted, or its batch is retried under its key. No
 * batch waits for another: a node that is cut off acknowledges nothing, yet must hear of every
 * attack to make its local decisions.
 *
 * <p>Forged packets can cause any number of weak verdicts. So those go in batches of their own,
 * which give way to all others.
 */
public final class DurableOutbox implements Outlet {
  /** A verdict is stamped when it is logged, so a late one would pass for news. */
  static final long LIFE_MILLIS = 600_000;

  static final int MAX_ENTRIES = 50_000;

  /** Besides those, in a cut: a whole life of five times a sensor's usual rate. */
  static final int MAX_UNACKNOWLEDGED_ENTRIES = 450_000;

  /** Of a live source: a burst of 400,000 prefixes on top of a whole life's ordinary verdicts. */
  static final int MAX_WEAK_ENTRIES = 600_000;

  private static final int BATCH_ENTRIES = 1_000;
  private static final int MAX_UNDER_WAY = 64;

  /** With more batches waiting than this, they are made at the slow pace. */
  private static final int FEW_BATCHES = 16;

  private static final long QUICK_PACE_MILLIS = 40;
  private static final long SLOW_PACE_MILLIS = 1_000;

  /** Those can be many, and losing the last few moves a renewal by no more than this. */
  private static final long TOLD_PACE_MILLIS = 10_000;

  private final NodeApi node;
  private final @Nullable StateFile stateFile;
  private final Consumer<String> notes;
  private final List<Entry> unbatched = new ArrayList<>();
  private final List<Entry> unbatchedForgeable = new ArrayList<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private @Nullable Bookmark bookmark;
  private Allowlist allowed = new Allowlist(List.of());
  private Lifts lifts = (_, _, _) -> false;
  private List<Prefix> spared = List.of();
  private Map<String, Long> sparedUntilMillis = Map.of();
  private String reporter = "";
  private boolean keepsUp;
  private boolean awaitsPolicy;
  private boolean isUnsaved;
  private long savedMillis;
  private LongFunction<Stream<Map.Entry<String, Long>>> toldTimes = _ -> Stream.empty();
  private boolean hasFound;
  private boolean hasUnsavedTimes;
  private long timesSavedMillis;
  private long dropped;
  private boolean isFailing;

  /** With no {@code state}, nothing outlives this run. */
  public DurableOutbox(NodeApi node, @Nullable Path state, Consumer<String> notes)
      throws IOException {
    this.node = node;
    this.notes = notes;
    stateFile = state == null ? null : new StateFile(state);
    if (stateFile != null) {
      State saved = stateFile.read();
      bookmark = saved.bookmark();
      spared = saved.sparedAt(System.currentTimeMillis());
      sparedUntilMillis = saved.ends();
      saved.batches().forEach(batch -> deliveries.add(Delivery.ofEarlierRun(batch)));
    }
  }

  /**
   * For a live log, which must not wait behind forged packets: when there are too many weak
   * verdicts, the oldest are given up.
   */
  public void keepUp() {
    keepsUp = true;
  }

  @Override
  public @Nullable Bookmark bookmark() {
    return bookmark;
  }

  @Override
  public Stream<Map.Entry<String, Long>> keepToldTimes(
      LongFunction<Stream<Map.Entry<String, Long>>> times) {
    toldTimes = times;
    return stateFile == null ? Stream.empty() : stateFile.readToldTimes().entrySet().stream();
  }

  @Override
  public void heed(Lifts lifts) {
    this.lifts = lifts;
  }

  @Override
  public void toldTimesChanged() {
    hasUnsavedTimes = true;
  }

  @Override
  public void reportAs(String reporter) {
    this.reporter = reporter;
  }

  @Override
  public void add(List<Entry> entries, @Nullable Bookmark after) {
    // A replay has no bookmark. What it showed as told may be gone from the log by the next start.
    hasUnsavedTimes |= !entries.isEmpty() || after == null;
    if (!hasFound && !entries.isEmpty()) {
      // The replay is over, so the times now say from where this run's options hold.
      hasFound = true;
      timesSavedMillis = 0;
    }
    for (Entry entry : entries) {
      boolean isForgeable =
          entry.kind().isVerdict() && entry.confidence() <= Detectors.MOST_FORGEABLE_CONFIDENCE;
      (isForgeable ? unbatchedForgeable : unbatched).add(entry);
    }
    if (after != null) {
      bookmark = after;
      isUnsaved = true;
    }
  }

  @Override
  public List<Prefix> spared() {
    return spared;
  }

  @Override
  public List<Prefix> sparedLately() {
    return Stream.concat(
            spared.stream(), sparedUntilMillis.keySet().stream().map(Prefix::parseAnyLength))
        .toList();
  }

  @Override
  public void holdForPolicy() {
    awaitsPolicy = true;
  }

  @Override
  public void release(
      List<Prefix> allowed, Map<String, Long> untilMillis, Allowlist news, long nowMillis)
      throws IOException {
    this.allowed = new Allowlist(allowed);
    // The next run reads again what an allow has spared, so its end is kept for that long.
    var ends = new TreeMap<>(sparedUntilMillis);
    spared.forEach(network -> ends.put(network.toString(), nowMillis));
    allowed.forEach(network -> ends.remove(network.toString()));
    ends.values().removeIf(end -> end < nowMillis - 2 * Detectors.WINDOW_MILLIS);
    ends.putAll(untilMillis);
    isUnsaved |= !allowed.equals(spared) || !ends.equals(sparedUntilMillis);
    sparedUntilMillis = ends;
    spared = allowed;
    if (!awaitsPolicy) {
      return;
    }
    batchAll(nowMillis);
    awaitsPolicy = false;
    deliveries.forEach(next -> next.nodeIsBack(nowMillis));
    if (deliveries.stream().noneMatch(next -> next.batch.awaitsPolicy())) {
      return;
    }
    for (ListIterator<Delivery> each = deliveries.listIterator(); each.hasNext(); ) {
      OutgoingBatch batch = each.next().batch;
      if (batch.awaitsPolicy()) {
        var released = new Delivery(batch.sparing(news));
        released.nodeIsBack(nowMillis);
        each.set(released);
      }
    }
    deliveries.removeIf(next -> next.batch.size() == 0);
    save(nowMillis);
  }

  @Override
  public void addAnswers(List<Entry> entries) {
    unbatched.addAll(entries);
  }

  @Override
  public void tick(long nowMillis) throws IOException {
    for (Iterator<Delivery> each = deliveries.iterator(); each.hasNext(); ) {
      if (isSettled(each.next(), nowMillis)) {
        each.remove();
        isUnsaved = true;
      }
    }
    boolean isUrgent = !isAllBatched() && deliveries.size() <= FEW_BATCHES;
    if ((isUnsaved || !isAllBatched())
        && Math.abs(nowMillis - savedMillis) >= (isUrgent ? QUICK_PACE_MILLIS : SLOW_PACE_MILLIS)) {
      save(nowMillis);
    }
    if (Math.abs(nowMillis - timesSavedMillis) >= TOLD_PACE_MILLIS) {
      saveToldTimes(nowMillis);
    }
    // Retries wait too: a node that returns may take a post before it has told of a lift.
    if (!awaitsPolicy) {
      send(nowMillis);
    } else if (!deliveries.isEmpty()) {
      setFailing(true, "will retry, since the node has not yet said what the policy allows");
    }
  }

  @Override
  public boolean hasRoom() {
    int unacknowledged =
        deliveries.stream()
            .filter(next -> next.isUnacknowledged() && !(keepsUp && next.isForgeable))
            .mapToInt(next -> next.batch.size())
            .sum();
    return waiting() - (keepsUp ? forgeable() : 0)
        < MAX_ENTRIES + Math.min(unacknowledged, MAX_UNACKNOWLEDGED_ENTRIES);
  }

  @Override
  public int waiting() {
    return unbatched.size()
        + unbatchedForgeable.size()
        + deliveries.stream().mapToInt(next -> next.batch.size()).sum();
  }

  @Override
  public long dropped() {
    return dropped;
  }

  /** Saves what waits, unless the next run reads those lines again. A router or a pipe has none. */
  @Override
  public void close() throws IOException {
    try (stateFile) {
      if (isAllBatched() ? isUnsaved : bookmark == null) {
        batchAll(System.currentTimeMillis());
        save(savedMillis);
      }
      saveToldTimes(savedMillis);
    }
  }

  /** Never ahead of the batches: a renewal that did not get out must stay due. */
  private void saveToldTimes(long nowMillis) throws IOException {
    if (stateFile != null && hasUnsavedTimes && isAllBatched()) {
      stateFile.writeToldTimes(toldTimes.apply(nowMillis));
      hasUnsavedTimes = false;
      timesSavedMillis = nowMillis;
    }
  }

  private void batchAll(long nowMillis) throws IOException {
    batch(unbatched.stream().filter(entry -> entry.kind().isVerdict()).toList(), false, nowMillis);
    batch(unbatched.stream().filter(entry -> !entry.kind().isVerdict()).toList(), false, nowMillis);
    batch(unbatchedForgeable, true, nowMillis);
    unbatched.clear();
    unbatchedForgeable.clear();
  }

  private void save(long nowMillis) throws IOException {
    batchAll(nowMillis);
    if (keepsUp) {
      dropOldestForgeable();
    }
    if (stateFile != null) {
      List<OutgoingBatch> batches = deliveries.stream().map(next -> next.batch).toList();
      stateFile.write(
          new State(
              bookmark,
              batches,
              spared.stream().map(Prefix::toString).toList(),
              sparedUntilMillis));
    }
    isUnsaved = false;
    savedMillis = nowMillis;
  }

  private void batch(List<Entry> entries, boolean isForgeable, long nowMillis) throws IOException {
    for (int from = 0; from < entries.size(); from += BATCH_ENTRIES) {
      int to = Math.min(entries.size(), from + BATCH_ENTRIES);
      deliveries.add(
          new Delivery(
              OutgoingBatch.of(
                  reporter, entries.subList(from, to), isForgeable, awaitsPolicy, nowMillis)));
    }
  }

  private boolean isAllBatched() {
    return unbatched.isEmpty() && unbatchedForgeable.isEmpty();
  }

  private int forgeable() {
    return unbatchedForgeable.size()
        + deliveries.stream().mapToInt(next -> next.isForgeable ? next.batch.size() : 0).sum();
  }

  private void dropOldestForgeable() {
    int excess = forgeable() - MAX_WEAK_ENTRIES;
    int gone = 0;
    for (Iterator<Delivery> each = deliveries.iterator(); gone < excess && each.hasNext(); ) {
      Delivery next = each.next();
      if (next.isForgeable && !next.isUnderWay()) {
        gone += next.batch.size();
        each.remove();
      }
    }
    if (gone > 0) {
      drop(gone, "there are more weak verdicts than the node takes");
    }
  }

  /** While others wait for the node's allowance, forgeable verdicts must not use it up. */
  private void send(long nowMillis) throws IOException {
    send(false, nowMillis);
    if (deliveries.stream().noneMatch(next -> !next.isForgeable && next.isOverAllowance())) {
      send(true, nowMillis);
    }
  }

  /** Retries leave half the connections to what the node has not heard yet. */
  private void send(boolean forgeable, long nowMillis) throws IOException {
    long underWay =
        deliveries.stream()
            .filter(next -> next.isUnderWay() && (forgeable || !next.isForgeable))
            .count();
    for (Delivery delivery : deliveries) {
      if (delivery.isForgeable == forgeable
          && delivery.isDue(nowMillis)
          && !delivery.mustWait(lifts, nowMillis)
          && underWay < (delivery.isRetry() ? MAX_UNDER_WAY / 2 : MAX_UNDER_WAY)) {
        delivery.send(node, allowed, lifts);
        underWay++;
      }
    }
  }

  private boolean isSettled(Delivery delivery, long nowMillis) throws IOException {
    Answer answer = delivery.takeAnswer(nowMillis);
    if (answer != null) {
      return isSettledBy(answer, delivery.batch);
    }
    if (!delivery.isUnderWay() && nowMillis - delivery.batch.madeMillis() > LIFE_MILLIS) {
      dropped += delivery.batch.size();
      notes.accept(
          "gave up retrying %d entries, which were not acknowledged within 10 minutes; if the node has signed them, as it does in a cut, it still logs them"
              .formatted(delivery.batch.size()));
      return true;
    }
    return false;
  }

  private boolean isSettledBy(Answer answer, OutgoingBatch batch) throws IOException {
    answer.requireAccess();
    switch (answer.status()) {
      case 200 -> setFailing(false, "the node acknowledges again");
      case 400, 413, 422 -> drop(batch.size(), answer.detail());

      default -> {
        setFailing(true, "will retry, since " + answer.detail());
        return false;
      }
    }
    return true;
  }

  private void setFailing(boolean next, String ifNews) {
    if (next != isFailing) {
      notes.accept(ifNews);
    }
    isFailing = next;
  }

  private void drop(int entries, String reason) {
    dropped += entries;
    notes.accept("gave up on %d entries: %s".formatted(entries, reason));
  }
}
