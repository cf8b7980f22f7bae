package repmesh.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.News;
import repmesh.core.pool.Pool;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.table.Salt;
import repmesh.core.trust.Trust;

/** Snapshots and checkpoints of pool and credibility. Outvoted, one changes nothing. */
final class SnapshotTarget implements Target {
  private static final long NOW = Cast.START_MILLIS;
  private static final Directory DIRECTORY = new Directory(Cast.SIGNED.roster());

  private record Learner(Pool pool, Trust trust) {
    static Learner blank() {
      var pool =
          new Pool(Rules.DEFAULT, DIRECTORY.roster(), 0, new SplittableRandom(1), (_, _, _) -> {});
      var trust = new Trust(DIRECTORY, pool, new Salt(0));
      pool.reweigh(trust.weights(), NOW);
      return new Learner(pool, trust);
    }

    void adopt(List<byte[]> ofPool, List<byte[]> ofTrust, int liarsAtMost) {
      trust.adopt(ofTrust, liarsAtMost, NOW);
      pool.adopt(ofPool, liarsAtMost, NOW);
      goOn();
    }

    void goOn() {
      trust.tick(NOW + 1_000);
      pool.reweigh(trust.weights(), NOW + 1_000);
      pool.open(NOW + 1_000);
      pool.tick(NOW + 2_000);
    }

    List<byte[]> snapshots() {
      var all = new ArrayList<>(List.of(trust.snapshot(), trust.checkpoint()));
      for (int part = 0; part < Pool.SNAPSHOT_PARTS; part++) {
        all.add(pool.snapshot(part));
      }
      return all;
    }
  }

  private final byte[] honestTrust = seeds().getFirst();

  @Override
  public void take(byte[] input) {
    var outvoted = Learner.blank();
    byte[] noBlocks = {};
    outvoted.adopt(List.of(input, noBlocks, noBlocks), List.of(input, honestTrust, honestTrust), 1);
    assertThat(outvoted.pool.blocks(NOW + 2_000)).isEmpty();
    assertThat(outvoted.trust.weights()).isEqualTo(Learner.blank().trust.weights());

    var believed = Learner.blank();
    believed.adopt(List.of(input), List.of(input), 0);
    Learner.blank().trust.restore(believed.snapshots().get(1));

    var restored = Learner.blank();
    restored.pool.restore(input, NOW);
    try {
      restored.trust.restore(input);
    } catch (MalformedException _) {
      return;
    }
    restored.goOn();
  }

  @Override
  public List<byte[]> seeds() {
    var learner = Learner.blank();
    var news = new News(Cast.VERDICTS.stream().map(News.Item::of).toList(), List.of());
    learner.adopt(List.of(), List.of(), 0);
    for (int seat = 0; seat < Cast.SEATS; seat++) {
      learner.pool.count(seat, NOW, news, NOW + 2_000);
    }
    learner.pool.tick(NOW + 3_000);
    return learner.snapshots();
  }
}
