package repmesh.core.wire;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Claim;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.Draft;
import repmesh.core.log.Excerpt;
import repmesh.core.log.ForkProof;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.Relayed;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.WentBack;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message.Accused;
import repmesh.core.wire.Message.AllAccused;
import repmesh.core.wire.Message.AskAccused;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.AskFirstLog;
import repmesh.core.wire.Message.AskGuests;
import repmesh.core.wire.Message.AskInventory;
import repmesh.core.wire.Message.AskLastPage;
import repmesh.core.wire.Message.AskRoster;
import repmesh.core.wire.Message.AskStretch;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.AskTail;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.DraftCopy;
import repmesh.core.wire.Message.Echo;
import repmesh.core.wire.Message.Excerpts;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.FirstLog;
import repmesh.core.wire.Message.Follow;
import repmesh.core.wire.Message.Found;
import repmesh.core.wire.Message.Guests;
import repmesh.core.wire.Message.Head;
import repmesh.core.wire.Message.Heads;
import repmesh.core.wire.Message.Held;
import repmesh.core.wire.Message.Hold;
import repmesh.core.wire.Message.Holding;
import repmesh.core.wire.Message.Inventory;
import repmesh.core.wire.Message.Keep;
import repmesh.core.wire.Message.Kept;
import repmesh.core.wire.Message.Lack;
import repmesh.core.wire.Message.LastPage;
import repmesh.core.wire.Message.NodeSummary;
import repmesh.core.wire.Message.Notices;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Probe;
import repmesh.core.wire.Message.Pull;
import repmesh.core.wire.Message.Pulled;
import repmesh.core.wire.Message.Relay;
import repmesh.core.wire.Message.Seal;
import repmesh.core.wire.Message.Search;
import repmesh.core.wire.Message.Stretch;
import repmesh.core.wire.Message.Tail;

/** Turns messages into frames and back. */
public final class Wire {
  /** Agreed when a link is made. Any change to a message's encoding needs a new one. */
  public static final String PROTOCOL = "repmesh/17";

  public static final int MAX_FRAME_BYTES = 8 << 20;

  /** The most pages in a message, and the most positions in a pull. */
  public static final int MAX_PAGES = 8192;

  private static final int MAX_REPORTERS = Reporter.LIMIT;

  private record Form<M extends Message>(
      Class<M> type, Function<ByteReader, M> read, BiConsumer<M, ByteWriter> write) {
    void writeTo(Message message, ByteWriter out) {
      write.accept(type.cast(message), out);
    }
  }

  /** A message's tag is its place in this list. */
  private static final List<Form<?>> FORMS =
      List.of(
          new Form<>(
              AskTail.class, in -> new AskTail(Claim.read(in)), (m, out) -> m.claim().write(out)),
          new Form<>(
              Tail.class,
              in ->
                  new Tail(
                      in.number(),
                      in.number(),
                      in.optional(Claim::read),
                      in.optional(SealedHeader::read),
                      in.optional(Draft::read),
                      in.number(),
                      in.number(),
                      in.optional(Wire::readHeld)),
              (m, out) -> {
                out.number(m.asked());
                out.number(m.rosterVersion());
                out.optional(m.claim(), Claim::write);
                out.optional(m.sealed(), SealedHeader::write);
                out.optional(m.draft(), Draft::write);
                out.number(m.lostDiskMillis());
                out.number(m.unnotedLossMillis());
                out.optional(m.lostDraft(), Wire::writeHeld);
              }),
          new Form<>(Hold.class, in -> new Hold(Draft.read(in)), (m, out) -> m.draft().write(out)),
          new Form<>(Held.class, Wire::readHeld, Wire::writeHeld),
          new Form<>(
              Seal.class,
              in -> new Seal(in.number(), in.raw(Signer.SIGNATURE_BYTES)),
              (m, out) -> {
                out.number(m.number());
                out.raw(m.seal());
              }),
          new Form<>(Keep.class, in -> new Keep(Page.read(in)), (m, out) -> m.page().write(out)),
          new Form<>(Kept.class, in -> new Kept(in.number()), (m, out) -> out.number(m.number())),
          new Form<>(Lack.class, in -> new Lack(in.number()), (m, out) -> out.number(m.number())),
          new Form<>(
              Fetch.class,
              in ->
                  new Fetch(
                      in.fixed64(), Reporter.readNumber(in), in.flag(), in.number(), in.integer()),
              (m, out) -> {
                out.fixed64(m.request());
                out.number(m.reporter());
                out.flag(m.bySeq());
                out.number(m.from());
                out.number(m.limit());
              }),
          new Form<>(
              Fetched.class,
              in ->
                  new Fetched(
                      in.fixed64(),
                      in.list(MAX_PAGES, Page::read),
                      in.flag(),
                      in.number(),
                      in.number()),
              (m, out) -> {
                out.fixed64(m.request());
                out.list(m.pages(), Page::write);
                out.flag(m.followsArchived());
                out.number(m.doubtedFrom());
                out.number(m.checkedUpTo());
              }),
          new Form<>(
              Follow.class,
              in -> new Follow(in.list(MAX_REPORTERS, Reporter::readNumber), in.flag()),
              (m, out) -> {
                out.list(m.reporters(), (reporter, w) -> w.number(reporter));
                out.flag(m.on());
              }),
          new Form<>(
              Relay.class,
              in -> new Relay(in.list(MAX_PAGES, Relayed::read)),
              (m, out) -> out.list(m.pages(), Relayed::write)),
          new Form<>(
              Pull.class,
              in -> new Pull(in.list(MAX_PAGES, Wire::readPosition), in.number()),
              (m, out) -> {
                out.list(m.from(), Wire::writePosition);
                out.number(m.sinceMillis());
              }),
          new Form<>(
              Pulled.class,
              in -> new Pulled(in.list(MAX_PAGES, Bulletin::read), in.integer()),
              (m, out) -> {
                out.list(m.bulletins(), Bulletin::write);
                out.number(m.served());
              }),
          new Form<>(
              Heads.class,
              in -> new Heads(in.fixed64(), readHeads(in), in.flag(), in.fixed64(), in.flag()),
              (m, out) -> {
                out.fixed64(m.salt());
                writeHeads(m.heads(), out);
                out.flag(m.brief());
                out.fixed64(m.papersDigest());
                out.flag(m.wantsReply());
              }),
          new Form<>(
              Papers.class,
              in ->
                  new Papers(
                      in.optional(SignedRoster::read),
                      in.list(MAX_REPORTERS, Invitation::read),
                      in.list(MAX_REPORTERS, ForkProof::read),
                      readSetBacks(in),
                      readWentBack(in)),
              (m, out) -> {
                out.optional(m.roster(), SignedRoster::write);
                out.list(m.invitations(), Invitation::write);
                out.list(m.forks(), ForkProof::write);
                if (!m.setBacks().isEmpty() || !m.wentBack().isEmpty()) {
                  out.list(m.setBacks(), SealedHeader::write);
                }
                if (!m.wentBack().isEmpty()) {
                  out.list(m.wentBack(), WentBack::write);
                }
              }),
          new Form<>(
              Probe.class, in -> new Probe(in.fixed64()), (m, out) -> out.fixed64(m.nonce())),
          new Form<>(
              Echo.class,
              in ->
                  new Echo(
                      in.fixed64(),
                      in.number(),
                      in.number(),
                      in.number(),
                      in.number(),
                      in.number()),
              (m, out) -> {
                out.fixed64(m.nonce());
                out.number(m.wallMillis());
                out.number(m.meshMillis());
                out.number(m.stampMillis());
                out.number(m.rosterVersion());
                out.number(m.lostDiskMillis());
              }),
          new Form<>(
              AskSummary.class,
              in ->
                  new AskSummary(
                      in.fixed64(), in.oneOf(List.of(AskSummary.Subject.values())), in.fixed64()),
              (m, out) -> {
                out.fixed64(m.request());
                out.number(m.subject().ordinal());
                out.fixed64(m.papersDigest());
              }),
          new Form<>(
              NodeSummary.class,
              in -> new NodeSummary(in.fixed64(), in.bytes()),
              (m, out) -> {
                out.fixed64(m.request());
                out.bytes(m.content());
              }),
          new Form<>(AskRoster.class, _ -> new AskRoster(), (_, _) -> {}),
          new Form<>(
              Search.class,
              in ->
                  new Search(
                      in.fixed64(),
                      Reporter.readNumber(in),
                      Prefix.read(in),
                      in.flag(),
                      in.number(),
                      in.number(),
                      in.number()),
              (m, out) -> {
                out.fixed64(m.request());
                out.number(m.reporter());
                m.prefix().write(out);
                out.flag(m.attack());
                out.number(m.sinceMillis());
                out.number(m.untilMillis());
                out.number(m.fromPage());
              }),
          new Form<>(
              Found.class,
              in -> new Found(in.fixed64(), in.optional(Page::read), in.number(), in.flag()),
              (m, out) -> {
                out.fixed64(m.request());
                out.optional(m.page(), Page::write);
                out.number(m.nextPage());
                out.flag(m.whole());
              }),
          new Form<>(
              AskChanges.class,
              in ->
                  new AskChanges(
                      in.fixed64(), readCursor(in), in.integer(), in.bytes(), in.number()),
              (m, out) -> {
                out.fixed64(m.request());
                writeCursor(m.cursor(), out);
                out.number(m.limit());
                out.bytes(m.lone());
                out.number(m.seats());
              }),
          new Form<>(
              AskLastPage.class,
              in -> new AskLastPage(in.number()),
              (m, out) -> out.number(m.askedMillis())),
          new Form<>(
              LastPage.class,
              in ->
                  new LastPage(
                      in.number(),
                      in.number(),
                      in.upTo(News.TELLING_ROUNDS),
                      in.list(LastPage.MOST_ANSWERS, ContestAnswer::read),
                      in.flag()),
              (m, out) -> {
                out.number(m.askedMillis());
                out.number(m.stampMillis());
                out.number(m.roundsLeft());
                out.list(m.answered(), ContestAnswer::write);
                out.flag(m.isPrompt());
              }),
          new Form<>(
              DraftCopy.class,
              in -> new DraftCopy(Draft.read(in)),
              (m, out) -> m.draft().write(out)),
          new Form<>(
              AskInventory.class,
              in -> new AskInventory(in.fixed64(), in.list(MAX_PAGES, Reporter::readNumber)),
              (m, out) -> {
                out.fixed64(m.request());
                out.list(m.reporters(), (reporter, w) -> w.number(reporter));
              }),
          new Form<>(
              Inventory.class,
              in -> new Inventory(in.fixed64(), in.list(MAX_PAGES, Wire::readHolding), in.number()),
              (m, out) -> {
                out.fixed64(m.request());
                out.list(m.holdings(), Wire::writeHolding);
                out.number(m.firstStampMillis());
              }),
          new Form<>(Accused.class, AccusedCode::read, AccusedCode::write),
          new Form<>(AskAccused.class, _ -> new AskAccused(), (_, _) -> {}),
          new Form<>(AllAccused.class, AccusedCode::readAll, AccusedCode::writeAll),
          new Form<>(
              Changes.class,
              in ->
                  new Changes(
                      in.fixed64(),
                      readCursor(in),
                      in.bytes(),
                      in.number(),
                      in.number(),
                      in.flag(),
                      in.number(),
                      in.flag(),
                      in.flag()),
              (m, out) -> {
                out.fixed64(m.request());
                writeCursor(m.next(), out);
                out.bytes(m.rows());
                out.number(m.lagMillis());
                out.number(m.informedSinceMillis());
                out.flag(m.isAssured());
                out.number(m.countedMillis());
                out.flag(m.isRecounting());
                out.flag(m.isBack());
              }),
          new Form<>(
              Excerpts.class,
              in -> new Excerpts(in.list(Excerpts.MOST, Excerpt::read)),
              (m, out) -> out.list(m.excerpts(), Excerpt::write)),
          new Form<>(
              Notices.class,
              in -> new Notices(Notice.readAll(in)),
              (m, out) -> Notice.writeAll(m.notices(), out)),
          new Form<>(
              AskStretch.class,
              in ->
                  new AskStretch(
                      in.fixed64(),
                      Reporter.readNumber(in),
                      in.number(),
                      in.number(),
                      in.number(),
                      in.integer()),
              (m, out) -> {
                out.fixed64(m.request());
                out.number(m.reporter());
                out.number(m.fromPage());
                out.number(m.sinceMillis());
                out.number(m.untilMillis());
                out.number(m.limit());
              }),
          new Form<>(
              Stretch.class,
              in -> new Stretch(in.fixed64(), in.list(MAX_PAGES, Page::read)),
              (m, out) -> {
                out.fixed64(m.request());
                out.list(m.pages(), Page::write);
              }),
          new Form<>(
              AskFirstLog.class,
              in -> new AskFirstLog(Reporter.readNumber(in)),
              (m, out) -> out.number(m.reporter())),
          new Form<>(
              FirstLog.class,
              in -> new FirstLog(Reporter.readNumber(in), Reporter.readNumber(in), in.flag()),
              (m, out) -> {
                out.number(m.reporter());
                out.number(m.first());
                out.flag(m.isOnlySuspected());
              }),
          new Form<>(
              AskGuests.class,
              in -> new AskGuests(in.fixed64()),
              (m, out) -> out.fixed64(m.salt())),
          new Form<>(
              Guests.class,
              in ->
                  new Guests(
                      in.list(Reporter.LIMIT, ByteReader::fixed64),
                      in.list(Reporter.LIMIT, ByteReader::fixed64),
                      in.list(Reporter.LIMIT, ByteReader::fixed64)),
              (m, out) -> {
                out.list(m.noted(), (hash, to) -> to.fixed64(hash));
                out.list(m.suspected(), (hash, to) -> to.fixed64(hash));
                out.list(m.sure(), (hash, to) -> to.fixed64(hash));
              }));

  private static final List<Class<?>> TYPES = FORMS.stream().<Class<?>>map(Form::type).toList();

  private static final List<Class<?>> CAN_WAIT =
      List.of(
          Hold.class,
          DraftCopy.class,
          Seal.class,
          Keep.class,
          Fetch.class,
          Fetched.class,
          AskInventory.class,
          Search.class,
          AskStretch.class,
          Stretch.class,
          Excerpts.class,
          Pull.class,
          Pulled.class,
          Heads.class);

  private static final List<Class<?>> URGENT = List.of(Echo.class, Changes.class);

  private Wire() {}

  /** Never empty, so a link may use an empty frame as its keep-alive. */
  public static byte[] encode(Message message) {
    int tag = TYPES.indexOf(message.getClass());
    var out = new ByteWriter();
    out.u8(tag);
    FORMS.get(tag).writeTo(message, out);
    return out.toBytes();
  }

  /** Throws {@link MalformedException}, and nothing else, if the frame is no message. */
  public static Message decode(byte[] frame) {
    return ByteReader.decode(frame, in -> in.oneOf(FORMS).read().apply(in));
  }

  /**
   * Whether the frame asks for work on pages, or brings old ones. A node that is short of CPU
   * serves all others first, and may drop these. Relays are not among them: they are cheap to read,
   * and the core ends a subscription when it sees them pile up.
   */
  public static boolean canWait(byte[] frame) {
    return isAmong(CAN_WAIT, frame);
  }

  /** Whether the frame is one of the answers that keep a node's decisions current by themselves. */
  public static boolean isUrgent(byte[] frame) {
    return isAmong(URGENT, frame);
  }

  /** The name of the message in a frame that {@link #encode} has made. */
  public static String kindOf(byte[] frame) {
    return TYPES.get(frame[0] & 0xff).getSimpleName();
  }

  /** Whether the answer to this message {@link #isUrgent}. */
  public static boolean hasAnUrgentAnswer(Message message) {
    return message instanceof Probe || message instanceof AskChanges;
  }

  public static boolean isAmong(List<Class<?>> types, byte[] frame) {
    return frame.length > 0
        && (frame[0] & 0xff) < TYPES.size()
        && types.contains(TYPES.get(frame[0] & 0xff));
  }

  public static Position readPosition(ByteReader in) {
    return new Position(Reporter.readNumber(in), in.number());
  }

  public static void writePosition(Position position, ByteWriter out) {
    out.number(position.reporter());
    out.number(position.number());
  }

  private static Message.Cursor readCursor(ByteReader in) {
    return new Message.Cursor(in.fixed64(), in.number(), in.optional(Prefix::read));
  }

  private static void writeCursor(Message.Cursor cursor, ByteWriter out) {
    out.fixed64(cursor.epoch());
    out.number(cursor.serial());
    out.optional(cursor.resumeAfter(), Prefix::write);
  }

  private static Held readHeld(ByteReader in) {
    return new Held(in.number(), in.number(), in.integer());
  }

  private static void writeHeld(Held held, ByteWriter out) {
    out.number(held.number());
    out.number(held.incarnation());
    out.number(held.attempt());
  }

  private static Holding readHolding(ByteReader in) {
    var holding =
        new Holding(
            Reporter.readNumber(in),
            in.number(),
            in.number(),
            in.number(),
            Hash.read(in),
            in.number());
    ByteReader.require(
        (holding.first() | holding.gapFreeUpTo() | holding.last() | holding.copyUpTo()) < 1L << 48,
        "a page's number is below 2^48");
    return holding;
  }

  private static void writeHolding(Holding holding, ByteWriter out) {
    out.number(holding.reporter());
    out.number(holding.first());
    out.number(holding.gapFreeUpTo());
    out.number(holding.last());
    holding.hash().write(out);
    out.number(holding.copyUpTo());
  }

  private static List<Head> readHeads(ByteReader in) {
    var heads = new ArrayList<Head>();
    int reporter = 0;
    for (int left = in.upTo(MAX_REPORTERS); left > 0; left--) {
      reporter += in.upTo(MAX_REPORTERS - 1 - reporter);
      heads.add(new Head(reporter, in.number(), in.u8()));
    }
    return heads;
  }

  /** In the order of their reporters, so that each takes only its step from the one before. */
  private static void writeHeads(List<Head> heads, ByteWriter out) {
    out.number(heads.size());
    int reporter = 0;
    for (Head head : heads.stream().sorted(Comparator.comparingInt(Head::reporter)).toList()) {
      out.number(head.reporter() - reporter);
      out.number(head.number());
      out.u8(head.fingerprint());
      reporter = head.reporter();
    }
  }

  /** An empty list is left out, as in the papers that earlier versions have saved. */
  private static List<SealedHeader> readSetBacks(ByteReader in) {
    if (in.remaining() == 0) {
      return List.of();
    }
    List<SealedHeader> pages = in.list(MAX_REPORTERS, SealedHeader::read);
    ByteReader.require(
        !pages.isEmpty() || in.remaining() > 0, "an empty list of set-backs is left out");
    return pages;
  }

  private static List<WentBack> readWentBack(ByteReader in) {
    if (in.remaining() == 0) {
      return List.of();
    }
    List<WentBack> words = in.list(MAX_REPORTERS, WentBack::read);
    ByteReader.require(!words.isEmpty(), "an empty list at the end of the papers is left out");
    return words;
  }
}
