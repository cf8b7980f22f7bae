package repmesh.lab.hostile;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.MeshNode;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Category;
import repmesh.core.log.Claim;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Position;

/** Attacks on others' memory, queues and time. */
final class Flooding {
  /** Unique local addresses, so never a real network. */
  private static final long ONE_OFFS = 0xfdL << 56;

  private static final List<Long> EDGES = List.of(0L, 1L, 2L, 1L << 48, ByteReader.MAX_NUMBER);

  private Flooding() {}

  static Tactic prefixes(Means means) {
    var batch = new ArrayList<Entry>();
    means.flood(() -> {
      var prefix = new Prefix(true, ONE_OFFS, means.random().nextLong(), 128);
      batch.add(new Entry(Kind.ATTACK, prefix, Category.SCAN, Entry.CERTAIN));
      if (batch.size() >= Math.min(means.pact().floodPerSecond(), MeshNode.MAX_REQUEST)) {
        means.post(List.copyOf(batch));
        batch.clear();
      }
    });
    return Tactic.PASS;
  }

  /** Asks for the most that can be asked, and for things at the edges of every range. */
  static Tactic requests(Means means) {
    means.flood(() -> means.send(means.anyOf(means.peers()), request(means)));
    return Tactic.PASS;
  }

  static Tactic connections(Means means) {
    means.flood(() -> means.sockets().pester(means.anyOf(means.peers())));
    return Tactic.PASS;
  }

  static Tactic readSlowly(Means means) {
    means.every(
        4_000,
        () -> {
          List<Position> all = means.peers().stream().map(log -> new Position(log, 1)).toList();
          for (int peer : means.peers()) {
            means.send(peer, new Message.Follow(means.peers(), true));
            means.send(peer, new Message.Pull(all, 0));
          }
          means.sockets().stopReading(means.random().nextInt(3_500));
        });
    return Tactic.PASS;
  }

  private static Message request(Means means) {
    long edge = means.anyOf(EDGES);
    int small = (int) Math.min(means.anyOf(EDGES), Integer.MAX_VALUE);
    int log = means.anyOf(List.of(means.anyOf(means.peers()), Reporter.LIMIT - 1));
    boolean flag = means.random().nextBoolean();
    return switch (means.random().nextInt(10)) {
      case 0 -> new Message.Pull(List.of(new Position(log, edge)), means.anyOf(EDGES));
      case 1 -> new Message.Fetch(edge, log, flag, edge, small);
      case 2 -> new Message.Follow(List.of(log), flag);
      case 3 ->
          flag
              ? new Message.AskSummary(
                  edge, means.anyOf(List.of(Message.AskSummary.Subject.values())), edge)
              : new Message.AskChanges(
                  edge, new Message.Cursor(edge, edge, null), small, new byte[0]);
      case 4 -> new Message.Heads(edge, List.of(new Message.Head(log, edge, 0)), flag, edge, true);
      case 5 -> new Message.Lack(edge);
      case 6 -> new Message.Kept(edge);
      case 7 -> new Message.Pulled(List.of(), small);
      case 8 -> new Message.AskTail(Claim.sign(edge / 2, means.mesh(), means.host().signer()));
      default -> new Message.Probe(edge);
    };
  }
}
