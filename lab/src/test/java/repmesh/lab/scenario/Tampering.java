package repmesh.lab.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.replication.LogEnd;
import repmesh.core.replication.read.MarkReport;
import repmesh.core.route.Forward;
import repmesh.core.time.Echo;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;
import repmesh.lab.sim.world.SimulatedMachine;

/** Changes what a node sends, as its captor or a faulty link could. Each call replaces the last. */
public final class Tampering {
  /** A message that no scenario looks into. */
  private record Unread(MessageType type, byte[] body) implements Message {
    @Override
    public void write(ByteWriter out) {
      out.raw(body);
    }
  }

  private Tampering() {}

  /** What it sends to a machine is replaced by the result, or lost if that is null. */
  public static void tamper(
      SimulatedMachine sender, BiFunction<SimulatedMachine, Message, @Nullable Message> change) {
    sender.intercept((to, frame) -> {
      Message changed = change.apply(to, decode(sender, frame));
      return changed == null ? null : changed.toFrame();
    });
  }

  public static void behave(SimulatedMachine sender) {
    sender.intercept((_, frame) -> frame);
  }

  public static void withhold(SimulatedMachine sender, MessageType... types) {
    sender.intercept(
        (_, frame) -> Arrays.asList(types).contains(MessageType.of(frame)) ? null : frame);
  }

  public static void sendOnly(SimulatedMachine sender, MessageType... types) {
    sender.intercept(
        (_, frame) -> Arrays.asList(types).contains(MessageType.of(frame)) ? frame : null);
  }

  /** It gives receipts, so verdicts are acknowledged, but no vote that could certify them. */
  public static void abstain(SimulatedMachine liar) {
    withhold(
        liar, MessageType.RELAY, MessageType.PULLED, MessageType.CLAIM, MessageType.CERTIFICATE);
  }

  /** The count goes up with each message of those types that one of them sends. */
  public static AtomicInteger count(List<SimulatedMachine> senders, MessageType... types) {
    var count = new AtomicInteger();
    for (SimulatedMachine sender : senders) {
      sender.intercept((_, frame) -> {
        count.addAndGet(Arrays.asList(types).contains(MessageType.of(frame)) ? 1 : 0);
        return frame;
      });
    }
    return count;
  }

  /** Leaves out of gossip the pages and heartbeats that match by their log and their stamp. */
  public static Message without(BiPredicate<Integer, Long> isHidden, Message message) {
    Predicate<Item> isShown =
        it -> !isHidden.test(it.signed().reporter(), it.signed().stampMillis());
    return switch (message) {
      case GossipMessage.Relay it ->
          new GossipMessage.Relay(it.items().stream().filter(isShown).toList());
      case GossipMessage.Pulled it ->
          new GossipMessage.Pulled(it.answered(), it.items().stream().filter(isShown).toList());
      case GossipMessage.Offer it ->
          new GossipMessage.Offer(
              it.nonce(),
              it.cursor(),
              it.refs().stream()
                  .filter(ref -> !isHidden.test(ref.reporter(), ref.stampMillis()))
                  .toList());
      case GossipMessage.Refilled it ->
          new GossipMessage.Refilled(
              it.nonce(),
              it.pages().stream()
                  .filter(page -> !isHidden.test(page.reporter(), page.stampMillis()))
                  .toList());
      default -> message;
    };
  }

  private static Message decode(SimulatedMachine sender, byte[] frame) {
    MessageType type = Objects.requireNonNull(MessageType.of(frame));
    var in = new ByteReader(frame);
    in.skip(1);
    return switch (type) {
      case FORWARD -> Forward.read(in);
      case RELAY ->
          new GossipMessage.Relay(sender.meshCore().itemsOf(GossipMessage.Relay.read(in)));
      case OFFER -> GossipMessage.Offer.read(in);
      case PULLED -> GossipMessage.Pulled.read(in);
      case REFILL -> GossipMessage.Refilled.read(in);
      case CLAIM -> ClaimMessage.SignedClaim.read(in);
      case ECHO -> Echo.read(in);
      case LOG_END -> LogEnd.read(in);
      case MARK -> MarkReport.read(in);
      default -> new Unread(type, in.raw(in.remaining()));
    };
  }
}
