package repmesh.core;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.pool.Pool;
import repmesh.core.pool.State;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Reporter;
import repmesh.core.sync.CatchUp;
import repmesh.core.table.Salt;
import repmesh.core.trust.Trust;
import repmesh.core.trust.Weights;

/**
 * What this node has made of the news: the pool, and the credibility that weighs it. It keeps the
 * two in step, saves them, and trades them with nodes that catch up.
 */
public final class Judgement implements CatchUp.Learner {
  private static final int TRUST_PART = CatchUp.CREDIBILITY;
  private static final int FIRST_POOL_PART = TRUST_PART + 1;
  private static final int LAST_PART = TRUST_PART + Pool.SNAPSHOT_PARTS;
  private static final long CHECKPOINT_MILLIS = 5_000;
  private static final int PROMPT_BYTES_PER_MILLI = 20;

  private final Self self;
  private final LongSupplier papersDigest;
  private final Pool pool;
  private final Trust trust;
  private final Every checkpoint = new Every(CHECKPOINT_MILLIS / LAST_PART);
  private final @Nullable Hash[] saved = new Hash[LAST_PART + 1];
  private Weights weights;
  private int checkpoints;
  private boolean restored;
  private boolean fresh;

  /** Whether the peers' word on credibility has been taken since the node last fell behind. */
  private boolean hasAdopted;

  private boolean blocksChanged;
  private long saveBlocksAtMillis;

  public Judgement(Self self, Rules rules, LongSupplier papersDigest, Pool.Listener listener) {
    this.self = self;
    this.papersDigest = papersDigest;
    this.pool =
        new Pool(
            rules,
            self.roster(),
            self.number(),
            self.disk().scratch(),
            self.random(),
            (prefix, from, to) -> {
              blocksChanged |= from == State.BLOCK || to == State.BLOCK;
              listener.changed(prefix, from, to);
            });
    this.trust = new Trust(self.directory(), pool, Salt.draw(self.random()));
    byte[] learned = self.disk().load(name(TRUST_PART));
    if (learned != null) {
      trust.restore(learned);
    }
    this.weights = trust.weights();
    pool.reweigh(weights, self.nowMillis());
  }

  public Pool pool() {
    return pool;
  }

  Trust trust() {
    return trust;
  }

  public void count(Header header, News news) {
    pool.count(header.reporter(), header.stampMillis(), news, self.nowMillis());
    if (news.size() > 0) {
      int seat = self.directory().get(header.reporter()).seat();
      trust.count(seat, header.stampMillis(), news, self.nowMillis());
    }
  }

  @Override
  public void setFresh(boolean fresh) {
    this.fresh = fresh;
    if (fresh) {
      pool.open(self.nowMillis());
    } else {
      hasAdopted = false;
      pool.lag();
    }
  }

  void directoryChanged() {
    trust.admit(self.directory());
    reweigh();
    pool.admit(self.roster(), self.nowMillis());
  }

  /**
   * A fork is held against the key, since whoever has stolen an old one can make it at any time.
   */
  void forked(Reporter reporter) {
    pool.forked(reporter.number(), self.nowMillis());
    trust.forked(reporter.number());
    reweigh();
  }

  /** A whole tick at once. */
  public void tick() {
    beginTick();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = step();
    }
  }

  void beginTick() {
    // By a wrong clock, saved blocks would expire and credibility would fade.
    if (self.knowsTheTimeRoughly()) {
      restoreOnce();
      if (!hasAdopted && pool.hasBeenAway(self.nowMillis())) {
        trust.adjourn(self.nowMillis());
      } else {
        trust.beginTick(self.nowMillis());
      }
      reweigh();
      if (checkpoint.isDue(self.uptimeMillis())) {
        save(TRUST_PART + checkpoints++ % LAST_PART);
      }
      saveChangedBlocks();
    }
    pool.beginTick(self.nowMillis());
  }

  /** Does a little of what the last tick has left, and tells whether there is more. */
  boolean step() {
    boolean trustHasMore = trust.step(self.nowMillis());
    reweigh();
    return pool.step(self.nowMillis()) || trustHasMore;
  }

  void checkpoint() {
    IntStream.rangeClosed(TRUST_PART, LAST_PART).forEach(this::save);
  }

  /** What a node that catches up is shown. */
  public byte[] show(int part, int parts) {
    int first = part - CatchUp.FIRST_SLICE;
    return first < 0 ? trust.snapshot() : pool.slices(first, Math.min(parts, Pool.SLICES - first));
  }

  @Override
  public int lastPart() {
    return TRUST_PART + Pool.SLICES;
  }

  @Override
  public void adopt(int part, List<byte[]> snapshots, int liarsAtMost) {
    if (part != TRUST_PART) {
      pool.adopt(snapshots, liarsAtMost, self.nowMillis());
    } else if (fresh) {
      trust.align(snapshots, liarsAtMost, self.nowMillis());
    } else {
      trust.adopt(snapshots, liarsAtMost, self.nowMillis());
      hasAdopted = true;
      reweigh();
    }
  }

  @Override
  public boolean settle() {
    return pool.settle(self.nowMillis());
  }

  @Override
  public boolean isWhole() {
    return pool.isWhole(self.nowMillis());
  }

  @Override
  public long delayMillis() {
    return pool.scales().delayMillis();
  }

  @Override
  public void wholeUntil(long meshMillis) {
    pool.scales().wholeUntil(meshMillis);
  }

  @Override
  public boolean isCurrent() {
    return pool.scales().isCurrent(self.nowMillis());
  }

  @Override
  public long papersDigest() {
    return papersDigest.getAsLong();
  }

  @SuppressWarnings("ReferenceEquality")
  private void reweigh() {
    if (trust.weights() != weights) {
      weights = trust.weights();
      pool.reweigh(weights, self.nowMillis());
    }
  }

  private void restoreOnce() {
    for (int part = FIRST_POOL_PART; !restored && part <= LAST_PART; part++) {
      byte[] held = self.disk().load(name(part));
      if (held != null) {
        pool.restore(held, self.nowMillis());
      }
    }
    restored = true;
  }

  /**
   * Replayed news may not make the same block again, if weights or seats have changed meanwhile. So
   * blocks are saved at once, for as long as that is cheap.
   */
  private void saveChangedBlocks() {
    if (blocksChanged && self.uptimeMillis() >= saveBlocksAtMillis) {
      blocksChanged = false;
      int bytes = IntStream.rangeClosed(FIRST_POOL_PART, LAST_PART).map(this::save).sum();
      saveBlocksAtMillis = self.uptimeMillis() + bytes / PROMPT_BYTES_PER_MILLI;
    }
  }

  /** Returns the size of the part. */
  private int save(int part) {
    if (!restored) {
      return 0;
    }
    byte[] bytes = part == TRUST_PART ? trust.checkpoint() : pool.snapshot(part - FIRST_POOL_PART);
    Hash hash = Hash.of(bytes);
    if (!hash.equals(saved[part]) && self.disk().failure() == null) {
      saved[part] = hash;
      self.disk().save(name(part), bytes);
      self.disk().syncSoon(() -> {});
    }
    return bytes.length;
  }

  private static String name(int part) {
    return part == TRUST_PART ? "trust" : "pool-" + (part - FIRST_POOL_PART);
  }
}
