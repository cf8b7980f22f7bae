package repmesh.lab.bench.judge;

import static repmesh.lab.bench.recording.BlockTimeline.NEVER;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.lab.bench.judge.Findings.Breach;
import repmesh.lab.bench.judge.Outages.Span;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.BlockTimeline.Showing;
import repmesh.lab.bench.recording.Recording.BlocksWhenFresh;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.reference.Phase;
import repmesh.lab.reference.Phase.Block;
import repmesh.lab.reference.Ruling;

/** Holds what the nodes showed of one prefix against the reference's ruling on it. */
final class PrefixJudge {
  private static final long UNSEEN = -1;

  /**
   * One view of the prefix.
   *
   * @param sensor any of the view's nodes, since their outages are the same
   */
  record PrefixView(int sensor, BlockTimeline timeline, BlockTimeline enforced) {}

  /**
   * What is the same for every prefix.
   *
   * @param clockErrorMillis how far the drivers' clocks may be apart
   */
  record Context(
      RunTerms terms,
      Outages outages,
      FreshSpans fresh,
      List<BlocksWhenFresh> lists,
      long endMillis,
      long clockErrorMillis) {}

  /**
   * How long a change took to reach everyone, or {@link #UNSEEN} if there were no such nodes.
   *
   * @param connectedMillis for the nodes that were connected when it was decided
   * @param returnedMillis for the others, from when each was connected again
   * @param lastSensor the node that took longest, or another of its driver's
   */
  private record Spread(long connectedMillis, long returnedMillis, int lastSensor) {
    long worstMillis() {
      return Math.max(connectedMillis, returnedMillis);
    }
  }

  private final Context context;
  private final String prefix;
  private final Ruling ruling;
  private final List<PrefixView> views;
  private final List<PrefixView> sample;
  private final List<Findings> findings;

  /**
   * @param sample a view for each node, or none
   * @param findings each of these is told all that is found
   */
  PrefixJudge(
      Context context,
      String prefix,
      Ruling ruling,
      List<PrefixView> views,
      List<PrefixView> sample,
      List<Findings> findings) {
    this.context = context;
    this.prefix = prefix;
    this.ruling = ruling;
    this.views = views;
    this.sample = sample;
    this.findings = findings;
  }

  void judge() {
    List<Phase> phases = ruling.phases(context.endMillis());
    Block settled = Block.FORBIDDEN;
    for (int i = 0; i < phases.size(); i++) {
      Phase phase = phases.get(i);
      long untilMillis = i + 1 < phases.size() ? phases.get(i + 1).fromMillis() : NEVER;
      if (i == 0) {
        checkUnblocked(phase, untilMillis);
      } else if (phase.block() == Block.OWED) {
        checkBlock(phase, untilMillis, settled != Block.OWED);
      } else if (phase.block() == Block.FORBIDDEN) {
        checkLift(phase, untilMillis);
      }
      checkLists(i > 0 && phase.block() == Block.FORBIDDEN ? owedLift(phase) : phase, untilMillis);
      settled = phase.block() == Block.ALLOWED ? settled : phase.block();
    }
    if (phases.getLast().block() == Block.ALLOWED && !agreeAtEnd(views)) {
      boolean amongFresh = !agreeAtEnd(views.stream().filter(this::isFreshAtEnd).toList());
      breach(Breach.DISAGREEMENTS, phases.getLast(), "", amongFresh ? "among fresh nodes" : null);
    }
    if (ruling.firstSeenMillis() >= 0) {
      boolean anywhere =
          views.stream().anyMatch(v -> v.timeline().first(0, PrefixJudge::any) != NEVER);
      boolean everywhere = views.stream().allMatch(v -> first(v, 0, Showing.ALL) != NEVER);
      tell(found -> found.count(ruling.label().truth(), anywhere, everywhere));
    }
  }

  /** A node that says fresh may lack the last 10 s, and nothing older. */
  private void checkLists(Phase phase, long untilMillis) {
    for (BlocksWhenFresh list : context.lists()) {
      if (phase.block() != Block.ALLOWED
          && phase.fromMillis()
              < list.fromMillis() - RunTerms.DEADLINE_MILLIS - context.clockErrorMillis()
          && list.untilMillis() + context.clockErrorMillis() < untilMillis
          && list.prefixes().contains(prefix) != (phase.block() == Block.OWED)) {
        breach(Breach.WRONG_WHEN_FRESH, phase, "", "listed at " + list.fromMillis() + " ms");
      }
    }
  }

  /** No outage excuses a block that no quorum can have asked for yet. */
  private void checkUnblocked(Phase phase, long untilMillis) {
    long allowedMillis = untilMillis == NEVER ? NEVER : untilMillis - context.clockErrorMillis();
    if (views.stream()
        .anyMatch(view -> view.timeline().first(0, PrefixJudge::any) < allowedMillis)) {
      breach(Breach.FALSE_BLOCKS, phase, "", freshAndWrong(phase, untilMillis));
    }
  }

  /**
   * @param isNew false if the block was owed before, and only in doubt since
   */
  private void checkBlock(Phase phase, long untilMillis, boolean isNew) {
    Spread spread = spread(views, phase, untilMillis, Showing.ALL);
    boolean inWarmUp = phase.fromMillis() < context.terms().timedFromMillis();
    if (spread.worstMillis() == NEVER) {
      breach(Breach.MISSING_BLOCKS, phase, hostOf(spread), freshAndWrong(phase, untilMillis));
    } else if (spread.worstMillis() > RunTerms.DEADLINE_MILLIS && !inWarmUp) {
      breach(Breach.LATE_BLOCKS, phase, hostOf(spread), freshAndWrong(phase, untilMillis));
    }
    if (strays(phase, untilMillis, Showing.ALL)) {
      breach(Breach.FALSE_LIFTS, phase, "", freshAndWrong(phase, untilMillis));
    }
    if (isNew) {
      time(phase, untilMillis, spread);
    }
  }

  private void time(Phase phase, long untilMillis, Spread spread) {
    if (spread.returnedMillis() != UNSEEN) {
      tell(found -> found.afterOutage.add(spread.returnedMillis()));
    }
    long millis = spread.returnedMillis() == NEVER ? NEVER : spread.connectedMillis();
    if (millis == UNSEEN) {
      return;
    }
    if (phase.postponed()) {
      tell(found -> found.afterOutage.add(millis));
    } else if (!context.terms().isTimed(phase.fromMillis())) {
      tell(found -> found.untimed.add(millis));
    } else {
      long waitMillis =
          millis == NEVER ? NEVER : phase.fromMillis() + millis - ruling.firstSeenMillis();
      long enforcedMillis = Math.min(millis, enforcedMillis(phase));
      boolean isFirst =
          ruling.phases(context.endMillis()).stream()
              .noneMatch(it -> it.block() == Block.OWED && it.fromMillis() < phase.fromMillis());
      tell(found -> {
        if (isFirst) {
          found.decided.put(prefix, phase.fromMillis());
        }
        found.timed(phase.fromMillis(), millis);
        found.timesLast.merge(spread.lastSensor(), 1L, Long::sum);
        found.toEnforce.add(enforcedMillis);
        found.fromFirstSighting.add(waitMillis);
        found.early += millis == 0 ? 1 : 0;
      });
      timeByNode(phase, untilMillis);
    }
  }

  /** Tells a slow mesh from a few slow nodes. The ranks are among the nodes that were connected. */
  private void timeByNode(Phase phase, long untilMillis) {
    long[] byNode =
        sample.stream()
            .mapToLong(
                node -> spread(List.of(node), phase, untilMillis, Showing.ALL).connectedMillis())
            .filter(millis -> millis != UNSEEN)
            .sorted()
            .toArray();
    if (byNode.length > 0) {
      tell(found -> {
        found.toMedianNode.add(byNode[Math.ceilDiv(byNode.length, 2) - 1]);
        found.to99thNode.add(byNode[Math.ceilDiv(byNode.length * 99, 100) - 1]);
      });
    }
  }

  /** Until every node enforced it, as a block or as {@code local}. No promise is judged by this. */
  private long enforcedMillis(Phase phase) {
    long lastMillis =
        views.stream()
            .mapToLong(view -> view.enforced().first(phase.fromMillis(), Showing.ALL::equals))
            .max()
            .orElse(NEVER);
    return lastMillis == NEVER ? NEVER : lastMillis - phase.fromMillis();
  }

  /** The lift from when it may wait no longer. */
  private Phase owedLift(Phase lift) {
    return new Phase(
        context.outages().liftOwedFrom(lift.fromMillis(), ruling.amplyClearedMillis()),
        lift.block(),
        lift.postponed());
  }

  private void checkLift(Phase phase, long untilMillis) {
    Spread spread = spread(views, owedLift(phase), untilMillis, Showing.NONE);
    if (spread.worstMillis() > RunTerms.DEADLINE_MILLIS) {
      breach(Breach.LATE_LIFTS, phase, hostOf(spread), freshAndWrong(owedLift(phase), untilMillis));
    }
    if (strays(phase, untilMillis, Showing.NONE)) {
      breach(Breach.FALSE_BLOCKS, phase, "", freshAndWrong(phase, untilMillis));
    }
    if (spread.connectedMillis() != UNSEEN && context.terms().isTimed(phase.fromMillis())) {
      tell(found -> found.timedLift(phase.fromMillis(), spread.connectedMillis()));
    }
  }

  /** A node that goes out before the deadline counts for as long as it had waited by then. */
  private Spread spread(List<PrefixView> among, Phase phase, long untilMillis, Showing goal) {
    long connectedMillis = UNSEEN;
    long returnedMillis = UNSEEN;
    int lastSensor = 0;
    for (PrefixView view : among) {
      long fromMillis = phase.fromMillis();
      while (fromMillis < untilMillis) {
        Span outage =
            context.outages().next(view.sensor(), fromMillis).orElse(new Span(NEVER, NEVER));
        if (outage.fromMillis() <= fromMillis) {
          fromMillis = outage.untilMillis();
          continue;
        }
        long shownMillis = first(view, fromMillis, goal);
        long excusedMillis = Math.min(outage.fromMillis(), untilMillis);
        boolean excused =
            excusedMillis < shownMillis && excusedMillis - fromMillis <= RunTerms.DEADLINE_MILLIS;
        long endMillis = excused ? excusedMillis : shownMillis;
        long millis = endMillis == NEVER ? NEVER : endMillis - fromMillis;
        if (millis > Math.max(connectedMillis, returnedMillis)) {
          lastSensor = view.sensor();
        }
        if (fromMillis == phase.fromMillis()) {
          connectedMillis = Math.max(connectedMillis, millis);
        } else {
          returnedMillis = Math.max(returnedMillis, millis);
        }
        fromMillis = excused ? excusedMillis : NEVER;
      }
    }
    return new Spread(connectedMillis, returnedMillis, lastSensor);
  }

  /**
   * Whether a connected node that had got it right went wrong again. When quorums contend, news of
   * the last phase may still arrive until the deadline.
   */
  private boolean strays(Phase phase, long untilMillis, Showing goal) {
    long graceMillis = ruling.isContested() ? RunTerms.DEADLINE_MILLIS : 0;
    long limitMillis = untilMillis == NEVER ? NEVER : untilMillis - context.clockErrorMillis();
    for (PrefixView view : views) {
      long atMillis = first(view, phase.fromMillis(), goal);
      atMillis = Math.max(atMillis, phase.fromMillis() + graceMillis);
      while (atMillis < limitMillis) {
        long wrongMillis = view.timeline().first(atMillis, showing -> showing != goal);
        if (wrongMillis >= limitMillis) {
          break;
        }
        long backMillis = context.outages().connectedFrom(view.sensor(), wrongMillis);
        if (backMillis == wrongMillis) {
          return true;
        }
        atMillis = backMillis == NEVER ? NEVER : backMillis + RunTerms.DEADLINE_MILLIS;
      }
    }
    return false;
  }

  /** Names a node that was fresh while it was wrong, after the deadline or after being right. */
  private @Nullable String freshAndWrong(Phase phase, long untilMillis) {
    Showing goal = phase.block() == Block.OWED ? Showing.ALL : Showing.NONE;
    boolean hasGrace = ruling.isContested() && phase.fromMillis() > 0;
    for (PrefixView view : views) {
      long fromMillis =
          Math.min(
              phase.fromMillis() + RunTerms.DEADLINE_MILLIS,
              hasGrace ? NEVER : first(view, phase.fromMillis(), goal));
      long atMillis = context.fresh().firstWrong(view.sensor(), view.timeline(), goal, fromMillis);
      if (atMillis < Math.min(untilMillis, context.endMillis())) {
        return "sensor-%d or another of its host fresh at %d ms".formatted(view.sensor(), atMillis);
      }
    }
    return null;
  }

  private boolean isFreshAtEnd(PrefixView view) {
    long lastMillis = context.endMillis() - 1;
    return context.fresh().first(view.sensor(), lastMillis) == lastMillis;
  }

  private static boolean agreeAtEnd(List<PrefixView> views) {
    List<Showing> last = views.stream().map(view -> view.timeline().at(NEVER)).distinct().toList();
    return last.size() <= 1 && !last.contains(Showing.SOME);
  }

  private static long first(PrefixView view, long fromMillis, Showing goal) {
    return view.timeline().first(fromMillis, showing -> showing == goal);
  }

  private static boolean any(Showing showing) {
    return showing != Showing.NONE;
  }

  private String hostOf(Spread spread) {
    return views.size() == 1 ? "" : ", on the host of sensor-" + spread.lastSensor();
  }

  /**
   * @param fresh which of the wrong nodes said that it was fresh, or null if none did
   */
  private void breach(Breach breach, Phase phase, String where, @Nullable String fresh) {
    String example =
        "%s (%s, from %d ms%s, %s)"
            .formatted(
                prefix,
                ruling.label().tag(),
                phase.fromMillis(),
                where,
                fresh == null ? "at no fresh node" : fresh);
    tell(found -> {
      found.add(breach, phase.fromMillis(), example);
      if (breach == Breach.FALSE_BLOCKS || breach == Breach.MISSING_BLOCKS) {
        found.toJudgeAgain.add(prefix);
      }
      if (fresh != null) {
        found.addAtFreshNode(breach, prefix, example);
      }
    });
  }

  private void tell(Consumer<Findings> what) {
    for (Findings found : findings) {
      // Prefixes are judged on many threads.
      synchronized (found) {
        what.accept(found);
      }
    }
  }
}
