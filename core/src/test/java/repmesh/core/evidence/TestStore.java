package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;
import repmesh.core.trust.Weights;

/** A store with a clock of its own, whose seats are dealt out to ten sites. */
final class TestStore {
  static final long START_MILLIS = 1_800_000_000_000L;
  static final long TICK_MILLIS = 50;

  final Scales scales;
  final EvidenceStore store;

  /** The watches as the listener knows them. */
  final Set<Prefix> announced = new TreeSet<>();

  long nowMillis = START_MILLIS;

  TestStore(Rules rules, int seats, long salt) {
    var applicants =
        IntStream.range(0, seats)
            .mapToObj(n -> new Roster.Applicant(key(n), "seat-" + n, "site-" + n % 10, "host:1"))
            .toList();
    scales = new Scales(rules, Roster.found(new Charter("test", List.of(key(-1)), 1), applicants));
    store = new EvidenceStore(rules, scales, new Salt(salt), this::flipped);
    reweigh(_ -> Weights.FULL);
  }

  void reweigh(IntUnaryOperator weightOfSeat) {
    int[] weights = IntStream.range(0, scales.seats().count()).map(weightOfSeat).toArray();
    scales.reweigh(new Weights(weights), nowMillis);
  }

  int accuse(Prefix prefix, int seat) {
    return store.add(prefix, Stance.ATTACK, seat, 100, nowMillis, nowMillis);
  }

  void pass(long millis) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      nowMillis += TICK_MILLIS;
      store.tick(nowMillis);
    }
  }

  Set<Prefix> reaching(int bound) {
    var found = new TreeSet<Prefix>();
    for (int shard = 0; shard < store.shardCount(); shard++) {
      store.forEachReaching(shard, bound, prefix -> assertThat(found.add(prefix)).isTrue());
    }
    return found;
  }

  private void flipped(Prefix prefix, boolean watched) {
    assertThat(watched ? announced.add(prefix) : announced.remove(prefix)).isTrue();
    assertThat(store.isWatched(prefix)).isEqualTo(watched);
  }

  private static Key key(int number) {
    return new Key(ByteBuffer.allocate(Key.BYTES).putInt(number).array());
  }
}
