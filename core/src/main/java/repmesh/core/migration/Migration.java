package repmesh.core.migration;

import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.CarriedFindings;
import repmesh.core.host.Disk;
import repmesh.core.legacy.LegacyMembers;
import repmesh.core.legacy.LegacyPage;
import repmesh.core.legacy.LegacyValues;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.LogQuorums;
import repmesh.core.replication.finality.Finality;
import repmesh.core.replication.finality.MarksFile;
import repmesh.core.replication.read.Waypoints;
import repmesh.core.roster.Directory;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.Verifier;

/**
 * Brings a node's two folders to the present version. Either may come back from a backup, so each
 * is judged by what it holds, and converted by itself. Old records stay where they are. The value
 * that shows a folder to be converted is written last, so after a crash all this begins again.
 *
 * @param history the store beside the key
 * @param sync returns once all that was saved on that disk is durable
 */
public record Migration(
    Directory directory,
    int self,
    Rules rules,
    Verifier verifier,
    Disk data,
    Disk history,
    KeyFiles files,
    Consumer<Disk> sync) {
  /** A data folder's values with the roster and the members in the present format. */
  public static LegacyValues preview(LegacyValues values, Verifier verifier) {
    Map<String, byte[]> converted = OldMembers.convert(values, verifier);
    return name -> converted.containsKey(name) ? converted.get(name) : values.load(name);
  }

  /** Throws {@code RefusedException} if those folders cannot be converted with those heads. */
  public static void check(
      Directory directory,
      int self,
      LegacyValues data,
      KeyFiles files,
      @Nullable MergedHeads heads) {
    RefusedException.unless(
        heads == null || heads.mesh().equals(directory.roster().meshId()),
        "the merged heads are of another mesh");
    RefusedException.unless(
        heads != null
            || hasPresentMarks(files)
            || isMajorityEnough(directory.roster())
            || !(OldTail.isIn(files, data, self)
                || OldMarks.restOnMajority(files.load(KeyFiles.Name.MARKS))),
        "an earlier release may have acknowledged pages on fewer seats than this one counts on; run"
            + " `repmesh migrate heads` at each stopped node, then `repmesh migrate merge`, and copy"
            + " the result to last-seal/merged-heads");
  }

  /**
   * Releases before {@code 44783acd} acknowledged on a bare majority. Up to 10 seats, and with 12
   * or 14, that shares an honest seat with any that end a log or make a head final.
   */
  static boolean isMajorityEnough(Roster roster) {
    int seats = roster.seatCount();
    return seats / 2 + 1 + LogQuorums.of(roster).toEnd() - seats > roster.liarsAtMost();
  }

  /** Whether an earlier release has left the end of this key's log in either folder. */
  public static boolean hasOldTail(KeyFiles files, LegacyValues data, int self) {
    return OldTail.isIn(files, data, self);
  }

  /** Whether the folder beside the key has been converted, so that no heads are read. */
  public static boolean hasPresentMarks(KeyFiles files) {
    byte[] marks = files.load(KeyFiles.Name.MARKS);
    return marks != null && MarksFile.isOfThisVersion(marks);
  }

  /** Writes nothing if both folders are of this version, or new. */
  public void run(@Nullable MergedHeads heads) {
    check(directory, self, data::load, files, heads);
    convertData();
    convertKeyFolder(heads);
  }

  private void convertData() {
    Map<String, byte[]> members = OldMembers.convert(data::load, verifier);
    if (!members.isEmpty()) {
      if (data.load(Waypoints.OWN_PAGES) == null) {
        data.save(Waypoints.OWN_PAGES, lastOldPages());
      }
      members.forEach(data::save);
      sync.accept(data);
    }
  }

  private void convertKeyFolder(@Nullable MergedHeads heads) {
    var pages = new PageStore(data.vault());
    if (heads != null && files.load(KeyFiles.Name.TAIL) == null) {
      takeOwnLastPage(heads, pages);
    }
    OldTail tail = OldTail.find(files, data::load, pages, directory.get(self));
    byte[] savedMarks = files.load(KeyFiles.Name.MARKS);
    if (!hasPresentMarks(files) && (tail != null || savedMarks != null)) {
      var marks = new OldMarks(savedMarks, pages);
      if (tail != null) {
        tail.sealDraft();
        markOwnDisk(marks, tail, heads != null);
        if (files.load(KeyFiles.Name.KEPT_PAGES) == null) {
          files.replace(
              KeyFiles.Name.KEPT_PAGES, tail.keptPages(logs().filter(log -> !holdsWhole(log))));
        }
      }
      if (heads != null) {
        heads.ends().forEach(end -> raise(marks, end, pages));
      }
      sync.accept(data);
      if (tail != null || hasOldData()) {
        carryFindings(heads, tail != null);
      }
      files.replace(KeyFiles.Name.MARKS, marks.toBytes());
    } else if (heads != null && hasLostBothFolders() && heads.absent().contains(self)) {
      carryFindings(heads, false);
      CarriedFindings.noteStandIn(history);
      sync.accept(history);
    }
    if (tail != null) {
      files.replace(KeyFiles.Name.TAIL, tail.toBytes());
    }
  }

  private boolean hasLostBothFolders() {
    return files.load(KeyFiles.Name.TAIL) == null && !hasPresentMarks(files) && !hasOldData();
  }

  /**
   * Version 6 sent a page before it stored it. Without that page the disk would pass for a backup,
   * but its draft shows that it is none.
   */
  private void takeOwnLastPage(MergedHeads heads, PageStore pages) {
    LegacyValues values = data::load;
    LegacyPage draft = values.predatesLastSeal(self) ? values.draft(self) : null;
    heads.ends().stream()
        .flatMap(end -> end.lastPages().stream().limit(1))
        .filter(
            it -> draft != null && it.page().head().equals(PageHeader.of(draft.header()).head()))
        .filter(it -> !pages.holds(it.page()))
        .forEach(pages::put);
  }

  /** Those versions kept no marks. A log of which the disk says nothing is unknown, not empty. */
  private void markOwnDisk(OldMarks marks, OldTail tail, boolean hasHeads) {
    boolean wasWiped = !hasOldData();
    logs()
        .forEach(log -> {
          if (holdsWhole(log) && !wasWiped) {
            marks.raiseToDisk(log);
          } else if (!hasHeads && log != self) {
            marks.forget(log);
          }
        });
    marks.raise(self, tail.head());
  }

  private void raise(OldMarks marks, MergedHeads.End end, PageStore pages) {
    if (directory.find(end.log()) != null && marks.raise(end) && holdsWhole(end.log())) {
      for (StoredPage stored : end.lastPages()) {
        long number = stored.page().number();
        if (pages.get(end.log(), number) == null && !pages.isArchived(end.log(), number)) {
          pages.put(stored);
        }
      }
    }
  }

  /** Beside the key, so that they outlast a wipe, and an old data folder brings none back. */
  private void carryFindings(@Nullable MergedHeads heads, boolean isKeyOld) {
    var findings = new OldFindings();
    findings.add(OldFindings.in(data::load, directory.roster(), rules));
    findings.add(heads == null ? CarriedFindings.NONE : heads.findings());
    CarriedFindings saved = findings.reachedBy(1);
    var clears = new OldClears(directory.roster(), rules);
    Set<Integer> forkers = OldFindings.forkersIn(data::load);
    Stream<Page> pages =
        Stream.concat(
            clears.pagesIn(new PageStore(data.vault()), saved, forkers::contains).stream(),
            heads == null ? Stream.empty() : heads.lastOldPages());
    clears.tally(saved, pages.filter(it -> !forkers.contains(it.reporter()))).saveIn(history);
    if (isKeyOld) {
      CarriedFindings.noteIn(history, hasOldData() || heads != null);
    }
    sync.accept(history);
  }

  private boolean hasOldData() {
    return LegacyMembers.in(data::load).roster() != null;
  }

  private byte[] lastOldPages() {
    var pages = new PageStore(data.vault());
    var out = new ByteWriter();
    for (int log : logs().filter(this::holdsWhole).toArray()) {
      Page last = pages.lastLegacy(log);
      if (last != null) {
        out.number(log);
        out.number(last.number());
      }
    }
    return out.toBytes();
  }

  private IntStream logs() {
    return directory.reporters().stream().mapToInt(it -> it.number());
  }

  private boolean holdsWhole(int log) {
    return Finality.holdsWhole(directory, self, log);
  }
}
