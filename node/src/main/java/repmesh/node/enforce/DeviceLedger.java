package repmesh.node.enforce;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static repmesh.node.crypto.NodeSalt.SALT;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;
import repmesh.node.config.TextFile;
import repmesh.node.enforce.device.DiskThread;
import repmesh.node.enforce.device.Uptime;
import repmesh.node.logbook.Logbook;

/**
 * What a device has been given, in a file, so that the next run can keep it in force and take it
 * back. A line is {@code +PREFIX;}, {@code -PREFIX@MILLIS;}, or {@code @MILLIS;} for a time at
 * which the node stood behind all of it. Just before the {@code +} of what is not pooled, {@code
 * ~PREFIX;} or {@code >PREFIX;} gives its {@link Origin}. {@code shadow;} says that none of it was
 * enforced, and {@code @-1;} that the device may hold more, from before a ledger was lost. It is
 * synced at each change, since the next run would undo at the device whatever a power cut loses. A
 * failure holds up no device that the next run can sweep. A second copy outlasts the data folder,
 * which may be lost or put back. A change is written before the device gets it, unless the disk is
 * slow: then it follows.
 */
final class DeviceLedger {
  private static final Logbook LOG = Logbook.of(DeviceLedger.class);
  private static final int SPARE_LINES = 10_000;
  private static final long VOUCH_MILLIS = 2_000;
  private static final long RETRY_MILLIS = 10_000;
  private static final long PATIENCE_MILLIS = 500;
  private static final int MOST_LIFTS = 1_000_000;
  private static final String SHADOW = "shadow;";

  /** An older version reads it as a time, which the next line replaces. */
  private static final String PARTIAL = "@-1;";

  private final List<Copy> copies;

  /** When each was taken back, oldest first. */
  private final SaltedMap<Prefix, Long> lifts = new SaltedMap<>(SALT);

  private Function<Prefix, Origin> originOf = _ -> Origin.POOLED;
  private long liftsKeptMillis;
  private boolean shadow;
  private boolean isPartial;
  private long vouchedMillis;
  private long lastWrite;

  /**
   * @param origins of what is held and not pooled
   * @param lifted was taken back lately, which the device may not have seen
   * @param isMissing there was no whole ledger, so the device may hold anything
   * @param lapsed was held over a lease ago, and may have been blocked again since
   */
  record Legacy(
      Set<Prefix> held,
      Map<Prefix, Origin> origins,
      Set<Prefix> lifted,
      long vouchedMillis,
      boolean isMissing,
      Set<Prefix> lapsed) {
    /** A ledger whose lease has ended may be a backup, which says nothing about the device. */
    Legacy asLapsed() {
      var named = new SaltedSet<>(held, SALT);
      named.addAll(lifted);
      return new Legacy(Set.of(), Map.of(), Set.of(), vouchedMillis, true, named);
    }
  }

  /** {@code spare} is outside the data folder. */
  DeviceLedger(Path file, Path spare) {
    this.copies = List.of(new Copy(file), new Copy(spare));
  }

  /**
   * Begins a run. With no ledger, whatever the device holds may be as new as {@code wallMillis}.
   *
   * @param keptMillis for how long the device may not hear of a lift, however many runs that takes
   */
  Legacy read(long wallMillis, boolean inShadow, long keptMillis) {
    shadow = inShadow;
    liftsKeptMillis = keptMillis;
    boolean wasInShadow = false;
    boolean isMissing = true;
    var held = new SaltedSet<Prefix>(SALT);
    var origins = new SaltedMap<Prefix, Origin>(SALT);
    Origin next = Origin.POOLED;
    vouchedMillis = wallMillis;
    // Of two that look as new, the data folder's may have been put back.
    // Nor does a time that has yet to come show it to be newer.
    long ownMillis = copies.getFirst().newestMillis();
    long spareMillis = copies.getLast().newestMillis();
    boolean isNewer = ownMillis > spareMillis && (ownMillis <= wallMillis || spareMillis < 0);
    Path file = (isNewer ? copies.getFirst() : copies.getLast()).file;
    try (BufferedReader in = Files.newBufferedReader(file, ISO_8859_1)) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        // A line that was cut short could name a far wider prefix.
        if (line.length() < 2 || !line.endsWith(";")) {
          break;
        }
        String value = line.substring(1, line.length() - 1);
        isMissing = false;
        if (line.equals(SHADOW)) {
          wasInShadow = true;
        } else if (line.equals(PARTIAL)) {
          isPartial = true;
        } else if (line.startsWith("@")) {
          vouchedMillis = Math.min(Long.parseLong(value), wallMillis);
        } else if (line.startsWith("~") || line.startsWith(">")) {
          next = line.startsWith("~") ? Origin.OWN : Origin.ROUTE;
        } else if (line.startsWith("+")) {
          Prefix prefix = Prefix.parse(value);
          if (next == Origin.POOLED) {
            origins.remove(prefix);
          } else {
            origins.put(prefix, next);
          }
          next = Origin.POOLED;
          lifts.remove(prefix);
          held.add(prefix);
        } else {
          // An older version gave no time.
          String[] parts = value.split("@", 2);
          Prefix prefix = Prefix.parse(parts[0]);
          held.remove(prefix);
          lifts.putAndMoveToLast(
              prefix,
              parts.length == 1 ? wallMillis : Math.min(Long.parseLong(parts[1]), wallMillis));
        }
      }
    } catch (IOException | MalformedException | NumberFormatException _) {
      // Missing or damaged. What was read so far was true once.
    }
    if (wasInShadow && !inShadow) {
      held.forEach(prefix -> lifts.putAndMoveToLast(prefix, wallMillis));
      held.clear();
    }
    isPartial |= isMissing;
    return new Legacy(
        held, origins, new SaltedSet<>(lifts.keySet(), SALT), vouchedMillis, isPartial, Set.of());
  }

  /** Call it before anything is written. */
  void takeOriginsFrom(Function<Prefix, Origin> source) {
    originOf = source;
  }

  /** {@code all} is what the device is to hold after the difference. */
  void note(Selection.Difference difference, Collection<Prefix> all) {
    if (!difference.isEmpty()) {
      write(difference, all);
    }
  }

  /** The number of the last change that was noted. */
  long lastWrite() {
    return lastWrite;
  }

  /**
   * Whether the next run will find that change. It reads the second copy, or one that is newer
   * still.
   */
  boolean hasSynced(long write) {
    return copies.getLast().syncedWrite >= write;
  }

  /** The node has checked all of it against the mesh. */
  void vouch(Collection<Prefix> all, long wallMillis) {
    if (isPartial || Math.abs(wallMillis - vouchedMillis) >= VOUCH_MILLIS) {
      if (isPartial) {
        isPartial = false;
        copies.forEach(Copy::startAnew);
      }
      vouchedMillis = wallMillis;
      write(Selection.Difference.NONE, all);
    }
  }

  /**
   * What was read has run out, and all that is left is this run's own. Under the old time, the next
   * run would take that back at once. It is written with the next difference, or by {@link
   * #catchUp}.
   */
  void lapse(long wallMillis) {
    vouchedMillis = wallMillis;
    isPartial = true;
    copies.forEach(Copy::startAnew);
  }

  /** Writes what a slow or failing disk has missed. Call it when there is no difference to take. */
  void catchUp(Collection<Prefix> all) {
    copies.stream()
        .filter(Copy::isBehind)
        .forEach(copy -> copy.write(Selection.Difference.NONE, all));
  }

  /** Ends a run. A slow disk gets a little more time. */
  void finish() {
    copies.forEach(Copy::finish);
  }

  private void write(Selection.Difference difference, Collection<Prefix> all) {
    long wallMillis = System.currentTimeMillis();
    while (!lifts.isEmpty()
        && (lifts.size() > MOST_LIFTS
            || wallMillis - lifts.firstEntry().getValue() >= liftsKeptMillis)) {
      lifts.pollFirstEntry();
    }
    difference.added().forEach(lifts::remove);
    difference.removed().forEach(prefix -> lifts.putAndMoveToLast(prefix, wallMillis));
    lastWrite++;
    copies.forEach(copy -> copy.write(difference, all));
  }

  private final class Copy {
    private final Path file;
    private final DiskThread disk = new DiskThread();

    /** What the disk has yet to be handed. It is never more than the file is let grow to. */
    private StringBuilder unwritten = new StringBuilder();

    private boolean replaces;
    private long lines;
    private boolean appendable;
    private boolean isOutdated;

    /** Set by the disk's thread, and taken back only while that is idle. */
    private volatile boolean hasFailed;

    private volatile long retryAtMillis;
    private volatile long syncedWrite;

    Copy(Path file) {
      this.file = file;
    }

    /** The last time that it names, or -1 if it is missing. A copied file has a new date. */
    long newestMillis() {
      long newest = -1;
      try (BufferedReader in = Files.newBufferedReader(file, ISO_8859_1)) {
        for (String line = in.readLine();
            line != null && line.endsWith(";");
            line = in.readLine()) {
          int at = line.indexOf('@');
          newest =
              Math.max(newest, at < 0 ? 0 : Long.parseLong(line, at + 1, line.length() - 1, 10));
        }
      } catch (IOException | NumberFormatException _) {
        // It counts as far as it can be read.
      }
      return newest;
    }

    void startAnew() {
      appendable = false;
      isOutdated = true;
    }

    boolean isBehind() {
      return !disk.isBusy() && (hasFailed || isOutdated || !unwritten.isEmpty());
    }

    void write(Selection.Difference difference, Collection<Prefix> all) {
      boolean isIdle = !disk.isBusy();
      if (isIdle && hasFailed) {
        if (Uptime.millis() < retryAtMillis) {
          return;
        }
        hasFailed = false;
        appendable = false;
      }
      if (appendable && lines < 2L * (all.size() + lifts.size()) + SPARE_LINES) {
        print(difference.added(), difference.removed());
      } else {
        unwritten = new StringBuilder(shadow ? SHADOW + "\n" : "");
        unwritten.append(isPartial ? PARTIAL + "\n" : "");
        lines = 0;
        print(all, lifts.keySet());
        replaces = true;
        appendable = true;
        isOutdated = false;
      }
      if (isIdle) {
        handOver();
      }
    }

    void finish() {
      if (disk.awaitIdle(2 * PATIENCE_MILLIS) && !hasFailed && !unwritten.isEmpty()) {
        handOver();
      }
    }

    private void handOver() {
      StringBuilder text = unwritten;
      boolean isWhole = replaces;
      long write = lastWrite;
      unwritten = new StringBuilder();
      replaces = false;
      try {
        disk.call(() -> store(text, isWhole, write), PATIENCE_MILLIS);
      } catch (IOException e) {
        LOG.warn("{} is behind, and a restart needs it: {}", file, e.getMessage());
      }
    }

    /** On the disk's thread. */
    private boolean store(CharSequence text, boolean isWhole, long write) {
      boolean syncs = isWhole || text.chars().anyMatch(it -> it == '+' || it == '-');
      try {
        if (isWhole) {
          Path next = file.resolveSibling(file.getFileName() + ".new");
          Files.writeString(next, text, ISO_8859_1);
          syncIf(syncs, next);
          Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
          syncIf(syncs, file.resolveSibling("."));
        } else {
          Files.writeString(file, text, ISO_8859_1, APPEND);
          syncIf(syncs, file);
        }
        syncedWrite = write;
        return true;
      } catch (IOException e) {
        LOG.warn("{}, which a restart needs", TextFile.failure("write", file, e).getMessage());
        retryAtMillis = Uptime.millis() + RETRY_MILLIS;
        hasFailed = true;
        return false;
      }
    }

    private static void syncIf(boolean syncs, Path path) throws IOException {
      if (syncs) {
        try (FileChannel channel = FileChannel.open(path)) {
          channel.force(true);
        }
      }
    }

    private void print(Collection<Prefix> held, Collection<Prefix> lifted) {
      unwritten.append('@').append(vouchedMillis).append(";\n");
      for (Prefix prefix : lifted) {
        unwritten.append('-').append(prefix).append('@').append(lifts.get(prefix)).append(";\n");
      }
      for (Prefix prefix : held) {
        Origin origin = originOf.apply(prefix);
        if (origin != Origin.POOLED) {
          unwritten.append(origin == Origin.OWN ? '~' : '>').append(prefix).append(";\n");
        }
        unwritten.append('+').append(prefix).append(";\n");
      }
      lines += 1L + held.size() + lifted.size();
    }
  }
}
