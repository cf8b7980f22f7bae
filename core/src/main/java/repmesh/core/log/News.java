package repmesh.core.log;

import java.util.List;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;
import repmesh.core.table.SaltedSet;

/**
 * The part of a page that goes to every node. Its time is the page's stamp.
 *
 * @param excerpts what this reporter passes on for others that have fallen silent
 * @param owes what it may still owe the mesh, of what was due {@link #SETTLE_MILLIS} ago
 * @param roundsLeft of those in which it tells what is due, each time that its tally starts
 * @param answers to clears that contest a block. They count as of the end of this page
 * @param promptAgeMillis all that may block and was due so long ago is told, of the logs that it
 *     holds and that a mesh at ease would take for silent. Or {@link #NOT_PROMPT}
 * @param setBacks how many keys in use it knows to have a {@link SetBack} or a {@link WentBack}, or
 *     {@link #UNCOUNTED}
 */
public record News(
    List<Item> items,
    List<Notice> notices,
    List<Excerpt> excerpts,
    Owes owes,
    int roundsLeft,
    List<ContestAnswer> answers,
    int promptAgeMillis,
    int setBacks) {
  public static final News NONE = new News(List.of(), List.of());

  /** The most items, and the most notices, in one page. */
  public static final int MAX_ITEMS = 10_000;

  /** Time for a reporter to hear of whatever makes one of its accusations due, and to tell it. */
  public static final long SETTLE_MILLIS = 5_000;

  public static final int TELLING_ROUNDS = 2;

  /** The {@link #promptAgeMillis} that says nothing. All others are less. */
  public static final int NOT_PROMPT = 16_000;

  /** The {@link #setBacks} of a page that an earlier version wrote. It says nothing. */
  public static final int UNCOUNTED = -1;

  private static final List<Owes> OWES = List.of(Owes.values());

  /** Added to the state if answers follow, so that pages from before there were any stay valid. */
  private static final int HAS_ANSWERS = OWES.size() * (TELLING_ROUNDS + 1);

  private static final int IS_PROMPT = 2 * HAS_ANSWERS;

  /** In place of that, if an age follows. */
  private static final int WAS_PROMPT = 2 * IS_PROMPT;

  /** Added if a count of set-backs follows. */
  private static final int HAS_SET_BACKS = 3 * IS_PROMPT;

  /** What a reporter leaves to the holders of its log. */
  public enum Owes {
    NOTHING,
    /** It is behind with the news, but has told all that its cell's bound calls for. */
    WANTED_PREFIXES,
    ANYTHING
  }

  public News(List<Item> items, List<Notice> notices) {
    this(items, notices, List.of(), Owes.NOTHING, 0, List.of(), NOT_PROMPT, UNCOUNTED);
  }

  /**
   * What a tally needs of an entry. Items have no order.
   *
   * @param confidence in hundredths
   * @param ageMillis how long before this page the entry was logged; 0 but for an accusation that
   *     was held back
   */
  public record Item(Kind kind, Prefix prefix, int confidence, int ageMillis) implements Salted {
    public Item(Kind kind, Prefix prefix, int confidence) {
      this(kind, prefix, confidence, 0);
    }

    public static Item of(Entry entry) {
      return new Item(entry.kind(), entry.prefix(), entry.confidence());
    }

    @Override
    public long hash(Salt salt) {
      return salt.mix(prefix.hash(salt), (long) ageMillis << 16 | confidence << 2 | kind.ordinal());
    }
  }

  /** What it counts as against its author's allowance. */
  public int size() {
    int size = items.size() + notices.size();
    for (ContestAnswer answer : answers) {
      size += answer.size();
    }
    for (Excerpt excerpt : excerpts) {
      size += excerpt.size();
    }
    return size;
  }

  /** What is left to say if the page does not log those entries after all. */
  public News without(List<Entry> entries, Salt salt) {
    var gone = new SaltedSet<>(entries.stream().map(Item::of).toList(), salt);
    List<Item> left = items.stream().filter(item -> !gone.contains(item)).toList();
    return new News(left, notices, excerpts, owes, roundsLeft, answers, promptAgeMillis, setBacks);
  }

  public News alsoTelling(List<Item> more) {
    List<Item> all = Stream.concat(items.stream(), more.stream()).toList();
    return new News(all, notices, excerpts, owes, roundsLeft, answers, promptAgeMillis, setBacks);
  }

  public News owing(Owes untold) {
    return new News(
        items, notices, excerpts, untold, roundsLeft, answers, promptAgeMillis, setBacks);
  }

  public News withRoundsLeft(int rounds) {
    return new News(items, notices, excerpts, owes, rounds, answers, promptAgeMillis, setBacks);
  }

  public News carrying(List<Excerpt> passedOn) {
    return new News(items, notices, passedOn, owes, roundsLeft, answers, promptAgeMillis, setBacks);
  }

  public News answering(List<ContestAnswer> given) {
    return new News(items, notices, excerpts, owes, roundsLeft, given, promptAgeMillis, setBacks);
  }

  public News promptAsOf(long ageMillis) {
    return new News(
        items,
        notices,
        excerpts,
        owes,
        roundsLeft,
        answers,
        Math.clamp(ageMillis, 0, NOT_PROMPT),
        setBacks);
  }

  public News knowingSetBacks(int count) {
    return new News(items, notices, excerpts, owes, roundsLeft, answers, promptAgeMillis, count);
  }

  /** The news of a page. Throws {@link MalformedException} unless it is in its one encoding. */
  public static News decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    List<Item> items = ItemCode.read(in);
    return ByteReader.decodeCanonical(
        in.raw(in.remaining()), rest -> readAfter(items, rest), News::writeAfterItems);
  }

  /**
   * How many items encoded news says that it has, or 0 if it does not say. An item can take a
   * single bit, so it is this, and not the size, that tells what decoding will cost.
   */
  public static int claimedItems(byte[] bytes) {
    try {
      return new ByteReader(bytes).upTo(MAX_ITEMS);
    } catch (MalformedException _) {
      return 0;
    }
  }

  public static News read(ByteReader in) {
    return readAfter(ItemCode.read(in), in);
  }

  private static News readAfter(List<Item> items, ByteReader in) {
    List<Notice> notices = Notice.readAll(in);
    List<Excerpt> excerpts = in.list(MAX_ITEMS, Excerpt::read);
    int whole = in.upTo(2 * HAS_SET_BACKS - 1);
    int setBacks = whole < HAS_SET_BACKS ? UNCOUNTED : in.upTo(Reporter.FIRST_GUEST);
    int flagged = whole % HAS_SET_BACKS;
    int promptAgeMillis = flagged < IS_PROMPT ? NOT_PROMPT : 0;
    if (flagged >= WAS_PROMPT) {
      promptAgeMillis = 1 + in.upTo(NOT_PROMPT - 2);
    }
    int code = flagged % IS_PROMPT;
    List<ContestAnswer> answers =
        code < HAS_ANSWERS ? List.of() : in.list(MAX_ITEMS, ContestAnswer::read);
    ByteReader.require(
        code < HAS_ANSWERS || !answers.isEmpty(), "answers are announced, and none follow");
    int state = code % HAS_ANSWERS;
    return new News(
        items,
        notices,
        excerpts,
        OWES.get(state % OWES.size()),
        state / OWES.size(),
        answers,
        promptAgeMillis,
        setBacks);
  }

  public void write(ByteWriter out) {
    ItemCode.write(items, out);
    writeAfterItems(out);
  }

  private void writeAfterItems(ByteWriter out) {
    Notice.writeAll(notices, out);
    out.list(excerpts, Excerpt::write);
    boolean hasAnAge = promptAgeMillis > 0 && promptAgeMillis < NOT_PROMPT;
    out.number(
        (long) OWES.size() * roundsLeft
            + OWES.indexOf(owes)
            + (answers.isEmpty() ? 0 : HAS_ANSWERS)
            + (promptAgeMillis == 0 ? IS_PROMPT : 0)
            + (hasAnAge ? WAS_PROMPT : 0)
            + (setBacks == UNCOUNTED ? 0 : HAS_SET_BACKS));
    if (setBacks != UNCOUNTED) {
      out.number(setBacks);
    }
    if (hasAnAge) {
      out.number(promptAgeMillis - 1L);
    }
    if (!answers.isEmpty()) {
      out.list(answers, ContestAnswer::write);
    }
  }
}
