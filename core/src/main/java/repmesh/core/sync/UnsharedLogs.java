package repmesh.core.sync;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Wire;

/**
 * The logs that this node has followed further than most of its sample that answer, and cannot pass
 * on, since it no longer has the page that they need next. A liar who gives its pages to no witness
 * can bring that about, and would then have a vote that only a few nodes count.
 */
final class UnsharedLogs {
  private final Self self;
  private final Gossip gossip;
  private final Scales scales;
  private BitSet logs = new BitSet();

  UnsharedLogs(Self self, Gossip gossip, Scales scales) {
    this.scales = scales;
    this.self = self;
    this.gossip = gossip;
  }

  BitSet logs() {
    return logs;
  }

  /** Takes a sample's {@link MissingPages#heads}. */
  void compare(Collection<byte[]> answers, int liarsAtMost) {
    List<long[]> claims = answers.stream().flatMap(answer -> read(answer).stream()).toList();
    int tooFew = Math.max(liarsAtMost, claims.size() / 2);
    var found = new BitSet();
    var numbers = new LongArrayList(claims.size());
    for (Header head : gossip.logs().headsThatCanBePulled()) {
      int log = head.reporter();
      if (claims.size() > tooFew
          && log != self.number()
          && !Reporter.isGuest(log)
          && self.directory().get(log).isSeated()) {
        numbers.clear();
        claims.forEach(heads -> numbers.add(heads[log]));
        numbers.unstableSort(null);
        long byMost = numbers.getLong(tooFew);
        found.set(log, byMost < head.number() && !gossip.canServe(log, byMost + 1));
      }
    }
    // With more than can be liars', it is the sample that is behind.
    if (!scales.mayAllBeLiars(found.stream())) {
      found.and(logs);
    }
    logs = found;
  }

  /** By row of the roster. */
  private Optional<long[]> read(byte[] answer) {
    try {
      var heads = new long[self.roster().rows().size()];
      for (Position head :
          ByteReader.decode(answer, in -> in.list(Reporter.LIMIT, Wire::readPosition))) {
        if (head.reporter() < heads.length) {
          heads[head.reporter()] = head.number();
        }
      }
      return Optional.of(heads);
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }
}
