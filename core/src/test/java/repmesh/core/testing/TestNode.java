package repmesh.core.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.State;
import repmesh.core.host.Clock;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.host.PeerLinks;
import repmesh.core.host.Signatures;
import repmesh.core.host.Worker;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;
import repmesh.core.status.Condition;

/** One machine of a {@link TestMesh}. */
public final class TestNode implements MeshCore.Listener, Clock, PeerLinks {
  /** A change that the node announced. */
  public record Change(long atMillis, Prefix prefix, State from, State to) {}

  private static final String HISTORY_VALUES =
      "certificates-.*|inherited-tips|forks|is-complete|old-votes-.*|vouched-.*";

  private final TestMesh mesh;
  private final int number;
  private final Signer signer;
  private final @Nullable Invitation invitation;
  private final MemoryFolder data = new MemoryFolder(this::afterSync);
  private final MemoryFolder besideKey = new MemoryFolder(this::afterSync);
  private final MemoryFolder bootScoped = new MemoryFolder(done -> later(0, done));
  private final List<Change> changes = new ArrayList<>();
  private final List<Condition> conditions = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private SignedRoster roster;
  private @Nullable MeshCore core;
  private long heapBytes = Machine.USUAL_HEAP_BYTES;
  private long pollDueMillis = Long.MAX_VALUE;
  private long pausedUntilMillis;
  private long lastSyncMillis;
  private long syncMillis = 2;
  private long frameMillis;
  private long readUntilMillis;
  private long checks;
  private double checkMillis;
  private double checkingUntilMillis;
  private long idleMillis;
  private long clockErrorMillis;
  private long frozenMillis;
  private long reportedFrozenMillis;
  private boolean isFlooded;
  private boolean readsInTurns;

  TestNode(
      TestMesh mesh,
      int number,
      Signer signer,
      SignedRoster roster,
      @Nullable Invitation invitation) {
    this.mesh = mesh;
    this.number = number;
    this.signer = signer;
    this.roster = roster;
    this.invitation = invitation;
    besideKey.save("tail", new byte[0]);
    besideKey.flush();
  }

  public int number() {
    return number;
  }

  public MeshCore core() {
    return Objects.requireNonNull(core, "the node is down");
  }

  public boolean isRunning() {
    return core != null;
  }

  public SignedRoster roster() {
    return roster;
  }

  public MemoryFolder data() {
    return data;
  }

  public MemoryFolder besideKey() {
    return besideKey;
  }

  public List<Change> changes() {
    return changes;
  }

  /** Those that the listener has heard of. */
  public List<Condition> conditions() {
    return conditions;
  }

  public List<String> warnings() {
    return warnings;
  }

  /** With these a test signs as the node's thief. */
  public Signatures signatures() {
    return new Signatures(roster.roster().meshId(), signer, FakeSigner.VERIFIER);
  }

  public State stateOf(Prefix prefix) {
    return core().decisions().decide(prefix).state();
  }

  /** The list gets the outcome once there is one. */
  public List<Outcome> post(@Nullable String idempotencyKey, Entry... entries) {
    var outcome = new ArrayList<Outcome>();
    core().post(List.of(entries), idempotencyKey, outcome::add);
    pollAt(mesh.nowMillis());
    return outcome;
  }

  /** The list gets the answer once there is one. */
  public List<Reading> read(int log, long fromSeq, int limit, boolean local) {
    var answer = new ArrayList<Reading>();
    core().read(log, fromSeq, limit, local, answer::add);
    pollAt(mesh.nowMillis());
    return answer;
  }

  /** From its next start on. */
  public void haveHeap(long bytes) {
    heapBytes = bytes;
  }

  public void start() {
    var keyFolder =
        new KeyFolder(
            besideKey.sideRecord("tail"),
            besideKey.sideRecord("marks"),
            besideKey.sideRecord("kept"),
            besideKey.sideRecord("keys"),
            besideKey.sideRecord("roster"),
            besideKey.sideRecord("time"),
            besideKey.sideRecord("policy"),
            besideKey,
            besideKey,
            bootScoped.sideRecord("marker"),
            bootScoped.sideRecord("time"));
    var machine =
        new Machine(
            this,
            this,
            data,
            data,
            keyFolder,
            signer,
            new CountingVerifier(),
            new FakeTagging(),
            mesh.random().split(),
            Worker.AT_ONCE,
            heapBytes);
    core = new MeshCore(machine, mesh.rules(), roster, invitation, this);
    pollDueMillis = Long.MAX_VALUE;
    pollAt(mesh.nowMillis());
  }

  /** Ends the process. The machine runs on, so nothing that was written is lost. */
  public void kill() {
    core = null;
    pausedUntilMillis = 0;
    List.of(data, besideKey, bootScoped).forEach(MemoryFolder::flush);
    mesh.dropBrokenLinks();
  }

  public void stop(boolean losesPower) {
    if (losesPower) {
      cutPower();
    } else {
      kill();
    }
  }

  /** The rest of that folder stays. Only while it is down. */
  public void loseHistoryBesideKey() {
    MemoryFolder.Content files = besideKey.backup();
    files.records().clear();
    files.values().keySet().removeIf(name -> name.matches(HISTORY_VALUES));
    besideKey.restore(files);
  }

  /** As a new key on that node's machine: it gets the data folder and the old key's files. */
  public void takeOverMachineOf(TestNode former) {
    data.restore(former.data.backup());
    MemoryFolder.Content files = former.besideKey.backup();
    files.values().keySet().removeIf(name -> !name.matches(HISTORY_VALUES));
    files.values().putAll(besideKey.backup().values());
    besideKey.restore(files);
  }

  /** Loses what was not synced, and the boot marker. */
  public void cutPower() {
    var runs = new TreeMap<>(data.runs().files());
    data.restore(data.backup());
    data.runs().files().putAll(runs);
    besideKey.restore(besideKey.backup());
    bootScoped.wipe();
    kill();
  }

  public void pause(long millis) {
    pausedUntilMillis = mesh.nowMillis() + millis;
  }

  /** Its uptime stands still. Until it wakes, nothing may be asked of it. */
  public void suspend(long millis, boolean isReported) {
    pause(millis);
    frozenMillis += millis;
    reportedFrozenMillis += isReported ? millis : 0;
  }

  @Override
  public OptionalLong suspendedMillis() {
    return OptionalLong.of(reportedFrozenMillis);
  }

  @Override
  public OptionalLong sinceBootMillis() {
    return OptionalLong.of(uptimeMillis() + reportedFrozenMillis);
  }

  /** Liars' frames always wait from now on, though everyone else's get their turn. */
  public void flood() {
    isFlooded = true;
  }

  public void takeForEachSync(long millis) {
    syncMillis = millis;
  }

  public void takeForEachFrame(long millis) {
    frameMillis = millis;
  }

  /**
   * It does nothing else while it checks a signature. A page of its own spool costs an eighth of
   * that, as on a real node (journal/slow-refill.md).
   */
  public void checkEachSecond(double signatures) {
    checkMillis = 1_000 / signatures;
    data.onEachReplayedPage(() -> work(checkMillis / 8));
  }

  /**
   * A real node reads its links in turns, so its ticks and all else overtake relays and refills.
   */
  public void readInTurns() {
    readsInTurns = true;
  }

  public long signaturesChecked() {
    return checks;
  }

  /** A run key's signature costs as much here as any other. */
  private final class CountingVerifier implements Verifier {
    @Override
    public boolean verify(Key key, byte[] message, byte[] signature) {
      count();
      return FakeSigner.VERIFIER.verify(key, message, signature);
    }

    @Override
    public @Nullable Opened open(Key owner, Hash mesh, RunKey key, byte[] signature) {
      count();
      return FakeSigner.VERIFIER.open(owner, mesh, key, signature);
    }

    private void count() {
      checks++;
      work(checkMillis);
    }
  }

  private void work(double millis) {
    if (millis > 0) {
      if (!isChecking()) {
        idleMillis = mesh.nowMillis();
        checkingUntilMillis = (double) idleMillis;
      }
      checkingUntilMillis += millis;
      pausedUntilMillis = Math.max(pausedUntilMillis, (long) checkingUntilMillis);
    }
  }

  private boolean isChecking() {
    return checkingUntilMillis >= mesh.nowMillis();
  }

  /** Queues a frame, and tells how long it waits to be read. */
  long queueFrame() {
    readUntilMillis = Math.max(readUntilMillis, mesh.nowMillis()) + frameMillis;
    return readUntilMillis - mesh.nowMillis();
  }

  @Override
  public long backlogMillis() {
    long busyMillis = isChecking() ? mesh.nowMillis() - idleMillis : 0;
    return Math.max(Math.max(isFlooded ? 250 : 0, busyMillis), readUntilMillis - mesh.nowMillis());
  }

  public void stepClock(long millis) {
    clockErrorMillis += millis;
  }

  @Override
  public void changed(Prefix prefix, State from, State to) {
    changes.add(new Change(mesh.nowMillis(), prefix, from, to));
  }

  @Override
  public void conditionChanged(Condition condition) {
    conditions.add(condition);
  }

  @Override
  public void caughtUp() {}

  @Override
  public void enrolled(SignedRoster next) {
    roster = next;
  }

  @Override
  public void warn(String message) {
    warnings.add(message);
  }

  @Override
  public long uptimeMillis() {
    return mesh.nowMillis() - TestMesh.START_MILLIS + 37L * number - frozenMillis;
  }

  @Override
  public long wallMillis() {
    return mesh.nowMillis() + clockErrorMillis;
  }

  @Override
  public void send(int peer, byte[] frame) {
    mesh.send(number, peer, frame);
  }

  @Override
  public boolean isUp(int peer) {
    return mesh.isLinked(number, peer);
  }

  @Override
  public boolean isCongested(int peer) {
    return false;
  }

  @Override
  public void admit(Directory directory) {}

  /** Runs on the node's thread, unless this run of the node has ended by then. */
  void later(long delayMillis, Runnable task) {
    later(delayMillis, false, task);
  }

  void later(long delayMillis, boolean mayOvertake, Runnable task) {
    inThisRun(
        delayMillis,
        mayOvertake,
        () -> {
          task.run();
          pollAt(mesh.nowMillis());
        });
  }

  @SuppressWarnings("ReferenceEquality")
  private void inThisRun(long delayMillis, boolean mayOvertake, Runnable task) {
    MeshCore run = core;
    mesh.schedule(
        mesh.nowMillis() + delayMillis,
        mayOvertake && readsInTurns,
        () -> pausedUntilMillis,
        () -> {
          // A core that is still being built has no run yet.
          if (core != null && (run == null || run == core)) {
            task.run();
          }
        });
  }

  private void afterSync(Runnable done) {
    lastSyncMillis = Math.max(lastSyncMillis, mesh.nowMillis() + syncMillis);
    later(lastSyncMillis - mesh.nowMillis(), done);
  }

  private void pollAt(long millis) {
    if (millis >= pollDueMillis) {
      return;
    }
    pollDueMillis = millis;
    inThisRun(
        millis - mesh.nowMillis(),
        true,
        () -> {
          if (pollDueMillis == millis) {
            pollDueMillis = Long.MAX_VALUE;
            pollAt(mesh.nowMillis() + Math.max(1, core().poll() - uptimeMillis()));
          }
        });
  }
}
