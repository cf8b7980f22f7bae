package repmesh.lab.seals;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Scenario;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Workload;

/**
 * Counts the seals that a node would check if it checked a log's head only when a block rests on an
 * unchecked page of it. It is kind to the idea: watches, lifts, credibility and relaying ask for no
 * checks here, and the everyday prefixes are taken to be blocked already.
 */
public final class LazyChecks {
  private static final int SEATS = 3_000;
  private static final int THRESHOLD = 21 * SEATS;
  private static final int WARMUP_SECONDS = 40;
  private static final int SECONDS = 60;

  private final long paceMillis;
  private final long[] checkedPage = new long[SEATS];
  private long checks;
  private int mostAtOnce;

  /** The verdicts that took a prefix over the threshold, in order. */
  private static final class Quorum {
    final List<Event> verdicts = new ArrayList<>();
    final byte[] confidenceBySeat = new byte[SEATS];
    int support;
  }

  private LazyChecks(long paceMillis) {
    this.paceMillis = paceMillis;
  }

  public static void main(String[] args) {
    var trace =
        new Generator(
            new Workload(Scenario.STEADY, SEATS, WARMUP_SECONDS, SECONDS, 1, 150, 1, 0.1, 0, 0));
    List<Quorum> quorums = quorums(trace.events(_ -> true));
    List<Sensor> sensors = trace.sensors();
    System.out.println("pace ms  blocks/s  checked  with colluders  most checks before one block");
    for (long paceMillis : new long[] {667, 2_000}) {
      for (int oneIn : new int[] {1, 10, 50, 500}) {
        List<Quorum> kept = new ArrayList<>();
        for (int i = 0; i < quorums.size(); i += oneIn) {
          kept.add(quorums.get(i));
        }
        var friendly = new LazyChecks(paceMillis);
        System.out.printf(
            "%7d  %8.1f  %6.1f%%  %13.1f%%  %d%n",
            paceMillis,
            kept.stream().filter(it -> isTimed(it.verdicts.getLast().atMillis())).count()
                / (double) SECONDS,
            friendly.percentChecked(kept, _ -> false),
            new LazyChecks(paceMillis).percentChecked(kept, seat -> !sensors.get(seat).isHonest()),
            friendly.mostAtOnce);
      }
    }
  }

  private static List<Quorum> quorums(Iterator<Event> events) {
    Map<String, Quorum> open = new HashMap<>();
    var made = new ArrayList<Quorum>();
    events.forEachRemaining(event -> {
      Prefix prefix = event.entry().prefix();
      if (event.entry().kind() != Kind.ATTACK
          || List.of("background", "noise").contains(event.label().tag())) {
        return;
      }
      Quorum quorum = open.computeIfAbsent(prefix.toString(), _ -> new Quorum());
      int rise = event.entry().confidence() - quorum.confidenceBySeat[event.sensor()];
      if (quorum.support < THRESHOLD && rise > 0) {
        quorum.confidenceBySeat[event.sensor()] = (byte) event.entry().confidence();
        quorum.verdicts.add(event);
        quorum.support += rise;
        if (quorum.support >= THRESHOLD) {
          made.add(quorum);
        }
      }
    });
    return made;
  }

  /** A colluder can have each of its pages checked, by making each one large or decisive. */
  private double percentChecked(List<Quorum> quorums, Predicate<Integer> forcesChecks) {
    for (Quorum quorum : quorums) {
      long nowMillis = quorum.verdicts.getLast().atMillis();
      int atOnce = 0;
      for (Event verdict : quorum.verdicts) {
        int seat = verdict.sensor();
        long page = pageOf(seat, verdict.atMillis());
        long head = Math.max(page, pageOf(seat, nowMillis) - 1);
        long spaced = head - head % Bulletin.SEAL_SPACING;
        if (!forcesChecks.test(seat) && page > Math.max(checkedPage[seat], spaced)) {
          checkedPage[seat] = head;
          atOnce++;
        }
      }
      checks += isTimed(nowMillis) ? atOnce : 0;
      mostAtOnce = Math.max(mostAtOnce, atOnce);
    }
    double pagesPerSeat = 1_000.0 * SECONDS / paceMillis;
    double forced = 0;
    for (int seat = 0; seat < SEATS; seat++) {
      forced += forcesChecks.test(seat) ? pagesPerSeat : pagesPerSeat / Bulletin.SEAL_SPACING;
    }
    return 100 * (checks + forced) / (pagesPerSeat * SEATS);
  }

  /** The seats' turns are spread evenly over the pace. */
  private long pageOf(int seat, long atMillis) {
    return 1 + (atMillis + paceMillis * seat / SEATS) / paceMillis;
  }

  private static boolean isTimed(long atMillis) {
    return atMillis >= WARMUP_SECONDS * 1_000L && atMillis < (WARMUP_SECONDS + SECONDS) * 1_000L;
  }
}
