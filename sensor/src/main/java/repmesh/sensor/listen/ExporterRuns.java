package repmesh.sensor.listen;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which run of which process sent a datagram, since templates and rates hold only for that.
 *
 * <p>A source port does not show it. A process may restart at its port, a NAT may move it to
 * another, and a relay sends for many from one. So a datagram belongs to the run whose sequence
 * numbers and uptime it continues, and begins a new run if there is none. Some routers number their
 * templates apart from their flows, and then the uptime alone ties the two together.
 *
 * <p>A run whose numbers may have been another's loses its templates and rates, so its records are
 * dropped until they are stated again.
 */
final class ExporterRuns {
  private static final long ANY_PORT = -1;
  private static final int MOST_SEQUENCES = 256;

  /** No datagram is overtaken by one that was sent so much later. */
  private static final int LONGEST_DELAY_MILLIS = 10_000;

  /** Nor by so many of IPFIX's records. */
  private static final int MOST_OVERTAKING = 1 << 10;

  /** A loss may be this long, and longer once a sequence has shown that it is fast. */
  private static final int LEAST_LOSS = 1 << 16;

  private static final int MOST_LOSS = 1 << 24;
  private static final int LOST_PER_HEARD = 8;
  private static final long LONGEST_SILENCE_MILLIS = 3_600_000;
  private static final long SHARED_MILLIS = 600_000;
  private static final int MOST_GAPS = 16;

  /** So many datagrams may come before the rest of a gap does. */
  private static final int MOST_IN_DOUBT = 16;

  private static final long NO_FIT = Long.MAX_VALUE;
  private static final String DROPPED =
      "records that may be another's are dropped until their templates are stated again";

  /**
   * What a datagram says of its sender.
   *
   * @param sender its domain, at its source port
   * @param uptimeMillis null in IPFIX, which has none
   */
  record Header(Scope sender, int number, @Nullable Integer uptimeMillis, long atMillis) {}

  /**
   * Numbers that a sequence has skipped. A datagram among them was overtaken, or else the one after
   * them was another router's. Only one that ends where they do shows the first.
   */
  private static final class Gap {
    final int start;
    final int end;
    boolean isOwn;

    /** A datagram has come that lies in it, and it is not yet known to be the sequence's own. */
    boolean isInDoubt;

    /** If they were another router's, they have replaced the run's own. */
    boolean hasTemplatesAfter;

    Gap(int start, int end) {
      this.start = start;
      this.end = end;
    }
  }

  /** The datagrams that one process has numbered in one domain. */
  private static final class Sequence {
    Header last;
    long run;
    int next;
    long heard;
    boolean hasTemplates;
    boolean hasFlows;

    /** How many datagrams of any sender came before its run's first, and before its last. */
    long firstTurn;

    long lastTurn;

    /** It has taken a datagram that did not have the next number, for a loss or a miscount. */
    boolean hasGuessed;

    final Deque<Gap> gaps = new ArrayDeque<>();

    /** Of its last datagrams, in no order. */
    final int[] lastNumbers = new int[MOST_IN_DOUBT];

    int taken;

    /** How many datagrams have come while a gap was in doubt. */
    int inDoubt;

    boolean isVoided;

    /** How long its datagrams wait to be read, as after a pause of the sensor. */
    long lagMillis;

    Sequence(Header first, long run, long turn) {
      firstTurn = turn;
      last = first;
      this.run = run;
      next = first.number;
      Arrays.fill(lastNumbers, next);
    }

    /** The lower, the better. Many exporters count otherwise than they should, but all upwards. */
    long misfit(Header header) {
      if (header.number == next) {
        return hasClockOf(header) ? 0 : 1;
      }
      int step = header.number - last.number;
      boolean fits =
          step >= 0
              && (header.number != 0 || step == 0)
              && step <= Math.min(MOST_LOSS, LEAST_LOSS + LOST_PER_HEARD * heard)
              && hasClockOf(header);
      return fits ? 2L + step : NO_FIT;
    }

    boolean hasClockOf(Header header) {
      int step = uptimeSince(header);
      return step >= -LONGEST_DELAY_MILLIS
          && step
              <= Math.max(0, header.atMillis - last.atMillis + lagMillis) + LONGEST_DELAY_MILLIS;
    }

    void advanceTo(Header header, long turn) {
      lastTurn = turn;
      lastNumbers[Math.floorMod(taken++, lastNumbers.length)] = header.number;
      if (header.number != next) {
        hasGuessed = true;
        gaps.addFirst(new Gap(next, header.number));
        if (gaps.size() > MOST_GAPS && !gaps.getLast().isInDoubt) {
          gaps.removeLast();
        }
      }
      heard += Math.max(0, header.number - last.number);
      lagMillis = Math.max(0, lagMillis + header.atMillis - last.atMillis - uptimeSince(header));
      last = header;
    }

    private int uptimeSince(Header header) {
      return header.uptimeMillis == null || last.uptimeMillis == null
          ? 0
          : header.uptimeMillis - last.uptimeMillis;
    }

    /** Late templates are taken only if they replace none that came after them. */
    @Nullable Gap gapAround(Header header, boolean bringsTemplates) {
      if (!(hasTemplates || bringsTemplates)
          || header.number == 0
          || last.number - header.number > MOST_OVERTAKING
          || !hasClockOf(header)) {
        return null;
      }
      return gaps.stream()
          .filter(it -> header.number - it.start >= 0 && it.end - header.number > 0)
          .filter(it -> !(bringsTemplates && it.hasTemplatesAfter))
          .findFirst()
          .orElse(null);
    }

    boolean isInDoubt() {
      return inDoubt > 0;
    }

    /** Whether the sender of a lower number may have sent some of what this one took. */
    boolean mayHaveTakenFrom(Header header) {
      int lead = last.number - header.number;
      return hasGuessed && lead > 0 && lead <= MOST_LOSS && hasClockOf(header);
    }

    /** IPFIX counts no templates, so these have the number of the datagram that follows them. */
    boolean wasOvertaken(Header templates) {
      return templates.uptimeMillis == null
          && IntStream.of(lastNumbers).anyMatch(it -> it == templates.number);
    }

    /** Whether both were sending at one time. Otherwise the other may have been this one's past. */
    boolean isRivalOf(Sequence other) {
      return heard > 0 && lastTurn > other.firstTurn;
    }
  }

  /** By domain and port, the one that was heard last first. */
  private final ScopeTable<List<Sequence>> sequences = new ScopeTable<>();

  /** By port, the one that began last. Its other domains are taken to be of the same process. */
  private final ScopeTable<Sequence> newest = new ScopeTable<>();

  /** By domain, at any port. */
  private final ScopeTable<Sequence> lasts = new ScopeTable<>();

  /** By port, when it last sent for several processes that have no uptimes to tell them apart. */
  private final ScopeTable<Long> sharedMillis = new ScopeTable<>();

  private final Consumer<String> caveats;
  private long count;
  private long turn;

  /** That of the datagram that is being read. */
  private @Nullable Sequence current;

  /** Where that datagram lies, if it seems to have been overtaken. */
  private @Nullable Gap lateIn;

  ExporterRuns(Consumer<String> caveats) {
    this.caveats = caveats;
  }

  /** Gives the datagram's domain in its run. */
  Scope find(Header header, boolean hasTemplates) {
    turn++;
    lateIn = null;
    List<Sequence> known =
        Objects.requireNonNullElseGet(sequences.get(header.sender), ArrayList::new);
    for (Sequence each : known) {
      if (each.isInDoubt()
          && ((hasTemplates && each.gapAround(header, true) == null)
              || each.inDoubt++ > MOST_IN_DOUBT)) {
        voidRun(each);
      }
    }
    Sequence found = bestFit(known, header);
    if (found == null) {
      for (Sequence overtaker : known) {
        Gap gap = overtaker.gapAround(header, hasTemplates);
        if (gap != null) {
          overtaker.hasTemplates = true;
          current = overtaker;
          lateIn = gap;
          gap.isInDoubt = !gap.isOwn;
          overtaker.inDoubt = Math.max(1, overtaker.inDoubt);
          return header.sender.inRun(runOf(overtaker, header, known));
        }
      }
      known.stream()
          .filter(it -> it.mayHaveTakenFrom(header) && !(hasTemplates && it.wasOvertaken(header)))
          .forEach(this::voidRun);
      found = begin(header, known);
    } else {
      voidIfAmbiguous(found, known, header);
      if (found.equals(known.getFirst())) {
        joinNewestRun(found, known);
      } else if (Stream.of(found, known.getFirst()).allMatch(it -> it.heard > 0 && it.hasFlows)) {
        noteSharing(
            header,
            known.getFirst().hasClockOf(header),
            "only their sequence numbers tell them apart");
      }
    }
    known.remove(found);
    known.removeIf(it -> header.atMillis - it.last.atMillis > LONGEST_SILENCE_MILLIS);
    known.addFirst(found);
    if (known.size() > MOST_SEQUENCES) {
      known.removeLast();
    }
    sequences.put(header.sender, known);
    found.advanceTo(header, turn);
    found.hasTemplates |= hasTemplates;
    if (hasTemplates) {
      found.gaps.forEach(gap -> gap.hasTemplatesAfter = true);
    }
    current = found;
    long run = runOf(found, header, known);
    if (found.isVoided && !found.hasTemplates && run == found.run) {
      noteSharing(header, true, DROPPED);
    }
    return header.sender.inRun(run);
  }

  /** Whether the port's domains may be of different processes, though they are of one run. */
  boolean isShared(Header header) {
    Long millis = sharedMillis.get(header.sender.inAllDomains());
    return millis != null && header.atMillis - millis < SHARED_MILLIS;
  }

  private void noteSharing(Header header, boolean hasOneClock, String outcome) {
    if (hasOneClock) {
      sharedMillis.put(header.sender.inAllDomains(), header.atMillis);
    }
    warn(header, outcome);
  }

  private void warn(Header header, String outcome) {
    caveats.accept(
        "%s: several exporters seem to share its port and domain, and %s; if it is a relay, have it keep their addresses"
            .formatted(header.sender.exporter(), outcome));
  }

  private void voidIfAmbiguous(Sequence best, List<Sequence> known, Header header) {
    long least = best.misfit(header);
    boolean isNext = header.number == best.next;
    for (Sequence other : known) {
      if (other.equals(best)) {
        continue;
      }
      if (isNext && other.misfit(header) == least) {
        // The number after this one may as well be the other's.
        voidRun(other);
        voidRun(best);
      } else if (!isNext && other.misfit(header) != NO_FIT && other.isRivalOf(best)) {
        voidRun(best);
      }
    }
  }

  private void voidRun(Sequence sequence) {
    if (sequence.hasTemplates) {
      sequence.run = ++count;
      sequence.hasTemplates = false;
      sequence.hasGuessed = false;
      sequence.isVoided = true;
      sequence.firstTurn = turn;
      sequence.gaps.clear();
      sequence.inDoubt = 0;
      newest.put(sequence.last.sender.inAllDomains(), sequence);
    }
  }

  /**
   * Flows that never come with templates are of the run that sends only templates, by the same
   * uptime. In IPFIX that could as well be an idle router behind the same relay.
   */
  private static long runOf(Sequence sequence, Header header, List<Sequence> known) {
    return sequence.hasTemplates || header.uptimeMillis == null
        ? sequence.run
        : known.stream()
            .filter(it -> it.hasTemplates && !it.hasFlows && it.hasClockOf(header))
            .findFirst()
            .orElse(sequence)
            .run;
  }

  /**
   * The datagram that was found last should be followed by that sequence number. False if it may be
   * of another run.
   */
  boolean expect(int next, boolean hadFlows) {
    Sequence sequence = Objects.requireNonNull(current);
    if (lateIn != null) {
      lateIn.isOwn |= next == lateIn.end;
      lateIn.isInDoubt = !lateIn.isOwn;
      if (lateIn.isInDoubt && lateIn.hasTemplatesAfter) {
        warn(sequence.last, DROPPED);
        voidRun(sequence);
        return false;
      }
      if (sequence.gaps.stream().noneMatch(gap -> gap.isInDoubt)) {
        sequence.inDoubt = 0;
      }
    } else {
      sequence.next = next;
      sequence.hasFlows |= hadFlows;
      // Any process may begin at these.
      if (next != 0 && next != 1) {
        lasts.put(sequence.last.sender.inRun(ANY_PORT), sequence);
      }
    }
    return !sequence.isInDoubt();
  }

  private static @Nullable Sequence bestFit(List<Sequence> known, Header header) {
    Sequence best = null;
    long least = NO_FIT;
    for (Sequence each : known) {
      long misfit = each.misfit(header);
      if (misfit < least) {
        least = misfit;
        best = each;
      }
    }
    return best;
  }

  private Sequence begin(Header header, List<Sequence> known) {
    Scope port = header.sender.inAllDomains();
    Sequence sibling = newest.get(port);
    Sequence elsewhere = sibling == null ? lasts.get(header.sender.inRun(ANY_PORT)) : null;
    if (elsewhere != null && elsewhere.next == header.number) {
      sequences.remove(elsewhere.last.sender);
      newest.remove(elsewhere.last.sender.inAllDomains());
      newest.put(port, elsewhere);
      return elsewhere;
    }
    if (sibling != null && mayJoin(sibling, header, known)) {
      return new Sequence(header, sibling.run, turn);
    }
    var first = new Sequence(header, ++count, turn);
    newest.put(port, first);
    return first;
  }

  /** A process may state rates in one domain for all, so a restart in one is a restart in all. */
  private void joinNewestRun(Sequence sequence, List<Sequence> known) {
    Sequence sibling = newest.get(sequence.last.sender.inAllDomains());
    if (sibling != null && sibling.run > sequence.run && mayJoin(sibling, sequence.last, known)) {
      sequence.run = sibling.run;
    }
  }

  private static boolean mayJoin(Sequence sibling, Header header, List<Sequence> known) {
    return sibling.hasClockOf(header) && known.stream().noneMatch(it -> it.run == sibling.run);
  }
}
