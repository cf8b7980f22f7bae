package repmesh.node.monitor;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import repmesh.node.logbook.Logbook;

/**
 * Logs what has changed from one survey to the next: a line for each kind of change, however many
 * seats or prefixes it touches. For one thread.
 */
public final class Chronicle {
  private static final long SUMMARY_MILLIS = 60_000;
  private static final int NAMES_PER_LINE = 5;

  private final Logbook log;
  private final Trouble silentSites =
      new Trouble("no seat is heard at these sites: {}", "these sites are heard again: {}");
  private final Trouble silentSeats =
      new Trouble("these seats have fallen silent: {}", "these seats are heard again: {}");
  private final Trouble discredited =
      new Trouble("these seats are discredited: {}", "these seats are no longer discredited: {}");
  private long summaryAtMillis;
  private long begunBefore;
  private long heldBefore;

  public Chronicle(Logbook log) {
    this.log = log;
  }

  /**
   * Only for a fresh node's surveys: to any other, all seats seem silent.
   *
   * @param blocksBegun how many blocks have begun since the node started
   */
  public void note(Survey survey, long blocksBegun) {
    Set<String> sites = survey.sites().keySet();
    Set<String> seats = names(survey, _ -> true);
    silentSites.update(
        sites,
        survey.sites().entrySet().stream()
            .filter(site -> site.getValue().heard() == 0)
            .map(site -> site.getKey())
            .collect(Collectors.toSet()));
    silentSeats.update(seats, names(survey, seat -> !seat.isHeard()));
    discredited.update(seats, names(survey, seat -> seat.standing().isDiscredited()));
    summarise(survey, blocksBegun);
  }

  private void summarise(Survey survey, long blocksBegun) {
    long growth = survey.blocks() - heldBefore;
    // Older blocks that a node takes over, or that an allow's end uncovers, are not counted as new.
    long begun = Math.max(blocksBegun - begunBefore, growth);
    long ended = begun - growth;
    boolean due = Math.abs(survey.atMillis() - summaryAtMillis) >= SUMMARY_MILLIS;
    if (due && begun + ended > 0) {
      log.info("blocks: {} began, {} ended, {} held", begun, ended, survey.blocks());
      summaryAtMillis = survey.atMillis();
      begunBefore = blocksBegun;
      heldBefore = survey.blocks();
    }
  }

  private static Set<String> names(Survey survey, Predicate<Roll.Seat> test) {
    return survey.roll().seats().stream()
        .filter(test)
        .map(Roll.Seat::name)
        .collect(Collectors.toSet());
  }

  private static String listed(List<String> names) {
    String first = names.stream().limit(NAMES_PER_LINE).collect(Collectors.joining(", "));
    int more = names.size() - NAMES_PER_LINE;
    return more > 0 ? first + " and " + more + " more" : first;
  }

  /** Those that are in one kind of trouble. */
  private final class Trouble {
    private final String entering;
    private final String leaving;
    private Set<String> members = Set.of();

    Trouble(String entering, String leaving) {
      this.entering = entering;
      this.leaving = leaving;
    }

    /** One that no longer exists has not recovered. */
    void update(Set<String> existing, Set<String> next) {
      List<String> entered = next.stream().filter(n -> !members.contains(n)).sorted().toList();
      List<String> left =
          members.stream().filter(n -> existing.contains(n) && !next.contains(n)).sorted().toList();
      if (!entered.isEmpty()) {
        log.warn(entering, listed(entered));
      }
      if (!left.isEmpty()) {
        log.info(leaving, listed(left));
      }
      members = next;
    }
  }
}
