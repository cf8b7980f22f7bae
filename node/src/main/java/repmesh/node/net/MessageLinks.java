package repmesh.node.net;

import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Inbox;
import repmesh.core.host.Links;
import repmesh.core.roster.Directory;
import repmesh.core.wire.Message;
import repmesh.core.wire.Wire;

/** Carries the second core's messages as frames. */
public final class MessageLinks implements Links {
  public static final Framing FRAMING = new WireFraming();

  private final Network network;

  /** The core often sends one message to many peers in a row. */
  private @Nullable Message lastSent;

  private byte[] lastFrame = Link.KEEP_ALIVE;

  public MessageLinks(Network network) {
    this.network = network;
  }

  /** See {@link Network#start}. */
  public void start(Inbox inbox, LongSupplier poll) {
    network.start(
        new Decoder(inbox, network),
        () -> {
          long dueMillis = poll.getAsLong();
          lastSent = null;
          return dueMillis;
        });
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Comparing contents would cost as much as encoding.
  public void send(int peer, Message message) {
    if (network.takesFrameFor(peer)) {
      if (message != lastSent) {
        lastFrame = Wire.encode(message);
        lastSent = message;
      }
      network.send(peer, lastFrame);
    }
  }

  @Override
  public boolean isUp(int peer) {
    return network.isUp(peer);
  }

  @Override
  public boolean isCongested(int peer) {
    return network.isCongested(peer);
  }

  @Override
  public void admit(Directory directory) {
    network.admit(directory);
  }

  private record Decoder(Inbox inbox, Network network) implements Network.Receiver {
    @Override
    public boolean favoursTheLane() {
      return inbox.favoursTheLane();
    }

    @Override
    public void linkUp(int peer) {
      inbox.linkUp(peer);
    }

    @Override
    public void linkDown(int peer) {
      inbox.linkDown(peer);
    }

    @Override
    public boolean admit(int peer, int frameBytes) {
      return inbox.admit(peer, frameBytes);
    }

    @Override
    public void receive(int peer, byte[] frame) {
      Message message;
      try {
        message = Wire.decode(frame);
      } catch (MalformedException e) {
        network.dismiss(peer, "it sent a malformed frame: " + e.getMessage());
        return;
      }
      inbox.receive(peer, message);
    }
  }

  private static final class WireFraming implements Framing {
    private static final List<Class<?>> URGENTLY_ANSWERED =
        List.of(Message.Probe.class, Message.AskChanges.class);

    /** A starting node asks every seat for these, and can spare many of the answers. */
    private static final List<Class<?>> ASKED_OF_ALL =
        List.of(Message.AskTail.class, Message.AskInventory.class);

    @Override
    public String protocol() {
      return Wire.PROTOCOL;
    }

    @Override
    public Priority priorityOf(byte[] frame) {
      if (Wire.isUrgent(frame)) {
        return Priority.URGENT;
      }
      return Wire.canWait(frame) ? Priority.CAN_WAIT : Priority.PROMPT;
    }

    @Override
    public String kindOf(byte[] frame) {
      return Wire.kindOf(frame);
    }

    @Override
    public boolean hasAnUrgentAnswer(byte[] frame) {
      return Wire.isAmong(URGENTLY_ANSWERED, frame);
    }

    @Override
    public boolean dialsFirst(byte[] frame) {
      return !Wire.isAmong(ASKED_OF_ALL, frame);
    }
  }
}
