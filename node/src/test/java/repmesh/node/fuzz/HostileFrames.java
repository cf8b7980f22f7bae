package repmesh.node.fuzz;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimId;
import repmesh.core.certification.ClaimRef;
import repmesh.core.certification.Finding;
import repmesh.core.certification.Turns;
import repmesh.core.certification.Vote;
import repmesh.core.credibility.JudgedVerdict;
import repmesh.core.evidence.Stance;
import repmesh.core.gossip.CompactItem;
import repmesh.core.gossip.Item;
import repmesh.core.legacy.LegacyHeader;
import repmesh.core.legacy.LegacyPage;
import repmesh.core.log.Ancestry;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.TurnOrder;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.SignedChange;
import repmesh.core.replication.Store;
import repmesh.core.replication.finality.Checkpoint;
import repmesh.core.replication.finality.Checkpoints;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.core.sync.Ceiling;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;
import repmesh.node.fuzz.Recipe.Trait;

/**
 * Builds messages to a recipe. It fills each record by the types of its fields, so a new kind of
 * message is attacked without a change here.
 */
final class HostileFrames {
  /** Keeps a trial to a few seconds. */
  private static final int MOST_ITEMS = 100_000;

  private static final int MOST_PAGE_BYTES = 2 << 20;

  private static final int MOST_TRIES = 100;
  private static final int POLICY_SHARDS = 64;

  final int attacker;
  final HostileLog log;

  private final Recipe recipe;
  private final SplittableRandom random;
  private final Map<String, Object> overheard;
  private long nowMillis = FuzzSeats.START_MILLIS;
  private long pageBytes;
  private int drawn;

  HostileFrames(Recipe recipe, Map<String, Object> overheard) {
    this.recipe = recipe;
    this.overheard = overheard;
    this.random = new SplittableRandom(recipe.number(Trait.SEED));
    this.attacker = recipe.is(Trait.FROM, "guest") ? FuzzSeats.INVITATION.number() : FuzzSeats.LIAR;
    this.log = new HostileLog(recipe, attacker, random);
  }

  boolean isSpent() {
    return log.items() >= MOST_ITEMS || pageBytes >= MOST_PAGE_BYTES;
  }

  byte[] next(String message, long nowMillis) {
    this.nowMillis = nowMillis;
    return ((Message)
            example(Objects.requireNonNull(Decoders.MESSAGES.get(MessageType.valueOf(message)))))
        .toFrame();
  }

  Object example(Class<?> type) {
    return value(type, "");
  }

  private Object value(Type type, String name) {
    if (type instanceof ParameterizedType optional && optional.getRawType() == Optional.class) {
      return list(optional.getActualTypeArguments()[0], name).stream().findFirst();
    }
    if (type instanceof ParameterizedType map && map.getRawType() == SortedMap.class) {
      var sorted = new TreeMap<Object, Object>();
      Type[] types = map.getActualTypeArguments();
      list(types[0], "seat").forEach(key -> sorted.put(key, value(types[1], name)));
      return sorted;
    }
    if (type instanceof ParameterizedType list) {
      return list(list.getActualTypeArguments()[0], name);
    }
    Class<?> plain = (Class<?>) type;
    return switch (plain.getSimpleName()) {
      case "boolean" -> random.nextBoolean();
      case "int", "Integer" ->
          name.matches("reporters?|log|seat")
              ? reporter()
              : (int) Math.min(number(), Integer.MAX_VALUE);
      case "long", "Long" -> overheard.getOrDefault(name, number());
      case "byte[]" -> name.startsWith("s") ? signature() : new byte[recipe.number(Trait.COUNT)];
      case "short[]" -> new short[1];
      case "int[]" -> random.ints(6L * Math.min(recipe.number(Trait.COUNT), 256)).toArray();
      case "BitSet" ->
          BitSet.valueOf(
              random
                  .longs(
                      Math.ceilDiv(
                          Math.min(recipe.number(Trait.COUNT), Claim.MAX_FINDINGS), Long.SIZE))
                  .toArray());
      case "String" -> "text";
      case "Key" -> key(drawn++);
      case "Prefix" -> log.nextPrefix();
      case "Entry" -> FuzzSeats.VERDICTS.getLast();
      case "JudgedVerdict" -> JudgedVerdict.decode(Math.floorMod(number(), JudgedVerdict.CODES));
      case "Head" -> log.last().head();
      case "Ancestry" -> Ancestry.NONE.after(new Head(1, Hash.NONE));
      case "StoredPage" -> page(Sections.NONE);
      case "Page" -> page(Sections.NONE).page();
      case "PageHeader" -> page(Sections.NONE).page().header();
      case "SignedHead" -> heartbeat().signed();
      case "Sections" -> sections();
      case "Heartbeat" -> heartbeat();
      case "Item" -> item();
      case "CompactItem" -> compactItem();
      case "Store" -> store();
      case "Claim" -> claim();
      case "ClaimId" -> claimId();
      case "Checkpoint" -> checkpoint();
      case "Ceiling" ->
          new Ceiling(
              LongStream.generate(this::number).limit(recipe.number(Trait.COUNT)).toArray());
      case "MemberRecord" -> Decoders.construct(plain, invitationAndFork());
      case "PolicyChange" ->
          new PolicyChange(
              PolicyChange.DENY,
              log.nextPrefix().toString(),
              FuzzSeats.key(FuzzSeats.LIAR),
              false,
              nowMillis,
              PolicyChange.FOR_GOOD,
              0,
              "note",
              "");
      case "SignedChange" ->
          new SignedChange(
              (PolicyChange) example(PolicyChange.class),
              List.of(new SignedRoster.Approval(FuzzSeats.key(FuzzSeats.LIAR), signature())));
      case "LegacyHeader" -> legacyPage().header();
      case "LegacyPage" -> legacyPage();
      case "Charter" -> FuzzSeats.SIGNED.roster().charter();
      case "Roster" -> roster().roster();
      case "SignedRoster" -> roster();
      case "Invitation" -> new Invitation(guest(), key(drawn), "guest", signature());
      case "ForkProof" -> fork(guest());
      default -> plain.isEnum() ? anyOf(plain.getEnumConstants()) : record(plain);
    };
  }

  /**
   * Draws again, and halves the lists, until the record is well-formed. A malformed one is cheap.
   */
  private Object record(Class<?> type) {
    RecordComponent[] fields = type.getRecordComponents();
    var values = new Object[fields.length];
    for (int tries = 0; ; tries++) {
      Arrays.setAll(
          values,
          i ->
              values[i] instanceof List<?> list && list.size() > 1
                  ? list.subList(0, Math.ceilDiv(list.size(), 2))
                  : value(fields[i].getGenericType(), fields[i].getName()));
      Object made = Decoders.construct(type, values);
      if (tries == MOST_TRIES
          || !Decoders.RECORDS.contains(type)
          || Decoders.read(type, Decoders.write(made)) != null) {
        return made;
      }
    }
  }

  private List<Object> list(Type member, String name) {
    boolean ofPages =
        List.of(
                Page.class,
                StoredPage.class,
                PageHeader.class,
                Item.class,
                CompactItem.class,
                Heartbeat.class,
                Claim.class)
            .contains(member);
    boolean ofPapers = member.getTypeName().endsWith("MemberRecord");
    int count = recipe.number(ofPages ? Trait.PAGES : ofPapers ? Trait.PAPERS : Trait.COUNT);
    count = name.equals("shards") ? POLICY_SHARDS : count;
    var members = new ArrayList<>();
    while (members.size() < count && !(ofPages && isSpent())) {
      members.add(value(member, name));
    }
    return members;
  }

  private long number() {
    return anyOf(
        new Long[] {0L, 1L, 2L, 200L, log.last().number(), nowMillis, ByteReader.MAX_NUMBER});
  }

  private <T> T anyOf(T[] values) {
    return values[random.nextInt(values.length)];
  }

  private int reporter() {
    drawn++;
    return switch (recipe.get(Trait.REPORTERS)) {
      case "known" -> drawn % FuzzSeats.SEATS;
      case "rising" -> drawn % Reporter.LIMIT;
      case "same-hash" -> Collisions.reporter(drawn);
      default -> attacker;
    };
  }

  /** One of the lying seat's places, or of a seat that does not exist. */
  private int guest() {
    int place = drawn++ % Reporter.GUESTS_PER_SEAT;
    int sponsor =
        recipe.is(Trait.REPORTERS, "rising") ? FuzzSeats.SEATS + drawn % 60_000 : FuzzSeats.LIAR;
    return Reporter.FIRST_GUEST + sponsor * Reporter.GUESTS_PER_SEAT + place;
  }

  private Key key(int index) {
    if (recipe.is(Trait.KEYS, "same-hash")) {
      return Collisions.key(index);
    }
    byte[] bytes = new byte[Key.BYTES];
    random.nextBytes(bytes);
    return new Key(bytes);
  }

  private StoredPage page(Sections sections) {
    StoredPage page = log.next(nowMillis, sections);
    pageBytes += page.page().content().length;
    return page;
  }

  /** Without entries, so that its body is the one leaf of its tree. */
  private LegacyPage legacyPage() {
    byte[] news = new byte[4];
    byte[] body = new byte[2];
    Hash root = Hash.of(new byte[1 + body.length]);
    var header =
        new LegacyHeader(
            attacker,
            ++drawn,
            0,
            nowMillis,
            nowMillis,
            nowMillis,
            1,
            0,
            0,
            0,
            Hash.NONE,
            root,
            Hash.of(news));
    return new LegacyPage(header, news, body, signature());
  }

  private Item item() {
    Store store = store();
    return Item.of(store.stored().page(), store.sections());
  }

  private CompactItem compactItem() {
    Sections sections = sections();
    Page page = page(sections).page();
    return CompactItem.of(page.signed(), page, sections);
  }

  private Store store() {
    Sections sections = sections();
    return new Store(page(sections), sections);
  }

  private Heartbeat heartbeat() {
    Sections sections = sections();
    return new Heartbeat(
        new SignedHead(reporter(), nowMillis, log.last().head(), sections.hash(), signature()),
        sections);
  }

  private Sections sections() {
    Sections sections = Sections.NONE;
    if (recipe.is(Trait.PADDING, "sections")) {
      sections = new Sections(new byte[Sections.MAX_BYTES]);
    } else if (recipe.is(Trait.VOTES, "yes")) {
      List<ClaimRef> refs =
          Stream.generate(() -> new ClaimRef(claimId(), BitSet.valueOf(new long[] {-1})))
              .limit(Vote.MAX_REFS)
              .toList();
      sections =
          sections.with(
              Sections.Tag.CERTIFICATION, Decoders.write(new Vote(nowMillis, refs, refs, refs)));
    }
    pageBytes += sections.bytes().length;
    return sections;
  }

  private ClaimId claimId() {
    var madeUp = new ClaimId(log.aged(nowMillis), new Hash(drawn++, 0, 0, 0));
    return recipe.is(Trait.AGES, "none")
        ? (ClaimId) overheard.getOrDefault("claim", madeUp)
        : madeUp;
  }

  /** In the liar's last turn, or it would not be read. */
  private Claim claim() {
    long turnMillis = nowMillis - nowMillis % Turns.TURN_MILLIS;
    while (TurnOrder.first(1, FuzzSeats.SIGNED.roster(), turnMillis).getInt(0) != FuzzSeats.LIAR) {
      turnMillis -= Turns.TURN_MILLIS;
    }
    Stance stance = recipe.is(Trait.ENTRIES, "clears") ? Stance.CLEAR : Stance.ATTACK;
    List<Finding> findings =
        Stream.<Finding>generate(
                () -> new Finding.Quorum(stance, log.nextPrefix(), log.aged(nowMillis)))
            .limit(Math.min(recipe.number(Trait.COUNT), Claim.MAX_FINDINGS))
            .toList();
    Claim claim = Claim.of(attacker, turnMillis, 0, List.of(), findings);
    pageBytes += claim.bytes().length;
    return claim;
  }

  private Checkpoint checkpoint() {
    var signatures =
        new repmesh.core.host.Signatures(
            FuzzSeats.SIGNED.roster().meshId(),
            new FuzzSignatures().signer(FuzzSeats.key(FuzzSeats.LIAR)),
            FuzzSignatures.OFFLINE);
    long turn = nowMillis / Checkpoints.TURN_MILLIS;
    while (Checkpoints.makerOf(turn, FuzzSeats.SIGNED.roster()) != FuzzSeats.LIAR) {
      turn--;
    }
    return Checkpoint.sign(
        signatures,
        turn,
        IntStream.range(0, recipe.number(Trait.COUNT))
            .mapToObj(row -> new Checkpoint.Row(row, new Head(1 + row, Hash.NONE)))
            .toList());
  }

  private Object[] invitationAndFork() {
    int guest = guest();
    return new Object[] {
      new Invitation(guest, key(drawn), "guest", signature()),
      random.nextBoolean() ? fork(guest) : null
    };
  }

  private static ForkProof fork(int guest) {
    IntFunction<SignedHead> branch =
        line ->
            new SignedHead(guest, 1, new Head(1, new Hash(line, 0, 0, 0)), Hash.NONE, signature());
    return new ForkProof(branch.apply(1), branch.apply(2), null);
  }

  /** A later roster of this mesh, which no enrolment key has signed. */
  private SignedRoster roster() {
    if (recipe.is(Trait.COUNT, "1") || !recipe.is(Trait.REPORTERS, "own")) {
      return FuzzSeats.SIGNED;
    }
    var rows = new ArrayList<>(FuzzSeats.SIGNED.roster().rows());
    while (rows.size() < recipe.number(Trait.COUNT)) {
      int row = rows.size();
      rows.add(new Reporter(row, row, key(row), "n" + row, "s", "a", 0, false));
    }
    return SignedRoster.unsigned(new Roster(FuzzSeats.SIGNED.roster().charter(), 2, rows));
  }

  private static byte[] signature() {
    return new byte[Signer.SIGNATURE_BYTES];
  }
}
