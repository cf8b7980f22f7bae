package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Page;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Holding;

/**
 * What the other nodes say that they hold of one log. These are only claims. A liar can claim pages
 * that never were, and an author that lies can seal as many as its friends care to hand out. So
 * pages are <em>vouched for</em> only if too many claim them for all to be liars, or if most of the
 * log's witnesses do, which proves less.
 */
final class LogCopies {
  /** Each end of an archive that is checked takes a roster's cells. */
  private static final int MOST_ARCHIVES = 4;

  private final Directory directory;
  private final Reporter author;
  private final Int2ObjectMap<Holding> holdings;
  private final IntPredicate answered;
  private final boolean enoughAnswered;
  private final boolean allWereAsked;

  /** How far each seat has the log without a gap, lowest first. */
  private final long[] gapFree;

  private final long vouchedUpTo;

  LogCopies(
      Directory directory,
      int log,
      Int2ObjectMap<Holding> holdings,
      IntPredicate answered,
      boolean enoughAnswered,
      boolean allWereAsked) {
    this.directory = directory;
    this.author = directory.get(log);
    this.holdings = holdings;
    this.answered = answered;
    this.enoughAnswered = enoughAnswered;
    this.allWereAsked = allWereAsked;
    this.gapFree = seats().mapToLong(seat -> holdings.get(seat).gapFreeUpTo()).sorted().toArray();
    this.vouchedUpTo =
        Math.max(heldUpTo(directory.roster().liarsAtMost() + 1), heldByMostWitnessesUpTo());
  }

  /** Whether so many answered that one of them holds each page that was acknowledged. */
  boolean enoughAnswered() {
    return enoughAnswered;
  }

  /** {@link #enoughAnswered} goes by the present roster. This is the doubt that it leaves. */
  boolean mayMissPagesAfter(long stampMillis) {
    return EarlierRosters.mayHidePages(directory.roster(), author, stampMillis, answered);
  }

  /** Whether every seat was asked. Until then, a former witness may hold what the others lack. */
  boolean allWereAsked() {
    return allWereAsked;
  }

  long vouchedUpTo() {
    return vouchedUpTo;
  }

  /** The highest page up to which the witnesses prove that they have archived the log, or 0. */
  long archivedUpTo() {
    return areWitnessesTooFew() ? 0 : archivedUpTo(LogWitnesses::prove);
  }

  /**
   * The same on a word that is no proof: that of most witnesses, where they are too few for one.
   * Elsewhere that of more seats than can be liars, since new witnesses have archived nothing.
   */
  long saidArchivedUpTo() {
    if (areWitnessesTooFew()) {
      return archivedUpTo(LogWitnesses::areMost);
    }
    return seats()
        .mapToObj(this::archivedBy)
        .sorted(Comparator.reverseOrder())
        .skip(Math.max(1, directory.roster().liarsAtMost()))
        .findFirst()
        .orElse(0L);
  }

  /**
   * The same beyond this vault's copy, on the word of most who were witnesses when that page was
   * stamped, or of more seats than can be liars who have taken that word.
   */
  long onceArchivedUpTo(Vault vault) {
    long own = vault.copyUpTo(author.number());
    long passedOn =
        seats()
            .mapToObj(holdings::get)
            .map(it -> Math.min(it.first() - 1, it.copyUpTo()))
            .sorted(Comparator.reverseOrder())
            .skip(Math.max(1, directory.roster().liarsAtMost()))
            .findFirst()
            .orElse(0L);
    return seats()
        .mapToLong(this::archivedBy)
        .filter(upTo -> upTo > Math.max(own, passedOn))
        .distinct()
        .limit(MOST_ARCHIVES)
        .filter(upTo -> isArchivedByItsWitnesses(upTo, vault.get(author.number(), upTo + 1)))
        .max()
        .orElse(passedOn);
  }

  private boolean isArchivedByItsWitnesses(long upTo, @Nullable Page next) {
    if (next == null) {
      return false;
    }
    long stampMillis = next.header().previousStampMillis();
    var cells = new Cells(directory.roster().at(stampMillis), directory.profile());
    // Later seats fill up a roster of which too few are left.
    int[] witnesses =
        IntStream.range(0, cells.count())
            .map(cell -> cells.witness(cell, author.number()))
            .filter(seat -> directory.get(seat).countsFromMillis() <= stampMillis)
            .toArray();
    long saying = IntStream.of(witnesses).filter(seat -> archivedBy(seat) >= upTo).count();
    return saying > Math.max(1, witnesses.length / 2);
  }

  /** Then an honest witness may claim pages on the word of liars, and so adds nothing to it. */
  private boolean areWitnessesTooFew() {
    return directory.witnessGroups().count() <= directory.roster().liarsAtMost() + 1;
  }

  private long archivedUpTo(BiPredicate<LogWitnesses, IntPredicate> suffice) {
    var witnesses = new LogWitnesses(directory, author.number(), () -> false);
    return witnesses
        .seats()
        .intStream()
        .mapToLong(this::archivedBy)
        .filter(upTo -> upTo > 0 && suffice.test(witnesses, seat -> archivedBy(seat) >= upTo))
        .max()
        .orElse(0);
  }

  private long archivedBy(int seat) {
    Holding holding = holdings.get(seat);
    return holding == null ? 0 : Math.min(holding.first() - 1, holding.gapFreeUpTo());
  }

  /** The highest page up to which that many others have the log without a gap. */
  long heldUpTo(int holders) {
    return holders > gapFree.length ? 0 : gapFree[gapFree.length - holders];
  }

  /** Whether an honest seat has the log up to that page, wherever the liars sit. */
  boolean isSurelyHeldUpTo(long number) {
    return !areWitnessesTooFew() && number <= heldUpTo(directory.roster().liarsAtMost() + 1);
  }

  /** The seats that say they have the log up to that page. */
  IntStream holdersUpTo(long number) {
    return seats().filter(seat -> holdsUpTo(seat, number));
  }

  /** Whether a seat names another page than this vault has under that number. */
  boolean contradict(Vault vault) {
    return namingWhatIsNotIn(vault).anyMatch(seat -> vault.has(author.number(), gapFreeUpTo(seat)));
  }

  /** The same, or one that the vault lacks. A thief's branch can be shorter than the true one. */
  boolean nameWhatIsNotIn(Vault vault) {
    return namingWhatIsNotIn(vault).findAny().isPresent();
  }

  IntStream namingWhatIsNotIn(Vault vault) {
    return seats()
        .filter(seat -> {
          Holding it = holdings.get(seat);
          return !it.hash().equals(Hash.NONE)
              && !vault.isArchived(author.number(), it.gapFreeUpTo())
              && !it.hash().equals(vault.hash(author.number(), it.gapFreeUpTo()));
        });
  }

  /** Only for a seat that has said that it holds some of the log. */
  long gapFreeUpTo(int seat) {
    return holdings.get(seat).gapFreeUpTo();
  }

  /** The highest page of this vault that more seats name than can be liars, or 0. */
  long sharedUpTo(Vault vault) {
    return seats()
        .mapToObj(holdings::get)
        .filter(it -> !it.hash().equals(Hash.NONE))
        .filter(it -> it.hash().equals(vault.hash(author.number(), it.gapFreeUpTo())))
        .map(Holding::gapFreeUpTo)
        .sorted(Comparator.reverseOrder())
        .skip(directory.roster().liarsAtMost())
        .findFirst()
        .orElse(0L);
  }

  /** The highest page of which there are so many copies, with this vault. */
  long copiedUpTo(int copies, Vault vault) {
    int log = author.number();
    long heldHere = vault.firstMissing(log, vault.onceArchived(log) + 1) - 1;
    return Stream.concat(Stream.of(heldHere), seats().mapToObj(it -> holdings.get(it).copyUpTo()))
        .sorted(Comparator.reverseOrder())
        .skip(copies - 1L)
        .findFirst()
        .orElse(0L);
  }

  boolean outnumberLiars(IntPredicate among) {
    return seats().filter(among).count() > directory.roster().liarsAtMost();
  }

  /** In a large mesh a log has fewer witnesses than there can be liars, so most must often do. */
  boolean areMostWitnesses(IntPredicate among) {
    return directory.witnessGroups().areMostWitnesses(author, among);
  }

  /** Splits the pages up to {@code end} by how many hold them, and whether they are vouched for. */
  List<MissingRange> ranges(long end) {
    long last = Math.min(end, holdings.values().stream().mapToLong(Holding::last).max().orElse(0));
    var ranges = new ArrayList<MissingRange>();
    long from = 1;
    for (int copies = Round.COPIES; copies >= 0; copies--) {
      long to = copies == 0 ? last : Math.min(last, heldUpTo(copies));
      for (long limit : new long[] {Math.min(to, vouchedUpTo), to}) {
        if (limit >= from) {
          ranges.add(
              new MissingRange(
                  author.number(), from, limit, copies, limit <= vouchedUpTo, holdings));
          from = limit + 1;
        }
      }
    }
    return ranges;
  }

  /** A guest is a source for its own log, but its word counts for nothing. */
  private IntStream seats() {
    return holdings.keySet().intStream().filter(peer -> directory.get(peer).isSeated());
  }

  private long heldByMostWitnessesUpTo() {
    Cells cells = directory.witnessGroups();
    return IntStream.range(0, cells.count())
        .mapToObj(cell -> holdings.get(cells.witness(cell, author.number())))
        .filter(Objects::nonNull)
        .map(Holding::gapFreeUpTo)
        .sorted(Comparator.reverseOrder())
        .filter(upTo -> cells.areMostWitnesses(author, peer -> holdsUpTo(peer, upTo)))
        .findFirst()
        .orElse(0L);
  }

  private boolean holdsUpTo(int peer, long number) {
    Holding holding = holdings.get(peer);
    return holding != null && holding.gapFreeUpTo() >= number;
  }
}
