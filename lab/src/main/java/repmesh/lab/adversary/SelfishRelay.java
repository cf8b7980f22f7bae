package repmesh.lab.adversary;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteReader;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.host.Machine;
import repmesh.core.host.PeerLinks;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.route.Forward;
import repmesh.core.wire.MessageType;
import repmesh.node.Tap;

/**
 * A liar's node that speaks for itself as any other does, and so looks well, but drops or delays
 * all that it should pass on or serve. A {@link LoneLiar} signs a heartbeat for each peer, which
 * hundreds of them in a large mesh cannot afford.
 */
public final class SelfishRelay implements Tap {
  private static final long DELAY_MILLIS = 900;

  /** What it does with the words of others. */
  public enum Way {
    DROP,
    DELAY
  }

  private final Way way;
  private @Nullable Key key;
  private int self = -1;

  public SelfishRelay(Way way) {
    this.way = way;
  }

  @Override
  public Machine machine(Machine real, Executor coreThread) {
    key = real.signer().key();
    Executor later =
        way == Way.DROP
            ? _ -> {}
            : CompletableFuture.delayedExecutor(DELAY_MILLIS, TimeUnit.MILLISECONDS, coreThread);
    return new Machine(
        real.clock(),
        new Links(real.links(), later),
        real.disk(),
        real.claims(),
        real.keyFolder(),
        real.signer(),
        real.verifier(),
        real.tagging(),
        real.random(),
        real.worker(),
        real.heapBytes());
  }

  @Override
  public void attach(MeshCore core) {
    self = core.directory().placeOf(Objects.requireNonNull(key)).number();
  }

  private final class Links implements PeerLinks {
    private final PeerLinks real;
    private final Executor later;

    Links(PeerLinks real, Executor later) {
      this.real = real;
      this.later = later;
    }

    @Override
    public void send(int peer, byte[] frame) {
      var in = new ByteReader(frame);
      in.skip(1);
      switch (MessageType.of(frame)) {
        case RELAY -> {
          var relay = GossipMessage.Relay.read(in);
          for (boolean isOwn : List.of(true, false)) {
            var part =
                new GossipMessage.Relay(
                    relay.items().stream()
                        .filter(it -> (it.signed().reporter() == self) == isOwn)
                        .toList(),
                    relay.compact().stream()
                        .filter(it -> (it.reporter() == self) == isOwn)
                        .toList());
            if (!part.equals(GossipMessage.Relay.EMPTY)) {
              send(peer, part.toFrame(), isOwn);
            }
          }
        }
        case CLAIM -> send(peer, frame, ClaimMessage.SignedClaim.read(in).claim().maker() == self);
        case FORWARD -> send(peer, frame, !Forward.read(in).isLastHop());
        case PULLED, REFILL, CLAIMS, CERTIFICATE, PROOF -> send(peer, frame, false);
        case null, default -> real.send(peer, frame);
      }
    }

    private void send(int peer, byte[] frame, boolean isOwn) {
      if (isOwn) {
        real.send(peer, frame);
      } else {
        later.execute(() -> real.send(peer, frame));
      }
    }

    @Override
    public boolean isUp(int peer) {
      return real.isUp(peer);
    }

    @Override
    public boolean isCongested(int peer) {
      return real.isCongested(peer);
    }

    @Override
    public long backlogMillis() {
      return real.backlogMillis();
    }

    @Override
    public void admit(Directory directory) {
      real.admit(directory);
    }
  }
}
