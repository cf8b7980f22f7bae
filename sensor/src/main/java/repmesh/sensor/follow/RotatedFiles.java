package repmesh.sensor.follow;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** The files around a log at one moment, and which of them it was rotated to, in what order. */
final class RotatedFiles {
  private static final int MOST_TRIES = 20;

  /** An archive may hold years of dated files, and its newest show where it ended. */
  private static final int DATED_PRINTS = 8;

  /** Such a search reads each file, up to the bookmark's offset. */
  private static final int SEARCHED_FOR_A_TRIM = 3;

  private final Places places;
  private final String liveName;
  private final Path home;
  private final RotatedNames names;

  /** Newest first. */
  private final List<Neighbour> neighbours = new ArrayList<>();

  /** Files that were written later than the one that was read, but whose names do not say so. */
  private final Set<Path> unplaced = new TreeSet<>();

  /** {@code name} has no ending for compression. */
  record Neighbour(
      Path path, String name, String key, FileTime created, FileTime modified, long sizeBytes) {
    boolean isCompressed() {
      return Compression.isCompressed(path.toString());
    }

    Path folder() {
      return path.resolveSibling("");
    }
  }

  /**
   * Rotated files are looked for beside the log, in {@code oldDir}, and in the folders directly
   * below either.
   */
  record Places(Path live, @Nullable Path oldDir, ToLongFunction<List<String>> middleMillis) {}

  interface Search {
    @Nullable Neighbour in(RotatedFiles files) throws IOException;
  }

  private RotatedFiles(Places places) throws IOException {
    this.places = places;
    liveName = places.live.getFileName().toString();
    home = Objects.requireNonNull(places.live.toAbsolutePath().getParent());
    names = new RotatedNames(home, liveName);
    Set<Path> beside = list(home);
    add(beside);
    var others = new TreeSet<Path>();
    var below = new TreeSet<>(beside);
    if (places.oldDir != null && Files.isDirectory(home.resolve(places.oldDir))) {
      others.add(home.resolve(places.oldDir).toRealPath());
      below.addAll(list(home.resolve(places.oldDir)));
    }
    for (Path path : below) {
      // A folder with a log of the same name has that one's rotated files.
      if (Files.isDirectory(path) && !Files.exists(path.resolve(liveName))) {
        others.add(path.toRealPath());
      }
    }
    others.remove(home.toRealPath());
    for (Path folder : others) {
      try {
        Set<Path> paths = list(folder);
        paths.removeIf(path -> !path.getFileName().toString().startsWith(names.stem()));
        add(paths);
      } catch (NoSuchFileException e) {
        throw e;
      } catch (IOException | UncheckedIOException _) {
        // A broken folder that may have nothing to do with the log must not stop the sensor.
      }
    }
    neighbours.sort(
        Comparator.comparing(Neighbour::modified).thenComparing(names::rank).reversed());
  }

  private static Set<Path> list(Path folder) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.collect(Collectors.toCollection(TreeSet::new));
    } catch (AccessDeniedException _) {
      return new TreeSet<>();
    }
  }

  private void add(Set<Path> paths) throws IOException {
    // As text, since a name that the locale cannot spell makes no path.
    var present = new TreeSet<String>();
    paths.forEach(path -> present.add(path.getFileName().toString()));
    for (Path path : paths) {
      String whole = path.getFileName().toString();
      String name = Compression.withoutEnding(whole);
      // Both are there while the one is being made from the other.
      boolean isUnfinished = !name.equals(whole) && present.contains(name);
      if (!whole.equals(liveName) && !isUnfinished && Files.isReadable(path)) {
        var seen = Files.readAttributes(path, BasicFileAttributes.class);
        if (seen.isRegularFile()) {
          String key = String.valueOf(seen.fileKey());
          neighbours.add(
              new Neighbour(
                  path, name, key, seen.creationTime(), seen.lastModifiedTime(), seen.size()));
        }
      }
    }
  }

  /**
   * Opens what the search finds. A rotation renames many files in turn, so a search that overlaps
   * one is made again.
   */
  static @Nullable OpenLog open(Places places, Search search) throws IOException {
    for (int tries = 1; tries <= MOST_TRIES; tries++) {
      OpenLog opened = null;
      try {
        var files = new RotatedFiles(places);
        Neighbour found = search.in(files);
        opened = found == null ? null : new OpenLog(found.path);
        if (tries == MOST_TRIES || files.keys().equals(new RotatedFiles(places).keys())) {
          return opened;
        }
      } catch (NoSuchFileException _) {
        // It was compressed or removed just now.
      }
      if (opened != null) {
        opened.close();
      }
    }
    return null;
  }

  /** The file of the bookmark itself, under another name. */
  @Nullable Neighbour renamed(Bookmark mark) throws IOException {
    for (Neighbour other : neighbours) {
      // Any file begins like an empty one, and may have been given its inode.
      boolean mayBeIt = mark.offsetBytes() > 0 || other.name.startsWith(names.stem());
      if (mayBeIt
          && other.key.equals(mark.fileKey())
          && passes(other, log -> log.beginsLike(mark))) {
        return other;
      }
    }
    return null;
  }

  /** That, or else a copy of it, which may have been made before the bookmark's last lines. */
  @Nullable Neighbour find(Bookmark mark) throws IOException {
    Neighbour renamed = renamed(mark);
    if (renamed != null || mark.offsetBytes() == 0) {
      return renamed;
    }
    // Another log may have the same stem and the same header, but not the same records.
    boolean isDistinct = mark.offsetBytes() >= OpenLog.CHECKED_BYTES;
    String start = isDistinct ? names.stem() : liveName;
    var alike = new ArrayList<Neighbour>();
    for (Neighbour other : neighbours) {
      if ((other.name.startsWith(start) || names.isDated(other))
          && passes(other, log -> log.beginsLike(mark))) {
        alike.add(other);
      }
    }
    // What is in another folder too is a backup, and may lack the later files.
    alike.sort(Comparator.comparing(other -> !home.equals(other.path.getParent())));
    for (Neighbour other : alike) {
      if (alike.size() == 1 || passes(other, log -> log.holds(mark))) {
        return other;
      }
    }
    return alike.isEmpty() ? null : alike.getFirst();
  }

  /** The file of the bookmark, if it lost its first lines before it was rotated. */
  @Nullable Neighbour trimmed(Bookmark mark) throws IOException {
    List<Neighbour> newest =
        neighbours.stream()
            .filter(other -> names.isNumbered(other) || names.isDated(other))
            .limit(SEARCHED_FOR_A_TRIM)
            .toList();
    for (Neighbour other : newest) {
      if (passes(other, log -> log.resumeTrimmed(mark, false))) {
        return other;
      }
    }
    return null;
  }

  /** Of those that are named like a rotated log, but for the file with that key. */
  static List<Long> fingerprints(Places places, String ownKey) throws IOException {
    var found = new ArrayList<Long>();
    open(
        places,
        files -> {
          found.clear();
          for (Neighbour other : files.neighbours) {
            if (files.names.isNumbered(other) && !other.key.equals(ownKey)) {
              passes(other, log -> addPrints(log, found));
            }
          }
          for (Neighbour other : files.dated().limit(DATED_PRINTS).toList()) {
            passes(other, log -> !other.key.equals(ownKey) && addPrints(log, found));
          }
          return null;
        });
    return found;
  }

  /** Newest first, and none that is numbered. */
  private Stream<Neighbour> dated() {
    return neighbours.stream().filter(other -> names.isDated(other) && !names.isNumbered(other));
  }

  /** A writer may add to a file after its rotation. */
  private static boolean addPrints(OpenLog log, List<Long> prints) throws IOException {
    List<Long> growing = log.growingPrints();
    prints.add(log.fingerprint());
    return prints.addAll(growing);
  }

  private static boolean isEarlier(OpenLog log, List<Long> prints, Bookmark mark, OpenLog live)
      throws IOException {
    for (long print : prints) {
      // A compressed file has another key. Its bytes say as much, unless they are only a header.
      boolean isCopy =
          OpenLog.lengthOf(print) > mark.offsetBytes()
              && log.beginsWith(print)
              && !live.beginsWith(print);
      if (isCopy || log.hasGrownFrom(print)) {
        return true;
      }
    }
    return prints.contains(log.fingerprint());
  }

  /** The first that has been rotated since the bookmark was made, if that can tell. */
  @Nullable Neighbour firstSince(Bookmark mark, OpenLog live) throws IOException {
    List<Long> earlier = mark.earlier();
    if (earlier == null) {
      return null;
    }
    Check isNew =
        log ->
            log.holds(mark)
                && !log.isEmpty()
                && !isEarlier(log, earlier, mark, live)
                && log.fingerprint() != live.fingerprint()
                && !log.isStartOf(live);
    for (Neighbour other : neighbours.reversed()) {
      if (names.isNumbered(other) && passes(other, isNew)) {
        return other;
      }
    }
    // A bookmark with any bytes before it finds a dated file by those.
    Neighbour first = null;
    for (Neighbour other : mark.offsetBytes() == 0 ? dated().toList() : List.<Neighbour>of()) {
      if (passes(other, log -> !log.isEmpty() && isEarlier(log, earlier, mark, live))) {
        break;
      }
      first = passes(other, isNew) ? other : first;
    }
    return first;
  }

  /**
   * The next with anything of its own. One that is the start of the present file is only a header,
   * or a copy of a file that has not been emptied yet.
   */
  @Nullable Neighbour nextToRead(Neighbour known, @Nullable OpenLog live) throws IOException {
    Neighbour next = afterButForBackups(known);
    for (int skipped = 0; next != null && skipped < neighbours.size(); skipped++) {
      if (!passes(next, log -> log.isEmpty() || (live != null && log.isStartOf(live)))) {
        return next;
      }
      next = afterButForBackups(next);
    }
    return null;
  }

  private @Nullable Neighbour afterButForBackups(Neighbour known) throws IOException {
    Set<Path> before = new TreeSet<>(unplaced);
    var rest = new ArrayList<>(neighbours);
    while (true) {
      unplaced.retainAll(before);
      Neighbour next = after(known, rest);
      Set<Path> passedOver = new TreeSet<>(unplaced);
      rest.remove(next);
      if (next == null || !isBackup(next, known, rest)) {
        unplaced.retainAll(passedOver);
        return next;
      }
    }
  }

  /**
   * A backup is the start of the file that was read, or of the first that is read without it and
   * was written to later. Of two that are the same, the first is read.
   */
  private boolean isBackup(Neighbour file, Neighbour known, List<Neighbour> rest)
      throws IOException {
    Neighbour later = after(known, rest);
    for (int i = 0;
        i < rest.size() && later != null && later.modified.compareTo(file.modified) < 0;
        i++) {
      later = after(later, rest);
    }
    return isCopy(file.path, known.path)
        || (later == null
            ? isCopy(file.path, places.live)
            : isCopy(file.path, later.path) && !isCopy(later.path, file.path));
  }

  private static boolean isCopy(Path file, Path original) throws IOException {
    try (var log = new OpenLog(file);
        var other = new OpenLog(original)) {
      return log.isCopyOfStartOf(other);
    } catch (NoSuchFileException | ZipException | EOFException _) {
      return false;
    }
  }

  /** What {@link #nextToRead} has passed over, though it may have records to be read. */
  Set<Path> unplaced() {
    return unplaced;
  }

  /** The next that was rotated after it, by both its name and its time, unless that is empty. */
  private @Nullable Neighbour after(Neighbour known, List<Neighbour> files) throws IOException {
    List<Neighbour> series =
        files.stream()
            .filter(other -> other.sizeBytes > 0 && names.shape(other).equals(names.shape(known)))
            .filter(other -> !names.liesBeyondTheLog(other, known))
            .toList();
    Neighbour beside =
        names.afterInItsFolder(
            known, series.stream().filter(other -> other.folder().equals(known.folder())).toList());
    Neighbour next = beside;
    var unordered = new ArrayList<Neighbour>();
    for (Neighbour other : writtenSinceElsewhere(known, series)) {
      if (names.isNamedLater(other, known)) {
        boolean isFirst =
            next == null
                || (next.modified.compareTo(other.modified) >= 0
                    && names.isNamedLater(next, other));
        next = isFirst ? other : next;
      } else {
        unordered.add(other);
      }
    }
    files.stream()
        .filter(other -> other.sizeBytes > 0 && other.name.startsWith(names.stem()))
        .filter(other -> !names.shape(other).equals(names.shape(known)))
        .forEach(unordered::add);
    return placeByRecords(unordered, known, next);
  }

  /** The first of the files that belongs between the two, or else the second of those. */
  private @Nullable Neighbour placeByRecords(
      List<Neighbour> files, Neighbour known, @Nullable Neighbour next) throws IOException {
    files.removeIf(other ->
        other.modified.compareTo(known.modified) <= 0
            || (next != null && other.modified.compareTo(next.modified) >= 0));
    files.sort(Comparator.comparing(Neighbour::modified));
    Neighbour first = next;
    for (Neighbour other : files) {
      if (names.isOwn(other, known) && fillsTheGap(other, known, next)) {
        first = other;
        break;
      }
    }
    for (Neighbour other : files) {
      if (other.equals(first) || (names.isOwn(other, known) && wasWrittenInTheGap(other, first))) {
        return other;
      }
      boolean mayBeMissed =
          names.isOfSeries(other, known)
              || fillsTheGap(other, known, next)
              || (names.isOwn(other, known) && beginningMillis(other.path) != Long.MIN_VALUE);
      if (mayBeMissed
          && !isCopy(other.path, known.path)
          && !isCopy(other.path, next == null ? places.live : next.path)) {
        unplaced.add(other.path);
      }
    }
    return next;
  }

  /**
   * For a file whose records are dated long before they were written. Its last write lies in a time
   * that the next file does not cover, and it is a backup of none that is here. If it is one of a
   * file that is gone, its records are too old to count.
   */
  private boolean wasWrittenInTheGap(Neighbour file, @Nullable Neighbour next) throws IOException {
    if (beginningMillis(next == null ? places.live : next.path) <= file.modified.toMillis()
        || beginningMillis(file.path) == Long.MIN_VALUE) {
      return false;
    }
    for (Neighbour other : neighbours) {
      if (!other.equals(file)
          && other.name.startsWith(names.stem())
          && isCopy(file.path, other.path)) {
        return false;
      }
    }
    return !isCopy(file.path, places.live);
  }

  /**
   * Whether its records lie between those of the two, or of the one and the present file. Those of
   * an old backup lie before, and those of another log overlap.
   */
  private boolean fillsTheGap(Neighbour file, Neighbour known, @Nullable Neighbour next)
      throws IOException {
    long nextMillis = beginningMillis(next == null ? places.live : next.path);
    return beginningMillis(file.path) > known.modified.toMillis()
        && (nextMillis == Long.MIN_VALUE ? next == null : nextMillis > file.modified.toMillis());
  }

  private long beginningMillis(Path file) throws IOException {
    try (var log = new OpenLog(file)) {
      Lines first = log.next();
      return first == null ? Long.MIN_VALUE : places.middleMillis.applyAsLong(first.texts());
    } catch (NoSuchFileException | ZipException | EOFException _) {
      return Long.MIN_VALUE;
    }
  }

  /** Oldest first, and without backups of what is in its folder or beside the log. */
  private List<Neighbour> writtenSinceElsewhere(Neighbour known, List<Neighbour> series)
      throws IOException {
    var since = new ArrayList<>(series.reversed());
    since.removeIf(other ->
        other.folder().equals(known.folder()) || other.modified.compareTo(known.modified) < 0);
    if (since.isEmpty()) {
      return since;
    }
    var originals = new TreeSet<Long>();
    for (Neighbour other : series) {
      if (other.folder().equals(known.folder())) {
        passes(other, log -> originals.add(log.fingerprint()));
      }
    }
    // Those beside the log come first, so that they and not their backups are kept.
    since.sort(Comparator.comparing(other -> !other.folder().equals(home)));
    for (Neighbour other : series) {
      if (other.folder().equals(home) && !since.contains(other)) {
        passes(other, log -> originals.add(log.fingerprint()));
      }
    }
    var kept = new ArrayList<Neighbour>();
    for (Neighbour other : since) {
      if (!passes(other, log -> !originals.add(log.fingerprint()))) {
        kept.add(other);
      }
    }
    kept.sort(Comparator.comparing(Neighbour::modified));
    return kept;
  }

  private interface Check {
    boolean of(OpenLog log) throws IOException;
  }

  private static boolean passes(Neighbour file, Check check) throws IOException {
    try (var log = new OpenLog(file.path)) {
      return check.of(log);
    } catch (ZipException | EOFException _) {
      return false;
    }
  }

  private List<String> keys() {
    return neighbours.stream().map(other -> other.name + " " + other.key).sorted().toList();
  }
}
