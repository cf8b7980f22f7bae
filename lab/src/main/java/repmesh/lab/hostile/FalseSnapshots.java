package repmesh.lab.hostile;

import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Pool;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskSnapshot;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Snapshot;
import repmesh.core.wire.Wire;

/** Misleads a node that catches up: with nothing, with noise, or with a well-formed lie. */
final class FalseSnapshots implements Tactic {
  private static final int HEADS_PART = 0;
  private static final int CREDIBILITY_PART = 1;

  private final Means means;
  private int lies;

  FalseSnapshots(Means means) {
    this.means = means;
  }

  @Override
  public void receive(int peer, Message message, Route onward) {
    if (message instanceof Message.Compare compare && compare.wantsReply()) {
      means.send(peer, new Message.Compare(blocks(), means.random().nextBoolean()));
    } else if (!(message instanceof AskSnapshot ask) || ask.part() == CREDIBILITY_PART) {
      onward.pass(peer, message);
    } else if (means.random().nextInt(3) == 0) {
      means.send(peer, new Snapshot(ask.request(), new byte[1]));
    } else {
      means.send(peer, new Snapshot(ask.request(), ask.part() == HEADS_PART ? heads() : blocks()));
    }
  }

  /** Changes the numbers in the credibility table, and leaves its framing alone. */
  @Override
  public void send(int peer, Message message, Route onward) {
    if (message instanceof Snapshot snapshot) {
      byte[] content = snapshot.content().clone();
      for (int i = content.length / 4; i < content.length; i++) {
        content[i] ^= (byte) means.random().nextInt(0x80);
      }
      onward.pass(peer, new Snapshot(snapshot.request(), content));
    } else {
      onward.pass(peer, message);
    }
  }

  private byte[] heads() {
    List<Position> heads = means.peers().stream().map(log -> new Position(log, 1L << 40)).toList();
    return ByteWriter.encode(out -> out.list(heads, Wire::writePosition));
  }

  /** Blocks the innocent, and lifts the accused. Times are written one higher, and 0 is never. */
  private byte[] blocks() {
    // A reader stops at the first row that is out of its order, so only every other lie has one.
    var prefixes = new TreeSet<Prefix>(lies++ % 2 == 0 ? Pool.ORDER : Comparator.naturalOrder());
    prefixes.addAll(means.accused());
    prefixes.add(means.innocent());
    var out = new ByteWriter();
    for (Prefix prefix : prefixes) {
      boolean blocks = prefix.equals(means.innocent());
      prefix.write(out);
      out.number(blocks ? means.wallMillis() : 0);
      out.number(blocks ? 0 : means.wallMillis());
      out.number(blocks ? means.wallMillis() : 0);
    }
    return out.toBytes();
  }
}
