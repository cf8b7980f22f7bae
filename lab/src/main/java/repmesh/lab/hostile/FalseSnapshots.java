package repmesh.lab.hostile;

import static repmesh.core.evidence.Stance.NEVER;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Prefix;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.NodeSummary;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Wire;
import repmesh.node.http.Route;

/** Misleads the nodes that have it in their samples: with nothing, noise, or a well-formed lie. */
final class FalseSnapshots implements Tactic {
  private final Means means;

  FalseSnapshots(Means means) {
    this.means = means;
  }

  /** It invents nothing, since a peer that is seen to differ is not taken for current. */
  static Tactic hideDecisions(Means means) {
    return new Tactic() {
      @Override
      public void send(int peer, Message message, Route onward) {
        if (message instanceof Changes changes) {
          List<Quorums> rows = overtakenOnly(decodeOrNone(changes.rows()));
          byte[] lie = Quorums.encode(rows, means.wallMillis());
          onward.pass(peer, new Changes(changes.request(), changes.next(), lie, 0, 0));
        } else {
          onward.pass(peer, message);
        }
      }
    };
  }

  @Override
  public void receive(int peer, Message message, Route onward) {
    if (message instanceof AskSummary ask && ask.subject() == AskSummary.Subject.HEADS) {
      byte[] content = means.random().nextInt(3) == 0 ? new byte[1] : heads();
      means.send(peer, new NodeSummary(ask.request(), content));
    } else {
      onward.pass(peer, message);
    }
  }

  @Override
  public void send(int peer, Message message, Route onward) {
    onward.pass(
        peer,
        switch (message) {
          case NodeSummary summary -> new NodeSummary(summary.request(), garble(summary.content()));
          // It always says that it is current, and has been there to deny any quorum.
          case Changes changes ->
              new Changes(changes.request(), changes.next(), lie(peer, changes.rows()), 0, 0);
          case AskChanges ask ->
              new AskChanges(ask.request(), ask.cursor(), ask.limit(), encode(inventions(peer)));
          default -> message;
        });
  }

  /** Changes the numbers in the credibility table, and leaves its framing alone. */
  private byte[] garble(byte[] content) {
    byte[] garbled = content.clone();
    for (int i = garbled.length / 4; i < garbled.length; i++) {
      garbled[i] ^= (byte) means.random().nextInt(0x80);
    }
    return garbled;
  }

  private byte[] heads() {
    List<Position> heads = means.peers().stream().map(log -> new Position(log, 1L << 40)).toList();
    return ByteWriter.encode(out -> out.list(heads, Wire::writePosition));
  }

  private byte[] lie(int peer, byte[] truth) {
    return switch (means.random().nextInt(8)) {
      case 0 -> new byte[1];
      case 1, 2 -> encode(inventions(peer));
      case 3, 4 -> encode(overtakenOnly(decodeOrNone(truth)));
      default -> encode(List.of());
    };
  }

  /** Blocks the innocent. Of the accused, it tells some peers of blocks and the others of lifts. */
  private List<Quorums> inventions(int peer) {
    long now = means.wallMillis();
    var rows = new ArrayList<>(List.of(new Quorums(means.innocent(), now, NEVER, now)));
    for (Prefix prefix : means.accused()) {
      rows.add(
          peer % 3 == 0
              ? new Quorums(prefix, now, NEVER, now)
              : new Quorums(prefix, NEVER, now, NEVER));
    }
    return rows.subList(0, Math.min(rows.size(), 32));
  }

  /** Seconds the quorums that honest peers hold as overtaken, and keeps quiet about the newer. */
  private static List<Quorums> overtakenOnly(List<Quorums> rows) {
    return rows.stream()
        .map(row ->
            row.attackMillis() >= row.clearMillis()
                ? new Quorums(row.prefix(), NEVER, row.clearMillis(), NEVER)
                : new Quorums(row.prefix(), row.attackMillis(), NEVER, row.attackMillis()))
        .toList();
  }

  /** Another trick may have garbled them. */
  private static List<Quorums> decodeOrNone(byte[] rows) {
    try {
      return Quorums.decode(rows, Integer.MAX_VALUE);
    } catch (MalformedException _) {
      return List.of();
    }
  }

  private byte[] encode(List<Quorums> rows) {
    return Quorums.encode(rows, means.wallMillis());
  }
}
