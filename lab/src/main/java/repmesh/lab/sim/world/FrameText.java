package repmesh.lab.sim.world;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimId;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.certification.ClaimRef;
import repmesh.core.certification.Vote;
import repmesh.core.gossip.CompactItem;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.host.Timing;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.replication.Store;
import repmesh.core.replication.read.MarkReport;
import repmesh.core.time.Echo;
import repmesh.core.wire.MessageType;

/** Tells a frame in a line. Times are those of the trace. */
final class FrameText {
  private FrameText() {}

  static String of(byte[] frame) {
    MessageType type = MessageType.of(frame);
    try {
      var in = new ByteReader(frame);
      in.skip(1);
      return type
          + " "
          + switch (type) {
            case RELAY -> {
              var relay = GossipMessage.Relay.read(in);
              yield ofItems(relay.items())
                  + relay.compact().stream().map(FrameText::ofCompact).toList();
            }
            case PULLED -> ofItems(GossipMessage.Pulled.read(in).items());
            case REFILL ->
                ofItems(
                    GossipMessage.Refilled.read(in).pages().stream()
                        .map(page -> Item.of(page, null))
                        .toList());
            case STORE -> {
              Store store = Store.read(in);
              yield ofItem(Item.of(store.stored().page(), store.sections()));
            }
            case CLAIM -> ofClaim(ClaimMessage.SignedClaim.read(in).claim());
            case CERTIFICATE -> ofClaim(ClaimMessage.Certificate.read(in).claim());
            case MARK -> MarkReport.read(in).toString();
            case ECHO -> Echo.read(in).toString();
            case null, default -> frame.length + " bytes";
          };
    } catch (MalformedException e) {
      return type + " malformed: " + e.getMessage();
    }
  }

  private static String ofItems(List<Item> items) {
    return items.stream().map(FrameText::ofItem).toList().toString();
  }

  private static String ofCompact(CompactItem item) {
    return "%s %d at %s"
        .formatted(item.number() == 0 ? "head" : "page", item.reporter(), time(item.stampMillis()));
  }

  private static String ofItem(Item item) {
    SignedHead signed = item.signed();
    Sections sections = item.sections();
    Vote vote = sections == null ? null : sections.get(Sections.Tag.CERTIFICATION, Vote::read);
    String text =
        "%s %d#%d at %s"
            .formatted(
                item.page() == null ? "head" : "page",
                signed.reporter(),
                signed.head().number(),
                time(signed.stampMillis()));
    return vote == null
        ? text
        : "%s watermark %s names %s endorses %s counts %s"
            .formatted(
                text,
                time(vote.watermarkMillis()),
                ofRefs(vote.named()),
                ofRefs(vote.endorsed()),
                ofRefs(vote.counted()));
  }

  private static String ofClaim(Claim claim) {
    return "%s by %d after %s: %s"
        .formatted(ofId(claim.id()), claim.maker(), ofRefs(claim.parents()), claim.findings());
  }

  private static List<String> ofRefs(List<ClaimRef> refs) {
    return refs.stream().map(ref -> ofId(ref.id()) + ref.mask()).toList();
  }

  private static String ofId(ClaimId id) {
    return "%s/%02x".formatted(time(id.turnMillis()), id.hash().a() & 0xff);
  }

  private static String time(long millis) {
    return millis == Timing.NEVER
        ? "never"
        : "%.3f".formatted((millis - World.EPOCH_MILLIS) / 1000.0);
  }
}
