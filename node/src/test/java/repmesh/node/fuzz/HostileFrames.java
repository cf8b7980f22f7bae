package repmesh.node.fuzz;

import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Excerpt;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.Relayed;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.Sequel;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.core.wire.Wire;
import repmesh.node.fuzz.Recipe.Trait;

/**
 * Builds messages to a recipe. It fills each record by the types of its fields, so a new kind of
 * message is attacked without a change here.
 */
final class HostileFrames {
  /** Keeps a trial to a few seconds. */
  private static final int MOST_ITEMS = 100_000;

  private static final int MOST_PAGE_BYTES = 2 << 20;

  final int attacker;
  final HostileLog log;

  private final Recipe recipe;
  private final SplittableRandom random;
  private long nowMillis;
  private long request;
  private long pageBytes;
  private int drawn;

  HostileFrames(Recipe recipe) {
    this.recipe = recipe;
    this.random = new SplittableRandom(recipe.number(Trait.SEED));
    this.attacker = recipe.is(Trait.FROM, "guest") ? Cast.INVITATION.number() : Cast.LIAR;
    this.log = new HostileLog(recipe, attacker, random);
  }

  boolean isSpent() {
    return log.items() >= MOST_ITEMS || pageBytes >= MOST_PAGE_BYTES;
  }

  /** {@code request} is that of the victim's last question, so that an answer is taken for one. */
  byte[] next(String message, long nowMillis, long request) {
    this.nowMillis = nowMillis;
    this.request = request;
    Class<?> type = Message.class.getPermittedSubclasses()[Recipe.MESSAGES.indexOf(message)];
    return Wire.encode((Message) value(type, ""));
  }

  private Object value(Type type, String name) {
    if (type instanceof ParameterizedType list) {
      return list(list.getActualTypeArguments()[0], name);
    }
    Class<?> plain = (Class<?>) type;
    return switch (plain.getSimpleName()) {
      case "boolean" -> random.nextBoolean();
      case "int", "Integer" ->
          name.startsWith("reporter") ? reporter() : (int) Math.min(number(), Integer.MAX_VALUE);
      case "long", "Long" -> name.equals("request") ? request : number();
      case "byte[]" -> name.startsWith("s") ? signature() : rows(name);
      case "IntList" ->
          IntArrayList.toList(random.ints(recipe.number(Trait.COUNT), 0, Integer.MAX_VALUE));
      case "Prefix" -> log.nextPrefix();
      case "Page" -> page();
      case "Bulletin" -> page().bulletin();
      case "Relayed" -> relayed();
      case "SealedHeader" -> page().sealed();
      case "SignedRoster" -> roster();
      case "Invitation" -> new Invitation(guest(), key(drawn), "guest", signature());
      case "ForkProof" -> fork();
      case "Excerpt" -> log.excerpt(nowMillis);
      default -> plain.isEnum() ? anyOf(plain.getEnumConstants()) : record(plain);
    };
  }

  private Object record(Class<?> type) {
    RecordComponent[] fields = type.getRecordComponents();
    Object[] values =
        Stream.of(fields).map(field -> value(field.getGenericType(), field.getName())).toArray();
    try {
      return type.getConstructor(
              Stream.of(fields).map(RecordComponent::getType).toArray(Class[]::new))
          .newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("no recipe makes a " + type, e);
    }
  }

  private List<Object> list(Type member, String name) {
    boolean ofPages = member == Page.class || member == Bulletin.class || member == Relayed.class;
    boolean ofPapers = member == ForkProof.class || member == Invitation.class;
    int count = recipe.number(ofPages ? Trait.PAGES : ofPapers ? Trait.PAPERS : Trait.COUNT);
    count = member == Excerpt.class ? Math.min(count, Message.Excerpts.MOST) : count;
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
      case "known" -> drawn % Cast.SEATS;
      case "rising" -> drawn % Reporter.LIMIT;
      case "same-hash" -> Collisions.reporter(drawn);
      default -> attacker;
    };
  }

  /** One of the lying seat's places, or of a seat that does not exist. */
  private int guest() {
    int place = drawn++ % Reporter.GUESTS_PER_SEAT;
    int sponsor = recipe.is(Trait.REPORTERS, "rising") ? Cast.SEATS + drawn % 60_000 : Cast.LIAR;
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

  private Page page() {
    Page page = log.next(nowMillis);
    pageBytes += page.weight();
    return page;
  }

  private Relayed relayed() {
    Bulletin page = page().bulletin();
    if (recipe.is(Trait.SEQUELS, "no")) {
      return page;
    }
    Sequel own = Sequel.of(page);
    return new Sequel(
        reporter(),
        own.number(),
        own.gapMillis(),
        own.paidAheadMillis(),
        own.quotaAheadMillis(),
        own.entryCount(),
        own.entriesHash(),
        own.news(),
        own.seal());
  }

  private ForkProof fork() {
    int guest = guest();
    IntFunction<SealedHeader> branch =
        stamp ->
            new SealedHeader(
                new Header(guest, 1, 0, stamp, stamp, stamp, 1, 0, Hash.NONE, Hash.NONE, Hash.NONE),
                signature());
    return new ForkProof(branch.apply(1), branch.apply(2));
  }

  /** A later roster of this mesh, which no enrolment key has signed. */
  private SignedRoster roster() {
    if (recipe.is(Trait.COUNT, "1") || !recipe.is(Trait.REPORTERS, "own")) {
      return Cast.SIGNED;
    }
    var rows = new ArrayList<>(Cast.SIGNED.roster().rows());
    while (rows.size() < recipe.number(Trait.COUNT)) {
      int row = rows.size();
      rows.add(new Reporter(row, row, key(row), "n" + row, "s", "a", 0, false));
    }
    return SignedRoster.unsigned(new Roster(Cast.SIGNED.roster().charter(), 2, rows));
  }

  /** Well-formed decisions, and no more than a node would read. */
  private byte[] rows(String name) {
    int count = Math.min(recipe.number(Trait.COUNT), name.equals("lone") ? 32 : 4_096);
    boolean lifts = recipe.is(Trait.NEWS, "clears");
    long attackMillis = lifts ? NEVER : nowMillis;
    return Quorums.encode(
        Stream.generate(log::nextPrefix)
            .limit(count)
            .map(it -> new Quorums(it, attackMillis, lifts ? nowMillis : NEVER, attackMillis))
            .toList(),
        nowMillis);
  }

  private static byte[] signature() {
    return new byte[Signer.SIGNATURE_BYTES];
  }
}
