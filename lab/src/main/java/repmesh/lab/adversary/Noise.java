package repmesh.lab.adversary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import repmesh.core.bytes.Hash;
import repmesh.core.certification.ClaimId;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.certification.ClaimRef;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.PageGap;
import repmesh.core.log.PageHeader;
import repmesh.core.wire.Message;

/** Attacks on others' decoders, queues and time. */
final class Noise {
  private static final int TAPED = 512;
  private static final List<Long> EDGES = List.of(1L, 2L, 1L << 31, PageHeader.LIMIT - 1);

  private final Accomplice liar;
  private final List<byte[]> tape = new ArrayList<>();

  Noise(Accomplice liar, Supplier<HostileSockets> sockets) {
    this.liar = liar;
    int perSecond = liar.pact().floodPerSecond();
    liar.every(Move.REPLAY, 40, () -> resend(frame -> frame));
    // A garbled frame can silence its sender for 4 s, and it has other lies to tell.
    liar.every(Move.GARBLE, 300, () -> resend(this::garbled));
    liar.flood(
        Move.FLOOD_REQUESTS,
        perSecond,
        () -> liar.send(List.of(liar.anyOf(liar.peers())), request()));
    liar.flood(
        Move.FLOOD_CONNECTIONS, perSecond, () -> sockets.get().pester(liar.anyOf(liar.peers())));
    liar.every(
        Move.READ_SLOWLY,
        4_000,
        () -> {
          liar.send(liar.peers(), request());
          sockets.get().stopReading(liar.random().nextInt(3_500));
        });
  }

  void tape(byte[] frame) {
    if (!liar.plays(Move.REPLAY) && !liar.plays(Move.GARBLE)) {
      return;
    }
    if (tape.size() < TAPED) {
      tape.add(frame);
    } else if (liar.random().nextInt(8) == 0) {
      tape.set(liar.random().nextInt(TAPED), frame);
    }
  }

  private void resend(UnaryOperator<byte[]> change) {
    int peer = liar.anyOf(liar.peers());
    if (!tape.isEmpty() && !liar.adversary().owns(peer)) {
      liar.send(peer, change.apply(liar.anyOf(tape)));
    }
  }

  private byte[] garbled(byte[] frame) {
    RandomGenerator random = liar.random();
    byte[] copy =
        Arrays.copyOf(
            frame, random.nextInt(8) == 0 ? 1 + random.nextInt(frame.length) : frame.length);
    copy[random.nextInt(copy.length)] = (byte) random.nextInt();
    return copy;
  }

  /** Asks for the most that can be asked, and for things at the edges of every range. */
  private Message request() {
    long edge = liar.anyOf(EDGES);
    List<ClaimRef> tips = liar.adversary().overheard().voteOf(liar.anyOf(liar.peers())).named();
    return switch (liar.random().nextInt(4)) {
      case 0 -> new GossipMessage.Sweep(liar.random().nextLong(), edge, true);
      case 1 ->
          new GossipMessage.AskRefill(
              edge, 0, liar.peers().stream().map(log -> new PageGap(log, 1, edge)).toList());
      case 2 -> new ClaimMessage.AskCertificates(List.of());
      default ->
          new ClaimMessage.AskClaims(
              tips.isEmpty() ? new ClaimId(edge, Hash.NONE) : tips.getFirst().id(), 0);
    };
  }
}
