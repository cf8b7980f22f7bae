package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.FoundAttacks.Found;
import repmesh.core.host.Disk;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.time.MeshClock;

/**
 * The quorums that this node showed and could not get certified, because it stopped or was stale.
 * An accuser may have lost its weight since, so the node's record stands for the evidence. These
 * are only claimed and endorsed: too few other seats may have them.
 */
final class RecordedAttacks {
  private final SavedList file;
  private final FoundAttacks attacks;
  private final Freshness freshness;
  private final MeshClock clock;
  private final Map<Prefix, Found> recorded;
  private long partialUptimeMillis;

  RecordedAttacks(
      Disk disk, FoundAttacks attacks, Freshness freshness, MeshClock clock, Salt salt) {
    file = new SavedList(disk, "waiting-attacks");
    this.attacks = attacks;
    this.freshness = freshness;
    this.clock = clock;
    recorded = new SaltedMap<>(salt);
  }

  /** Comes after the weights of the saved history. */
  void load() {
    file.load(
        in -> recorded.put(Prefix.read(in), new Found(in.number(), in.number(), NEVER, NEVER)));
  }

  /** Comes just before the weights change at a node that is not fresh. */
  void keepWhatIsShown() {
    shown().forEach(each -> recorded.put(each.getKey(), each.getValue()));
    partialUptimeMillis = clock.uptimeMillis();
  }

  /** What was found since then went by debts or seats that the mesh had left. */
  void forgetSince(long outdatedMillis) {
    recorded
        .values()
        .removeIf(it -> Math.max(it.foundMillis(), it.quorumMillis()) >= outdatedMillis);
  }

  /** A renewal's life runs from when it was found, since its verdicts may have had a longer one. */
  boolean bearsOut(Prefix prefix, long quorumMillis) {
    Found found = recorded.get(prefix);
    return found != null
        && quorumMillis <= found.quorumMillis()
        && !attacks.isRuledOut(
            prefix,
            quorumMillis,
            attacks.renews(prefix, found)
                ? Math.max(quorumMillis, found.foundMillis())
                : quorumMillis);
  }

  Stream<Finding> toClaim() {
    recorded.entrySet().removeIf(it -> !bearsOut(it.getKey(), it.getValue().quorumMillis()));
    return recorded.entrySet().stream()
        .filter(it -> attacks.waitingMillis(it.getKey()) < it.getValue().quorumMillis())
        .map(it -> attacks.findingOf(it.getKey(), it.getValue().quorumMillis()));
  }

  void tick() {
    if (!freshness.isWhole()) {
      partialUptimeMillis = clock.uptimeMillis();
    } else if (clock.uptimeMillis() - partialUptimeMillis > Timing.PROMISE_MILLIS) {
      recorded.clear();
    }
    file.saveIfDue(clock.uptimeMillis(), this::toSave);
  }

  void save() {
    file.save(toSave());
  }

  private Stream<Consumer<ByteWriter>> toSave() {
    return Stream.concat(recorded.entrySet().stream(), shown())
        .map(each ->
            out -> {
              each.getKey().write(out);
              out.number(each.getValue().quorumMillis());
              out.number(each.getValue().foundMillis());
            });
  }

  /** A node in a minority may have missed a roster. */
  private Stream<Map.Entry<Prefix, Found>> shown() {
    return attacks
        .shown()
        .filter(each -> {
          Found before = recorded.get(each.getKey());
          return each.getValue().foundMillis() < freshness.heardMostMillis() + Timing.SPREAD_MILLIS
              && (before == null || before.quorumMillis() < each.getValue().quorumMillis());
        });
  }
}
