package repmesh.node.enforce;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.node.crypto.NodeSalt;
import repmesh.node.enforce.device.Device;
import repmesh.node.enforce.device.Uptime;
import repmesh.node.logbook.Logbook;

/**
 * Keeps one device in step with its selection.
 *
 * <pre>
 * closed   the retry is due, and it opens       loading
 * loading  all is added, and the node is sure   swept
 * any      the device fails, or is in doubt     closed
 * </pre>
 *
 * <p>Loading is a renewal of every lease, a slice at a time, so new blocks go ahead of it. Until
 * the sweep the device may hold <em>strays</em>, which no ledger names. Those stay, unless they are
 * allowed.
 *
 * <p>At a device that cannot be swept, only the ledger can name a ban to the next run. So such a
 * device gets none that the ledger has not synced.
 */
final class DeviceReconciler {
  private static final Logbook LOG = Logbook.of(DeviceReconciler.class);
  private static final int RENEWALS_PER_STEP = 1_000;
  private static final int RENEWALS_PER_LEASE = 3;
  private static final int MOST_NEWLY_ALLOWED = 10_000;
  private static final long LEAST_DOUBT_MILLIS = 5_000;

  /** Loading is some fifteen times as fast. */
  private static final int PIECES_PER_MILLI_OF_DOUBT = 7;

  private static final long FIRST_RETRY_MILLIS = 250;
  private static final long LONGEST_RETRY_MILLIS = 5_000;

  private static final long LOOK_AT_LEDGER_MILLIS = 50;
  private static final long SLOW_LEDGER_MILLIS = 5_000;

  private record Noted(long write, long atMillis) {}

  private enum Step {
    CLOSED,
    LOADING,
    SWEPT
  }

  private final String name;
  private final Device device;
  private final Selection selection;
  private final DeviceLedger ledger;
  private final long leaseMillis;
  private final GuessedLifts guessed = new GuessedLifts();
  private final ArrayDeque<Prefix> renewals = new ArrayDeque<>();

  /** Additions that wait for the ledger, oldest first. */
  private final SaltedMap<Prefix, Noted> unsynced = new SaltedMap<>(NodeSalt.SALT);

  /** Removals that the device may not have made. */
  private Collection<Prefix> doubtful;

  /** Networks that have been allowed, and not yet looked for among the strays. */
  private final List<Prefix> newlyAllowed = new ArrayList<>();

  /** Those of the start and of the policy, if nothing else can name the strays that hold them. */
  private final List<Prefix> allowedEarlier = new ArrayList<>();

  /** What an outdated ledger names, at a device that cannot be swept. */
  private final Set<Prefix> lapsed;

  /** While there is nothing to tell, a device is left alone that a restart would then flush. */
  private boolean waitsForNews;

  private final long blindUntilMillis;
  private boolean hasAllowlist;
  private boolean suspectsStrays;
  private Step step = Step.CLOSED;
  private long renewAtMillis;
  private long retryAtMillis;
  private long nextDoubtMillis = Long.MIN_VALUE;
  private long retryMillis = FIRST_RETRY_MILLIS;
  private @Nullable String problem;
  private long failures;

  DeviceReconciler(
      String name,
      Device device,
      Selection selection,
      DeviceLedger ledger,
      long leaseMillis,
      DeviceLedger.Legacy legacy) {
    this.name = name;
    this.device = device;
    this.selection = selection;
    this.ledger = ledger;
    this.leaseMillis = leaseMillis;
    this.doubtful = legacy.lifted();
    this.lapsed = device.canSweep() ? Set.of() : legacy.lapsed();
    this.waitsForNews =
        legacy.isMissing()
            && legacy.held().isEmpty()
            && legacy.lifted().isEmpty()
            && device.dropsStraysAtClose();
    if (legacy.isMissing()) {
      device.expectStrays();
    }
    this.suspectsStrays = legacy.isMissing() || device.canRead();
    this.blindUntilMillis =
        legacy.isMissing() && legacy.lapsed().isEmpty() && !device.canSweep()
            ? Uptime.millis() + leaseMillis
            : Long.MIN_VALUE;
  }

  /** The selection has a new allowlist. At a start, none of its networks counts as added. */
  void allowed(boolean isEmpty, List<Prefix> added) {
    hasAllowlist = !isEmpty;
    if (!added.isEmpty()) {
      retryAtMillis = 0;
    }
    addSome(added, newlyAllowed);
  }

  /** Any of these may have been allowed since the last run. Call it before the first poll. */
  void startsWith(List<Prefix> allowed) {
    if (suspectsStrays && !device.canRead()) {
      addSome(allowed, allowedEarlier);
    }
  }

  /** These flush nothing: a node that gets the policy hears the mesh, and will soon be sure. */
  void allowedByPolicy(List<Prefix> added, boolean sure, long nowMillis) {
    if (!added.isEmpty()) {
      retryAtMillis = 0;
      suspectsStrays = true;
    }
    if (isBlind(nowMillis) || (!sure && device.canSweep() && !device.canRead())) {
      addSome(added, allowedEarlier);
    }
  }

  private static void addSome(List<Prefix> added, List<Prefix> to) {
    added.stream().limit(MOST_NEWLY_ALLOWED - to.size()).forEach(to::add);
  }

  /** Whether the device may hold strays that cannot be named or swept. For any thread. */
  boolean isBlind(long nowMillis) {
    return nowMillis < blindUntilMillis;
  }

  /**
   * Returns when to call again at the latest.
   *
   * @param sure whether the selection is complete, so that all else may go
   */
  long poll(boolean sure, long nowMillis) {
    if (nowMillis < retryAtMillis) {
      return retryAtMillis;
    }
    try {
      return advance(sure, nowMillis);
    } catch (IOException e) {
      return fail(Objects.requireNonNullElse(e.getMessage(), e.toString()), nowMillis);
    } catch (RuntimeException e) {
      if (problem == null) {
        LOG.error("a bug: the {} enforcer failed", name, e);
      }
      return fail("a bug, which the log shows: " + e, nowMillis);
    }
  }

  @Nullable String problem(long nowMillis) {
    if (!unsynced.isEmpty()
        && nowMillis - unsynced.firstEntry().getValue().atMillis > SLOW_LEDGER_MILLIS) {
      return "%d bans wait, since the disk does not take the record of them beside the key; see the log"
          .formatted(unsynced.size());
    }
    return problem != null ? problem : device.complaint(nowMillis);
  }

  long failures() {
    return failures;
  }

  void close() {
    step = Step.CLOSED;
    device.close();
  }

  private long advance(boolean sure, long nowMillis) throws IOException {
    waitsForNews =
        waitsForNews
            && !sure
            && selection.pieces().isEmpty()
            && allowedEarlier.isEmpty()
            && newlyAllowed.isEmpty();
    if (waitsForNews) {
      return Long.MAX_VALUE;
    }
    // Seldom, since a busy neighbour can keep it in doubt, and loading holds up new blocks.
    if (step != Step.CLOSED && nowMillis >= nextDoubtMillis && device.isInDoubt()) {
      nextDoubtMillis =
          nowMillis + LEAST_DOUBT_MILLIS + selection.pieces().size() / PIECES_PER_MILLI_OF_DOUBT;
      suspectsStrays = true;
      close();
    }
    if (step == Step.CLOSED) {
      device.open(nowMillis);
      remove(doubtful, nowMillis);
      step = Step.LOADING;
      renewals.clear();
      renewAtMillis = nowMillis;
    }
    sendDifference(nowMillis);
    ledger.catchUp(selection.pieces());
    sendSynced(List.of(), nowMillis);
    renew(nowMillis);
    if (!renewals.isEmpty()) {
      device.tend(nowMillis);
      return nowMillis;
    }
    freeAllowedStrays(sure, nowMillis);
    device.loaded();
    if (sure && step == Step.LOADING) {
      device.sweep(selection.pieces());
      liftLapsed(_ -> true, nowMillis);
      step = Step.SWEPT;
    }
    if (sure) {
      ledger.vouch(selection.pieces(), System.currentTimeMillis());
    }
    long dueMillis = Math.min(Math.min(renewAtMillis, guessed.dueMillis()), device.tend(nowMillis));
    if (!unsynced.isEmpty()) {
      dueMillis = Math.min(dueMillis, nowMillis + LOOK_AT_LEDGER_MILLIS);
    }
    if (selection.addRoutes(device.takeLongerRoutes())) {
      dueMillis = nowMillis;
    }
    if (problem != null) {
      LOG.info("the {} enforcer works again", name);
      problem = null;
      retryMillis = FIRST_RETRY_MILLIS;
    }
    return dueMillis;
  }

  /** At a device that cannot be swept, only an outdated ledger can name the strays. */
  private void liftLapsed(Predicate<Prefix> isDue, long nowMillis) throws IOException {
    List<Prefix> due = lapsed.stream().filter(isDue).toList();
    if (!due.isEmpty()) {
      remove(due, nowMillis);
      due.forEach(lapsed::remove);
    }
  }

  private void freeAllowedStrays(boolean sure, long nowMillis) throws IOException {
    if (suspectsStrays || !newlyAllowed.isEmpty()) {
      liftLapsed(selection::allowsAnyOf, nowMillis);
    }
    liftWhatMayHold(allowedEarlier, nowMillis);
    allowedEarlier.clear();
    if (isBlind(nowMillis)) {
      liftWhatMayHold(newlyAllowed, nowMillis);
    } else if (!sure && hasAllowlist && (suspectsStrays || !newlyAllowed.isEmpty())) {
      Optional<List<Prefix>> held = device.read();
      if (held.isPresent()) {
        selection.inherit(held.get().stream().filter(selection::allowsAnyOf).toList());
        sendDifference(nowMillis);
      } else if (!newlyAllowed.isEmpty()) {
        // All strays go, since the operator's word counts for more than a block does.
        device.sweep(selection.pieces());
      }
    }
    liftGuesses(guessed.takeDue(nowMillis), nowMillis);
    suspectsStrays = false;
    newlyAllowed.clear();
  }

  /** A stray around a network has one of a few names, unless the node knows which. */
  private void liftWhatMayHold(List<Prefix> networks, long nowMillis) throws IOException {
    var guesses = new ArrayList<Prefix>();
    for (Prefix network : networks) {
      List<Prefix> around = Stream.iterate(network, Prefix::isReportable, Prefix::wider).toList();
      if (around.stream().noneMatch(selection::knows)) {
        guesses.addAll(around);
      }
    }
    if (device.canSweep()) {
      liftGuesses(guesses, nowMillis);
    } else {
      guessed.add(guesses);
    }
  }

  private void liftGuesses(List<Prefix> some, long nowMillis) throws IOException {
    List<Prefix> guesses = some.stream().filter(it -> !selection.pieces().contains(it)).toList();
    if (!guesses.isEmpty()) {
      ledger.note(new Selection.Difference(List.of(), guesses), selection.pieces());
      remove(guesses, nowMillis);
    }
  }

  private void remove(Collection<Prefix> lifted, long nowMillis) throws IOException {
    Set<Prefix> wanted = selection.pieces();
    device.change(
        List.of(), lifted.stream().filter(piece -> !wanted.contains(piece)).toList(), nowMillis);
  }

  private void sendDifference(long nowMillis) throws IOException {
    Selection.Difference difference = selection.takeDifference();
    doubtful = difference.removed();
    if (!difference.isEmpty()) {
      ledger.note(difference, selection.pieces());
      if (device.canSweep()) {
        device.change(difference.added(), difference.removed(), nowMillis);
      } else {
        var noted = new Noted(ledger.lastWrite(), nowMillis);
        difference.removed().forEach(unsynced::remove);
        difference.added().forEach(piece -> unsynced.put(piece, noted));
        sendSynced(difference.removed(), nowMillis);
      }
    }
    ledger.note(
        new Selection.Difference(selection.takeOfNewOrigin(), List.of()), selection.pieces());
  }

  /** Sends the additions that the ledger has by now, with these removals. */
  private void sendSynced(List<Prefix> removed, long nowMillis) throws IOException {
    var added = new ArrayList<Prefix>();
    while (!unsynced.isEmpty() && ledger.hasSynced(unsynced.firstEntry().getValue().write)) {
      added.add(unsynced.pollFirstEntry().getKey());
    }
    if (!added.isEmpty() || !removed.isEmpty()) {
      device.change(added, removed, nowMillis);
    }
  }

  private void renew(long nowMillis) throws IOException {
    Set<Prefix> wanted = selection.pieces();
    if (renewals.isEmpty() && nowMillis >= renewAtMillis) {
      renewals.addAll(wanted);
      renewAtMillis = nowMillis + leaseMillis / RENEWALS_PER_LEASE;
    }
    var slice = new ArrayList<Prefix>();
    // A list has no leases to renew, and must not be written while it has only a slice.
    int most = device.endsLeases() ? RENEWALS_PER_STEP : Integer.MAX_VALUE;
    while (slice.size() < most && !renewals.isEmpty()) {
      Prefix piece = renewals.remove();
      if (wanted.contains(piece) && !unsynced.containsKey(piece)) {
        slice.add(piece);
      }
    }
    if (!slice.isEmpty()) {
      device.change(slice, List.of(), nowMillis);
    }
  }

  private long fail(String reason, long nowMillis) {
    if (!reason.equals(problem)) {
      LOG.warn("the {} enforcer is broken, and will be retried: {}", name, reason);
    }
    close();
    suspectsStrays = true;
    problem = reason;
    failures++;
    retryAtMillis = nowMillis + retryMillis;
    retryMillis = Math.min(2 * retryMillis, LONGEST_RETRY_MILLIS);
    return retryAtMillis;
  }
}
