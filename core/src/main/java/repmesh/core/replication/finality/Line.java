package repmesh.core.replication.finality;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.SkipLink;
import repmesh.core.log.StoredPage;

/**
 * One log as this node saw it first. The mark moves to the next page, whose header must follow the
 * mark's in every field, or to a head that enough seats have endorsed. So an honest seat has
 * checked each link of a final line, and all ways down from its head agree.
 */
final class Line {
  /** Only a way down old pages can be longer. */
  private static final int MAX_STEPS = 512;

  /** Of a line's room, so that the oldest pages cover a few checkpoints. */
  private static final int OLDEST_ONE_IN = 3;

  private final int log;
  private final PageStore pages;

  /** The newest pages of the line, from the final head to the mark. */
  private final RecentPages recent = new RecentPages();

  /**
   * The first pages that are not proved, which may have been acknowledged. A thief could otherwise
   * lead the seats so far along two branches that they forget the page that they share.
   */
  private final RecentPages oldest = new RecentPages();

  private int oldestRoom;

  /** Headers that came before their parents. */
  private final NavigableMap<Long, PageHeader> early = new TreeMap<>();

  private Head mark = Head.NONE;
  private @Nullable PageHeader markHeader;
  private Head finalHead = Head.NONE;
  private long highestHeard;

  /** The last head that W seats have endorsed. It is final only once honest disks have it. */
  private Head proved = Head.NONE;

  /** What a power cut would leave: the line up to that page, and that final head. */
  private long savedThrough;

  private Head savedFinalHead = Head.NONE;

  /** The end of the longest line that the mark has left. */
  private long abandoned;

  /** No other node has this one's word on any later page. */
  private Head pledged = Head.NONE;

  /** No later page on the disk has this node's receipt. */
  private long receiptedThrough;

  /** The mark as the list of receipts has it. */
  private Head listed = Head.NONE;

  /** If that list leaves out some pages below its mark, the first that was not proved. Else 0. */
  private long listedFrom;

  private boolean hasRetreated;

  /** Since this page the mark has moved only step by step. */
  private long steppedFrom;

  Line(int log, PageStore pages) {
    this.log = log;
    this.pages = pages;
    this.markHeader = PageHeader.origin(log);
    this.receiptedThrough = pages.shelf().highest(log);
  }

  Head mark() {
    return mark;
  }

  /** What the next page and its receipt will read. */
  long loadAhead() {
    PageHeader header = markHeader;
    return steppedFrom
        + mark.hash().d()
        + listed.hash().d()
        + early.size()
        + recent.loadAhead()
        + (header == null
            ? 0
            : header.entriesHash().a() + header.previous().d() + header.ancestry().beyond().d());
  }

  Head finalHead() {
    return finalHead;
  }

  Head pledged() {
    return pledged;
  }

  void pledge(Head receiptedPage) {
    pledged = mark;
    receiptedThrough = Math.max(receiptedThrough, receiptedPage.number());
  }

  Head proved() {
    return proved.number() > finalHead.number() ? proved : finalHead;
  }

  void prove(Head head) {
    proved = head.number() > proved.number() ? head : proved;
  }

  /** A final head needs no seat's memory, so it counts as saved. */
  long savedThrough() {
    return Math.max(savedThrough, finalHead.number());
  }

  Head savedFinalHead() {
    return savedFinalHead;
  }

  /** The mark may have left that page while it was being saved. */
  void saved(Head page) {
    if (page.number() > savedThrough && page.equals(inMemory(page.number()))) {
      savedThrough = page.number();
    }
  }

  void savedFinal(Head head) {
    savedFinalHead = head;
  }

  /** The key has forked. Were the mark to stay, it could keep the other line from turning final. */
  void retreatOnce(long uptimeMillis) {
    if (!hasRetreated && !mark.equals(pledged)) {
      abandoned = Math.max(abandoned, mark.number());
      early.clear();

      savedThrough = Math.min(savedThrough, pledged.number());
      oldest.dropAfter(pledged.number());
      moveTo(pledged, pledged.number() == 0 ? PageHeader.origin(log) : null, uptimeMillis);
    }
    hasRetreated = true;
  }

  @Nullable PageHeader markHeader() {
    if (markHeader == null) {
      markHeader = heldHeader(mark);
    }
    return markHeader;
  }

  /**
   * Whether all that the disk has from that page to the mark is on the line. A step looks at the
   * disk, and a page that is stored later is checked against the line.
   */
  boolean agreesWithDiskFrom(long number) {
    return number > steppedFrom && !hasRetreated;
  }

  boolean isBehind() {
    return highestHeard > mark.number();
  }

  /** For how long the oldest page that is marked and not final has been so, or 0. */
  long waitedMillis(long uptimeMillis) {
    return uptimeMillis - recent.markedMillis(finalHead.number() + 1, uptimeMillis);
  }

  /** The line's page with that number, if memory or the disk shows it. */
  @Nullable Head at(long number) {
    if (number == 0) {
      return Head.NONE;
    }
    Head kept = number > finalHead.number() ? oldest.get(number) : null;
    Head above = kept != null ? kept : recent.ceiling(number);
    if (above == null) {
      return null;
    }
    Head head = number <= finalHead.number() ? finalHead : above;
    for (int left = MAX_STEPS; head.number() > number; left--) {
      PageHeader header = left == 0 ? null : heldHeader(head);
      if (header == null) {
        return null;
      }
      head = SkipLink.step(header, number);
    }
    return head;
  }

  @Nullable Head inMemory(long number) {
    Head marked = number == mark.number() ? mark : recent.get(number);
    if (marked != null || number < finalHead.number()) {
      return marked;
    }
    return number == finalHead.number() ? finalHead : oldest.get(number);
  }

  /** Whether the disk has every page after the final head, up to that one of the line. */
  boolean isOnDisk(Head head) {
    if (head.number() <= finalHead.number()) {
      return true;
    }
    // Earlier old pages may be in archives, or lost.
    Page legacy = finalHead.number() == 0 ? pages.lastLegacy(log) : null;
    long first = legacy == null ? finalHead.number() + 1 : legacy.number();
    return pages.shelf().firstMissing(log, first) > head.number() && heldHeader(head) != null;
  }

  void heardOf(long number) {
    highestHeard = Math.max(highestHeard, number);
  }

  /** Remembers at most {@code room} pages on each side of the mark. */
  void heard(Page page, int room, long uptimeMillis) {
    heardOf(page.number());
    if (page.head().equals(mark)) {
      markHeader = page.header();
    } else if (page.number() > mark.number() && !step(page.header(), page.head(), uptimeMillis)) {
      early.putIfAbsent(page.number(), page.header());
    }
    advance(uptimeMillis);
    while (early.size() > room) {
      early.pollFirstEntry();
    }
    oldestRoom = room / OLDEST_ONE_IN;
    if (recent.size() > room) {
      keepOldest();
      recent.dropBefore(mark.number() - room + 1);
    }
  }

  /** Takes a mark that was synced later than the file of marks. */
  void resume(SavedMark saved, long uptimeMillis) {
    long number = saved.head().number();
    if (number > Math.max(mark.number(), abandoned)) {
      saved.oldest().forEach(page -> oldest.append(page, uptimeMillis));
      oldestRoom = Math.max(oldestRoom, oldest.size() + recent.size());
      keepOldest();
      jumpTo(saved, uptimeMillis);
      savedThrough = number;
    }
  }

  SavedMark toSave() {
    var before = new ArrayList<Hash>();
    long first = Math.max(finalHead.number() + 1, mark.number() - SavedMark.MAX_BEFORE);
    Head page;
    for (long number = mark.number() - 1;
        number >= first && (page = recent.get(number)) != null;
        number--) {
      before.add(page.hash());
    }
    keepOldest();
    long firstBefore = mark.number() - before.size();
    var earlier = new ArrayList<>(oldest.before(firstBefore));
    // A power cut would take that final head back, and it may be all that two branches share.
    if (savedFinalHead.number() < finalHead.number()
        && finalHead.number() + 1
            == (earlier.isEmpty() ? firstBefore : earlier.getFirst().number())) {
      earlier.addFirst(finalHead);
    }
    return new SavedMark(mark, before, earlier);
  }

  /** For a list of receipts that is written anew. The file of marks has a saved final head. */
  SavedMark toList() {
    SavedMark saved = mark.number() > savedFinalHead.number() ? toSave() : SavedMark.NONE;
    listed = saved.head();
    listedFrom = saved.hasGap() ? firstUnproved() : 0;
    return saved;
  }

  /** The hashes that take the list's mark to this one, or null if it needs {@link #toList}. */
  @Nullable List<Hash> stepsToList() {
    if (!listed.equals(recent.get(listed.number()))
        || listed.number() == 0
        || (listedFrom > 0 && listedFrom != firstUnproved())) {
      return null;
    }
    var steps = new ArrayList<Hash>(2);
    for (Head next; (next = recent.get(listed.number() + 1)) != null; listed = next) {
      steps.add(next.hash());
    }
    return steps;
  }

  /** Some page between the final head and the mark, likelier near either. Else the final head. */
  Head anyBeforeMark(RandomGenerator random) {
    long span = mark.number() - finalHead.number();
    long step = (long) StrictMath.pow((double) span, random.nextDouble());
    Head head =
        span < 2
            ? null
            : at(random.nextBoolean() ? finalHead.number() + step : mark.number() - step);
    return head == null ? finalHead : head;
  }

  /**
   * Puts the mark on the line of that head. It goes back only if it is known to conflict: from an
   * ancestor it could go on to a rival of what this seat has endorsed.
   */
  void join(Head head, long uptimeMillis) {
    Head own = at(head.number());
    if (head.number() > mark.number()) {
      oldest.clear();
      jumpTo(new SavedMark(head), uptimeMillis);
    } else if (own != null && !own.equals(head)) {
      abandoned = Math.max(abandoned, mark.number());
      oldest.clear();
      jumpTo(new SavedMark(head), uptimeMillis);
    } else {
      pledged = head.number() > pledged.number() ? head : pledged;
      steppedFrom = own == null ? mark.number() : steppedFrom;
    }
  }

  void makeFinal(Head head, long uptimeMillis) {
    join(head, uptimeMillis);
    finalHead = head;
    recent.dropBefore(head.number());
  }

  void read(ByteReader in, long uptimeMillis) {
    resume(SavedMark.read(in), uptimeMillis);
    finalHead = Objects.requireNonNullElse(in.optional(Head::read), mark);
    savedFinalHead = finalHead;
    abandoned = in.number();
  }

  void write(ByteWriter out) {
    toSave().write(out);
    out.optional(finalHead.equals(mark) ? null : finalHead, Head::write);
    out.number(abandoned);
  }

  private long firstUnproved() {
    return Math.max(finalHead.number() + 1, proved.number());
  }

  private void keepOldest() {
    long first = firstUnproved();
    oldest.dropBefore(first);
    Head page = oldest.size() == 0 ? recent.ceiling(first) : recent.get(oldest.next());
    for (; page != null && oldest.size() < oldestRoom; page = recent.get(oldest.next())) {
      oldest.append(page, 0);
    }
  }

  private void jumpTo(SavedMark saved, long uptimeMillis) {
    Head head = saved.head();
    steppedFrom = head.number();
    savedThrough = 0;
    PageHeader heard = early.get(head.number());
    recent.clear();
    long number = head.number() - saved.before().size();
    for (Hash hash : saved.before().reversed()) {
      recent.append(new Head(number++, hash), uptimeMillis);
    }
    moveTo(head, heard != null && heard.head().equals(head) ? heard : null, uptimeMillis);
    pledged = head;
    advance(uptimeMillis);
  }

  private void advance(long uptimeMillis) {
    while (!early.isEmpty() && early.firstKey() <= mark.number() + 1 && markHeader() != null) {
      PageHeader next = early.pollFirstEntry().getValue();
      step(next, next.head(), uptimeMillis);
    }
  }

  private boolean step(PageHeader next, Head head, long uptimeMillis) {
    PageHeader last = next.number() == mark.number() + 1 ? markHeader() : null;
    if (last == null || !next.continues(last, mark.hash())) {
      return false;
    }
    // A page on the disk may have this node's receipt, so it was seen first.
    StoredPage stored =
        hasRetreated && next.number() > receiptedThrough ? null : held(next.number());
    if (stored != null && !stored.page().head().equals(head)) {
      return false;
    }
    moveTo(head, next, uptimeMillis);
    return true;
  }

  private void moveTo(Head head, @Nullable PageHeader header, long uptimeMillis) {
    mark = head;
    markHeader = header;
    recent.append(head, uptimeMillis);
  }

  private @Nullable PageHeader heldHeader(Head head) {
    StoredPage stored = head.number() > pages.shelf().highest(log) ? null : pages.get(log, head);
    return stored == null ? null : stored.page().header();
  }

  private @Nullable StoredPage held(long number) {
    return number > pages.shelf().highest(log) ? null : pages.get(log, number);
  }
}
