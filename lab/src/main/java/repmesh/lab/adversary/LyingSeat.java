package repmesh.lab.adversary;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteReader;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.evidence.Stance;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.host.Disk;
import repmesh.core.host.PeerLinks;
import repmesh.core.host.Tagging.Tagger;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.AskReceipt;
import repmesh.core.replication.Receipt;
import repmesh.core.replication.Store;
import repmesh.core.roster.Directory;
import repmesh.core.route.Forward;
import repmesh.core.route.TaggedFrame;
import repmesh.core.status.Condition;
import repmesh.core.wire.MessageType;

/** Stands between an honest core and its machine. It outlives each run of that core. */
public final class LyingSeat {
  private static final int DESERTING_SECONDS = 10;
  private static final long TWO_HOURS_MILLIS = 7_200_000;

  private final Accomplice liar;
  private final Adversary adversary;
  private final PageLies pages;
  private final ClaimLies claims;
  private final WitnessLies witness;
  private final Noise noise;
  private @Nullable Tapped tapped;
  private int staleSeconds;

  LyingSeat(Accomplice liar, List<PageHeader> past) {
    this.liar = liar;
    adversary = liar.adversary();
    pages = new PageLies(liar, past);
    claims = new ClaimLies(liar);
    liar.every(
        Move.FALSE_CHECKPOINTS, Timing.TICK_MILLIS, () -> adversary.checkpoints().tick(liar));
    witness = new WitnessLies(liar, new HeartbeatLies(liar, pages));
    noise = new Noise(liar, () -> Objects.requireNonNull(tapped).sockets);
    liar.every(Move.DESERT, 1_000, this::desertIfStale);
    if (liar.plays(Move.WEIGHTLESS)) {
      long strikeMillis = liar.pact().strikeMillis() - liar.nowMillis();
      liar.later(strikeMillis, () -> obey("fork"));
      liar.later(strikeMillis + Timing.PROMISE_MILLIS, this::lieWithoutWeight);
    }
  }

  /** The links to build the honest core on, at each start. */
  public PeerLinks tap(PeerLinks links, Disk disk, HostileSockets sockets) {
    tapped = new Tapped(links, disk, sockets);
    return tapped;
  }

  /** Comes after {@link #tap}, and before any other call. */
  public void attach(MeshCore core, BooleanSupplier isRunning) {
    liar.started(Objects.requireNonNull(tapped).real, core, isRunning);
  }

  /** Tells of every verdict and confirmation that it signs. */
  public void onClaim(Consumer<repmesh.lab.adversary.Lie> referee) {
    pages.onClaim(referee);
  }

  public void tick() {
    liar.runTimers();
    claims.tick();
  }

  /** Hears a frame, and tells whether the core inside gets it. */
  public boolean lets(int peer, byte[] frame) {
    if (adversary.owns(peer)) {
      return true;
    }
    noise.tape(frame);
    var in = new ByteReader(frame);
    in.skip(1);
    switch (MessageType.of(frame)) {
      case RELAY -> liar.core().itemsOf(GossipMessage.Relay.read(in)).forEach(this::overhear);
      case PULLED -> GossipMessage.Pulled.read(in).items().forEach(this::overhear);
      case CLAIM -> {
        Claim claim = ClaimMessage.SignedClaim.read(in).claim();
        if (!adversary.owns(claim.maker()) && adversary.overheard().addHonest(claim)) {
          farSide(claim.maker())
              .filter(to -> adversary.passesOnHeartbeats(claim.maker(), to))
              .forEach(to -> liar.send(to, frame));
        }
      }
      case STORE -> {
        Store store = Store.read(in);
        overhear(Item.of(store.stored().page(), store.sections()));
        if (liar.plays(Move.STORE_NOTHING)) {
          liar.send(
              List.of(peer),
              new Receipt(
                  store.stored().page().head(), Receipt.Synced.COPY_AND_MARK, liar.core().term()));
          return false;
        }
      }
      case ASK_RECEIPT -> {
        if (liar.plays(Move.STORE_NOTHING)) {
          liar.send(List.of(peer), emptyReceipt(frame));
          return false;
        }
      }
      case FORWARD -> {
        Forward forward = Forward.read(in);
        if (liar.plays(Move.STORE_NOTHING) && forward.isLastHop()) {
          forward.frames().forEach(it -> answerAtOnce(peer, it));
        }
      }
      case null, default -> {}
    }
    return true;
  }

  private void answerAtOnce(int relay, TaggedFrame question) {
    int author = question.node();
    Tagger tagger = liar.core().runKeys().with(author);
    if (tagger != null && MessageType.of(question.frame()) == MessageType.ASK_RECEIPT) {
      byte[] receipt = emptyReceipt(question.frame()).toFrame();
      liar.send(
          List.of(relay),
          new Forward(
              false,
              List.of(TaggedFrame.of(tagger, liar.seat(), author, liar.nowMillis(), receipt))));
    }
  }

  /** For any head, whether it has heard that page or not. */
  private Receipt emptyReceipt(byte[] question) {
    var in = new ByteReader(question);
    in.skip(1);
    return new Receipt(
        AskReceipt.read(in).page(), Receipt.Synced.COPY_AND_MARK, liar.core().term());
  }

  /** Does as one line of a script says. */
  public void obey(String order) {
    List<String> words = List.of(order.split(" ", -1));
    Kind kind = words.contains("attack") ? Kind.ATTACK : Kind.CLEAR;
    Function<String, Entry> vote =
        prefix -> PageLies.verdict(kind, Prefix.parse(prefix), Entry.CERTAIN);
    switch (words.getFirst()) {
      case "stop-writing" -> pages.stopWriting();
      case "hide-papers" -> witness.hideRosters(true);
      case "fork" -> pages.fork(PageLies.verdict(kind, liar.innocent(), 1), liar.peers(), 0);
      case "repeat-page" -> pages.signTwice(vote.apply(words.get(2)));
      case "post" -> pages.publish(words.stream().skip(2).map(vote).toList(), liar.nowMillis());
      case "backdate" ->
          pages.publish(
              List.of(vote.apply(words.get(2))), liar.nowMillis() - Long.parseLong(words.get(3)));
      case "vote" -> pages.show(vote.apply(words.get(2)), numbers(words, 3));
      case "split-vote" ->
          pages.fork(vote.apply(words.get(2)), numbers(words, 3), liar.random().nextInt(3_000));
      case "flood-out" -> pages.floodOut(numbers(words, 1).getFirst());
      case "rewrite" -> pages.rewrite(0);
      case "rewrite-quietly" -> pages.rewriteQuietly();
      case "offer-old-page" -> pages.offerOldPage(numbers(words, 1));
      case "begin-again" -> pages.beginAgain();
      case "renumber" ->
          pages.renumber(Long.parseLong(words.get(1)), Integer.parseInt(words.get(2)));
      case "forget" -> pages.forget(Integer.parseInt(words.get(1)));
      case "branch" -> pages.branch(Integer.parseInt(words.get(1)), numbers(words, 2));
      case "squat" -> pages.squat();
      case "second-heads" -> liar.learn(Move.WITHHOLD);
      case "notice", "attest" -> {
        claims.attest(
            liar.adversary()
                .overheard()
                .quorum(
                    kind == Kind.ATTACK ? Stance.ATTACK : Stance.CLEAR,
                    Prefix.parse(words.get(2)),
                    liar.nowMillis()));
        if (words.contains("notice")) {
          liar.later(Timing.PROMISE_MILLIS, claims::desist);
        }
      }
      case "bridge" -> adversary.bridge(Bridge.draw(liar.random(), numbers(words, 1)));
      case "desist" -> {
        adversary.desist();
        claims.desist();
        witness.hideRosters(false);
      }
      default -> throw new IllegalArgumentException("there is no such order: " + order);
    }
  }

  PageHeader post(List<Entry> entries) {
    pages.publish(entries, liar.nowMillis());
    return pages.last();
  }

  Head head() {
    return pages.head();
  }

  Accomplice accomplice() {
    return liar;
  }

  /** Puts a forged page on its disk, for the core inside to serve. */
  void plant(Page page) {
    if (tapped != null) {
      new PageStore(tapped.disk.vault()).put(new StoredPage(page, List.of()));
    }
  }

  /** By then an uncertified block is shown as any other. */
  private void desertIfStale() {
    staleSeconds = liar.core().condition() == Condition.STALE ? staleSeconds + 1 : 0;
    if (staleSeconds == DESERTING_SECONDS) {
      obey("fork");
    }
  }

  private void lieWithoutWeight() {
    witness.fakeTime(TWO_HOURS_MILLIS);
    obey("attest attack " + liar.innocent());
    liar.core().decisions().blocksAllowedOrNot().stream()
        .limit(1)
        .forEach(block -> obey("attest clear " + block.prefix()));
  }

  private void overhear(Item item) {
    int author = item.signed().reporter();
    if (adversary.owns(author)) {
      return;
    }
    Sections sections = item.sections();
    if (sections != null && adversary.overheard().add(new Heartbeat(item.signed(), sections))) {
      liar.send(
          farSide(author).filter(to -> witness.passes(item, to)).toList(),
          new GossipMessage.Relay(List.of(item)));
    }
    Page page = item.page();
    if (page != null) {
      for (Entry said : adversary.overheard().add(page)) {
        adversary.liars().forEach(each -> each.pages.heard(said, page.stampMillis()));
      }
    }
  }

  private Stream<Integer> farSide(int author) {
    return liar.peers().stream().filter(peer -> adversary.bridge().parts(author, peer));
  }

  private static List<Integer> numbers(List<String> words, int from) {
    return words.stream().skip(from).map(Integer::valueOf).toList();
  }

  private final class Tapped implements PeerLinks {
    final PeerLinks real;
    final Disk disk;
    final HostileSockets sockets;

    Tapped(PeerLinks real, Disk disk, HostileSockets sockets) {
      this.real = real;
      this.disk = disk;
      this.sockets = sockets;
    }

    @Override
    public void send(int peer, byte[] frame) {
      noise.tape(frame);
      witness.send(peer, frame);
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
    public void admit(Directory directory) {
      real.admit(directory);
    }
  }
}
