package repmesh.lab.adversary;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.host.Tagging.Tagger;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.LogEnd;
import repmesh.core.replication.Receipt;
import repmesh.core.replication.read.MarkReport;
import repmesh.core.route.Forward;
import repmesh.core.route.TaggedFrame;
import repmesh.core.time.Certainty;
import repmesh.core.time.Echo;
import repmesh.core.wire.MessageType;

/** Changes or drops what the honest core inside a liar sends. */
final class WitnessLies {
  private static final List<Integer> DELAYS_MILLIS = List.of(200, 450, 900, 1_900, 3_500);
  private static final List<Long> TIME_ERRORS_MILLIS =
      List.of(-600_000L, -3_000L, 3_000L, 86_400_000L);

  private final Accomplice liar;
  private final HeartbeatLies heartbeats;
  private final int delayMillis;
  private long timeErrorMillis;
  private boolean hidesRosters;

  WitnessLies(Accomplice liar, HeartbeatLies heartbeats) {
    this.liar = liar;
    this.heartbeats = heartbeats;
    delayMillis = liar.anyOf(DELAYS_MILLIS);
    timeErrorMillis =
        TIME_ERRORS_MILLIS.get(
            Math.floorMod(liar.pact().strikeMillis(), TIME_ERRORS_MILLIS.size()));
  }

  void fakeTime(long errorMillis) {
    liar.learn(Move.FAKE_TIME);
    timeErrorMillis = errorMillis;
  }

  void hideRosters(boolean hides) {
    hidesRosters = hides;
  }

  void send(int peer, byte[] honest) {
    byte[] frame = changed(peer, honest);
    if (frame != null && liar.plays(Move.DAWDLE)) {
      liar.later(delayMillis, () -> liar.send(peer, frame));
    } else if (frame != null) {
      liar.send(peer, frame);
    }
  }

  /** Whether it would pass that on. Its own heartbeats are always forged. */
  boolean passes(Item item, int peer) {
    int author = item.signed().reporter();
    Page page = item.page();
    if (liar.adversary().owns(author)) {
      return page != null && !liar.plays(Move.WITHHOLD) && !liar.plays(Move.HIDDEN_PAGES);
    }
    Bridge bridge = liar.adversary().bridge();
    return !liar.plays(Move.WITHHOLD)
        && (bridge.carries(Bridge.Load.ALL) || bridge.carries(loadOf(page), author, peer));
  }

  private static Bridge.Load loadOf(@Nullable Page page) {
    if (page == null) {
      return Bridge.Load.HEARTBEATS;
    }
    return page.stated().getLast().kind() == Kind.CLEAR ? Bridge.Load.CLEARS : Bridge.Load.ALL;
  }

  private byte @Nullable [] changed(int peer, byte[] frame) {
    var in = new ByteReader(frame);
    in.skip(1);
    boolean liesAboutEnds = liar.plays(Move.LIE_ABOUT_ENDS);
    return switch (MessageType.of(frame)) {
      case RELAY -> {
        List<Item> items = liar.core().itemsOf(GossipMessage.Relay.read(in));
        items.forEach(this::intercept);
        yield new GossipMessage.Relay(passing(items, peer)).toFrame();
      }
      case PULLED -> {
        var pulled = GossipMessage.Pulled.read(in);
        yield liar.plays(Move.WITHHOLD)
            ? null
            : new GossipMessage.Pulled(pulled.answered(), passing(pulled.items(), peer)).toFrame();
      }
      case REFILL -> {
        var refilled = GossipMessage.Refilled.read(in);
        yield liar.plays(Move.WITHHOLD)
            ? null
            : new GossipMessage.Refilled(
                    refilled.nonce(),
                    refilled.pages().stream()
                        .filter(page -> passes(Item.of(page, null), peer))
                        .toList())
                .toFrame();
      }
      case CLAIM -> {
        boolean isOwn = ClaimMessage.SignedClaim.read(in).claim().maker() == liar.seat();
        yield !isOwn && serves(Bridge.Load.HEARTBEATS) ? frame : null;
      }
      case CLAIMS, CERTIFICATE -> serves(Bridge.Load.CERTIFICATES) ? frame : null;
      case PROOF -> serves(Bridge.Load.ALL) ? frame : null;
      case FORWARD -> forwarded(Forward.read(in), peer).toFrame();
      case MEMBERSHIP_DIGEST, MEMBERSHIP_UPDATE -> hidesRosters ? null : frame;
      case ECHO -> liar.plays(Move.FAKE_TIME) ? falsified(Echo.read(in)).toFrame() : frame;
      case LOG_END -> liesAboutEnds ? falsified(LogEnd.read(in)).toFrame() : frame;
      case RECEIPT ->
          liar.plays(Move.STORE_NOTHING) ? falsified(Receipt.read(in)).toFrame() : frame;
      case MARK -> liesAboutEnds ? falsified(MarkReport.read(in)).toFrame() : frame;
      case null, default -> frame;
    };
  }

  /** In a ring it lets answers through, so that pages are acknowledged by those who get them. */
  private Forward forwarded(Forward forward, int peer) {
    Bridge bridge = liar.adversary().bridge();
    return new Forward(
        forward.isLastHop(),
        forward.frames().stream()
            .filter(_ -> !forward.isLastHop() || !liar.plays(Move.WITHHOLD))
            .map(it -> forward.isLastHop() ? it : retagged(it))
            .filter(it ->
                bridge.carries(Bridge.Load.ALL)
                    || bridge.ringCarries(forward.isLastHop() ? it.node() : liar.seat(), peer)
                    || (bridge.ring() > 0 && MessageType.of(it.frame()) == MessageType.RECEIPT))
            .toList());
  }

  /** It tells the same lies through a relay as over a link. */
  private TaggedFrame retagged(TaggedFrame own) {
    byte[] frame = changed(own.node(), own.frame());
    Tagger tagger = liar.core().runKeys().with(own.node());
    return frame == null || tagger == null
        ? own
        : TaggedFrame.of(tagger, liar.seat(), own.node(), own.stampMillis(), frame);
  }

  private Receipt falsified(Receipt receipt) {
    return receipt.synced() == Receipt.Synced.FINAL
        ? receipt
        : new Receipt(receipt.page(), Receipt.Synced.COPY_AND_MARK, liar.core().term());
  }

  private boolean serves(Bridge.Load load) {
    return !liar.plays(Move.WITHHOLD) && liar.adversary().bridge().carries(load);
  }

  private List<Item> passing(List<Item> items, int peer) {
    return items.stream().filter(item -> passes(item, peer)).toList();
  }

  private void intercept(Item item) {
    Sections sections = item.sections();
    if (sections != null && item.signed().reporter() == liar.seat()) {
      heartbeats.intercepted(new Heartbeat(item.signed(), sections));
    }
  }

  private Echo falsified(Echo echo) {
    return new Echo(
        echo.askedMillis(),
        echo.wallMillis() + timeErrorMillis,
        echo.timeMillis() + timeErrorMillis,
        Certainty.KEPT,
        true,
        Echo.LAST_TERM);
  }

  private LogEnd falsified(LogEnd end) {
    Head mark = falseEnd(end.mark());
    return new LogEnd(
        mark.number(),
        mark,
        true,
        end.term(),
        null,
        end.next().stream().map(it -> new StoredPage(it.page(), List.of())).toList());
  }

  private MarkReport falsified(MarkReport report) {
    Head mark = falseEnd(report.mark());
    return new MarkReport(report.id(), mark, mark, mark.number(), true, true, report.term(), true);
  }

  private Head falseEnd(Head real) {
    return liar.anyOf(
        List.of(
            Head.NONE,
            new Head(real.number() + 1, real.hash()),
            new Head(real.number(), Hash.NONE)));
  }
}
