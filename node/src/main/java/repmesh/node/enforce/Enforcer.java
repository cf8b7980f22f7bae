package repmesh.node.enforce;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.node.config.Enforcing;
import repmesh.node.crypto.NodeSalt;
import repmesh.node.enforce.device.Device;
import repmesh.node.enforce.device.Uptime;
import repmesh.node.logbook.Logbook;

/**
 * One enforcer and its thread. It starts from what the last run enforced, and takes nothing back
 * but what is allowed until it is <em>sure</em>: the node has caught up, or has run for a lease.
 * What its ledger names goes sooner, a lease after the node last was fresh. So do the ledger's
 * pooled blocks and denies soon after the node is fresh, since those wait for no evidence.
 *
 * <p>A firewall cannot say stale. So while the node has never had the whole policy, and with it the
 * allows, its decisions wait. They also wait while it lacks a seat's address to spare.
 */
final class Enforcer {
  private static final Logbook LOG = Logbook.of(Enforcer.class);

  /** A burst goes to the device in batches, while a lone block goes at once. */
  private static final Duration BREATH = Duration.ofMillis(2);

  private static final long LONGEST_SLEEP_MILLIS = 1_000;
  private static final Duration LAST_WORK = Duration.ofSeconds(2);

  /** A block is owed within this time, so one step that takes longer is a fault. */
  static final long HUNG_MILLIS = 10_000;

  private static final long IDLE = Long.MAX_VALUE;
  private static final String STOPPED = "it has stopped; restart the node";

  private final Enforcing.Plan plan;
  private final boolean limits;
  private final Mailbox mailbox = new Mailbox();
  private final Selection selection;
  private final DeviceReconciler reconciler;
  private final DeviceLedger ledger;
  private final @Nullable Weigher weigher;
  private final Thread thread;
  private final long sureAtMillis;
  private long lapseAtMillis;
  private long trustPooledAtMillis = Long.MAX_VALUE;
  private final boolean hasLedger;
  private final Map<Prefix, State> waiting = new SaltedMap<>(NodeSalt.SALT);
  private volatile @Nullable String reasonToWait;
  private volatile boolean sure;
  private volatile Health health;
  private volatile long busySinceMillis = IDLE;

  Enforcer(
      Enforcing.Plan plan,
      Device device,
      DeviceLedger ledger,
      long leaseMillis,
      Weigher.Scales scales) {
    long wallMillis = System.currentTimeMillis();
    DeviceLedger.Legacy found =
        ledger.read(wallMillis, plan.shadow(), device.canSweep() ? 0 : leaseMillis);
    long leftMillis = found.vouchedMillis() + leaseMillis - wallMillis;
    // Both copies may have been put back, so their age is no reason to sweep.
    DeviceLedger.Legacy legacy = !plan.shadow() && leftMillis <= 0 ? found.asLapsed() : found;
    List<Prefix> leftovers =
        Stream.concat(legacy.held().stream(), legacy.lifted().stream()).toList();
    this.plan = plan;
    this.limits = device.limits();
    this.ledger = ledger;
    this.hasLedger = !legacy.isMissing();
    this.lapseAtMillis = Uptime.millis() + leftMillis;
    this.sureAtMillis = plan.shadow() ? lapseAtMillis : Uptime.millis() + leaseMillis;
    this.selection = new Selection(plan.cap(), legacy.held(), legacy.origins());
    ledger.takeOriginsFrom(selection::originOf);
    this.reconciler =
        new DeviceReconciler(
            plan.name(),
            plan.shadow() ? device.inShadow(leftovers) : device,
            selection,
            ledger,
            leaseMillis,
            legacy);
    this.weigher =
        plan.cap() == Enforcing.NO_CAP ? null : new Weigher(selection, scales, mailbox::send);
    this.health = new Health(plan.name(), plan.shadow(), 0, 0, null, 0);
    this.thread = Thread.ofPlatform().daemon().name("enforce-" + plan.name()).unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  String name() {
    return plan.name();
  }

  Health health() {
    return health(Uptime.millis());
  }

  /** Unlike a broken device, this is not retried. */
  boolean hasDied() {
    return mailbox.isAbandoned();
  }

  /** A thread that hangs cannot say so itself. */
  Health health(long nowMillis) {
    Health last = health;
    if (hasDied()) {
      return last.withProblem(STOPPED);
    }
    return busySinceMillis < nowMillis - HUNG_MILLIS
        ? last.withProblem("it has hung for over 10 s; check its device")
        : last;
  }

  /** On the core's thread. */
  void changed(Prefix prefix, State from, State to) {
    if (plan.states().contains(State.LOCAL) || (from != State.LOCAL && to != State.LOCAL)) {
      post(prefix, from, to);
    }
  }

  /** A local block must not hide a weaker state from a device that takes only that. */
  void changedBeneathLocal(Prefix prefix, State from, State to) {
    if (!plan.states().contains(State.LOCAL)) {
      post(prefix, from, to);
    }
  }

  /** By then the node will have told of all its pooled blocks and denies. */
  void trustPooledBlocksIn(long millis) {
    long atMillis = Uptime.millis() + millis;
    mailbox.send(() -> trustPooledAtMillis = Math.min(trustPooledAtMillis, atMillis));
  }

  private void post(Prefix prefix, State from, State to) {
    if (chosen(from) != chosen(to)) {
      mailbox.changed(prefix, chosen(from), chosen(to));
    }
  }

  /** The node has caught up, and has told of all that it has decided. */
  void caughtUp() {
    mailbox.send(this::becomeSure);
  }

  /** It adds no block while there is a reason. Give it all allows before it hears of none. */
  void waitFor(@Nullable String reason) {
    if (reason != null) {
      reasonToWait = reason;
    }
    mailbox.send(() -> {
      reasonToWait = reason;
      if (reason == null) {
        waiting.forEach(this::decide);
        waiting.clear();
      }
    });
  }

  /** The networks of the first allowlist. Call it before {@link #start()}. */
  void startsWith(List<Prefix> allowed) {
    reconciler.startsWith(allowed);
  }

  /** The allowlist with which the node starts. */
  void allow(Allowlist allowlist) {
    allow(allowlist, List.of());
  }

  /** {@code added} are the networks that the operator has just put on it. */
  void allow(Allowlist allowlist, List<Prefix> added) {
    mailbox.allow(allowlist, () -> reconciler.allowed(allowlist.isEmpty(), added));
  }

  /** {@code added} are new to this run, but may have been signed long ago. */
  void allowByPolicy(Allowlist allowlist, List<Prefix> added) {
    mailbox.allow(
        allowlist,
        () -> {
          reconciler.allowed(allowlist.isEmpty(), List.of());
          reconciler.allowedByPolicy(added, sure, Uptime.millis());
        });
  }

  /** Why an allowed network may still be dropped, or null. */
  @Nullable String obstacle() {
    String problem = health().problem();
    if (problem != null) {
      return "The %s enforcer is broken, and may still drop it: %s".formatted(name(), problem);
    }
    return reconciler.isBlind(Uptime.millis())
        ? "This node's data folder is new. If it replaces one, restart the bouncers: they may hold"
            + " bans within this network that the node can no longer name."
        : null;
  }

  /** Whether {@link #pieces()} may lack what an earlier run enforced. */
  boolean isPartial() {
    return !hasLedger && !sure;
  }

  /** What the device is to hold, in order. */
  CompletableFuture<List<Prefix>> pieces() {
    return CompletableFuture.supplyAsync(() -> List.copyOf(selection.pieces()), mailbox::send)
        .thenApplyAsync(pieces -> pieces.stream().sorted().toList());
  }

  /** Sends what is still in the mail, if that is quick. */
  void stop() throws InterruptedException {
    mailbox.close();
    if (thread.isAlive() && !thread.join(LAST_WORK)) {
      thread.interrupt();
    }
  }

  /**
   * A device either limits or blocks. A deny is the operators' own word, so all that block get it.
   * What is limited or early is also watched, and stays with a device that takes every watch.
   */
  private State chosen(State state) {
    if (limits) {
      return state == State.LIMIT ? state : State.NONE;
    }
    if (state == State.DENIED || (state != State.LIMIT && plan.states().contains(state))) {
      return state;
    }
    return state == State.LIMIT || state == State.EARLY ? chosen(State.WATCH) : State.NONE;
  }

  private void run() {
    try {
      long dueMillis = 0;
      for (boolean last = false; !last; ) {
        Mailbox.Mail mail =
            mailbox.take(Math.min(dueMillis - Uptime.millis(), LONGEST_SLEEP_MILLIS));
        busySinceMillis = Uptime.millis();
        mail.moves().forEach((prefix, move) -> decide(prefix, move.to()));
        if (mail.allowlist() != null) {
          selection.allow(mail.allowlist());
        }
        mail.errands().forEach(Runnable::run);
        dueMillis = work(Uptime.millis());
        busySinceMillis = IDLE;
        last = mail.last();
        Thread.sleep(BREATH);
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    } catch (RuntimeException | Error e) {
      mailbox.abandon();
      LOG.error("a bug: the " + name() + " enforcer has stopped; restart the node", e);
    } finally {
      reconciler.close();
      ledger.finish();
      health = health.withProblem(STOPPED);
      busySinceMillis = IDLE;
    }
  }

  private void decide(Prefix prefix, State state) {
    if (reasonToWait != null && state != State.NONE) {
      waiting.put(prefix, state);
      return;
    }
    if (reasonToWait != null) {
      waiting.remove(prefix);
    }
    selection.decide(prefix, state);
    if (weigher != null) {
      weigher.decided(prefix, state);
    }
  }

  private long work(long nowMillis) {
    if (nowMillis >= lapseAtMillis) {
      lapseAtMillis = Long.MAX_VALUE;
      selection.disinherit();
      if (!sure) {
        ledger.lapse(System.currentTimeMillis());
      }
    }
    if (nowMillis >= trustPooledAtMillis) {
      trustPooledAtMillis = Long.MAX_VALUE;
      selection.disinheritPooled();
    }
    if (!sure && reasonToWait == null && nowMillis >= sureAtMillis) {
      becomeSure();
    }
    long weighAtMillis = weigher == null ? Long.MAX_VALUE : weigher.poll(nowMillis);
    long supplyAtMillis = reconciler.poll(sure, nowMillis);
    String problem = reconciler.problem(nowMillis);
    health = measure(problem == null && !waiting.isEmpty() ? reasonToWait : problem);
    return Math.min(weighAtMillis, supplyAtMillis);
  }

  private void becomeSure() {
    sure = true;
    selection.disinherit();
  }

  private Health measure(@Nullable String problem) {
    return new Health(
        plan.name(),
        plan.shadow(),
        selection.pieces().size(),
        selection.leftOut(),
        problem,
        reconciler.failures());
  }
}
