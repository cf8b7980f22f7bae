package repmesh.lab.arena.play;

import java.util.List;
import java.util.SplittableRandom;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.State;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.table.Salt;
import repmesh.core.trust.Standing;
import repmesh.core.trust.Trust;
import repmesh.core.trust.Weights;

/** The second core's pool and trust, joined as a node joins them. */
final class PrivateScorer implements Scorer {
  private final DecisionEngine pool;
  private final Trust trust;
  private Weights weights;

  PrivateScorer(Cast cast, Blocks blocks, long nowMillis) {
    pool =
        new DecisionEngine(
            Rules.DEFAULT,
            cast.roster(),
            cast.honest().getFirst(),
            new SplittableRandom(0),
            (prefix, from, to) -> {
              if (from == State.BLOCK || to == State.BLOCK) {
                blocks.changed(prefix, to == State.BLOCK);
              }
            });
    trust = new Trust(cast.directory(0), pool, new Salt(0));
    weights = trust.weights();
    pool.reweigh(weights, nowMillis);
    pool.startTally(true, nowMillis);
    pool.setFresh(true, nowMillis);
  }

  Trust trust() {
    return trust;
  }

  @Override
  public void admit(Directory directory) {
    trust.admit(directory);
  }

  @Override
  public void hear(Told page, long nowMillis) {
    pool.count(page.seat(), page.stampMillis(), page.news(), nowMillis);
    trust.count(page.seat(), page.stampMillis(), page.news(), nowMillis);
  }

  @Override
  public void tick(long nowMillis) {
    trust.tick(nowMillis);
    if (!trust.weights().equals(weights) || !trust.weights().isAttestedAs(weights)) {
      weights = trust.weights();
      pool.reweigh(weights, nowMillis);
    }
    pool.tick(nowMillis);
  }

  @Override
  public double weight(int seat) {
    return (double) trust.weights().of(seat) / Weights.FULL;
  }

  @Override
  public List<Standing> standings() {
    return trust.standings();
  }
}
