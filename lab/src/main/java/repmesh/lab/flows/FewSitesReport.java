package repmesh.lab.flows;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@link FewSites} found. */
public record FewSitesReport(int sites, int liars, int decoys, Round without, Round with) {
  private static final long QUIET_LIMIT_MILLIS = 5_000;

  /** One playing of the flows. */
  public record Round(
      long secondLooks,
      List<Attackers> quiet,
      List<Attackers> mixed,
      Innocents benign,
      Innocents smeared) {}

  /**
   * Those that touched one number of sites. The waits run from the first flow at any site to the
   * block at the last honest node, over those that were blocked at all.
   */
  public record Attackers(
      int touched, int count, int blocked, @Nullable Long p50Ms, @Nullable Long maxMs) {
    static Attackers of(int touched, int count, List<Long> waitsMillis) {
      List<Long> sorted = waitsMillis.stream().sorted().toList();
      return sorted.isEmpty()
          ? new Attackers(touched, count, 0, null, null)
          : new Attackers(
              touched, count, sorted.size(), sorted.get(sorted.size() / 2), sorted.getLast());
    }

    int percentBlocked() {
      return 100 * blocked / count;
    }

    private String cell() {
      return blocked == 0 ? "0%" : "%d%% %d/%d".formatted(percentBlocked(), p50Ms, maxMs);
    }
  }

  /** Benign prefixes, and how many of them some honest node blocked in either way. */
  public record Innocents(int count, long pooled, long local, double mostSupport) {}

  /** What should have held and did not. */
  public List<String> failures() {
    var failures = new ArrayList<String>();
    if (Stream.of(without, with)
        .anyMatch(round -> round.benign().pooled() + round.smeared().pooled() > 0)) {
      failures.add("a benign prefix was blocked by the pool");
    }
    for (Attackers row : with.quiet()) {
      if (row.touched() >= sites * FlowScript.WIDE_PERCENT / 100
          && (row.blocked() < row.count()
              || Objects.requireNonNullElse(row.maxMs(), 0L) > QUIET_LIMIT_MILLIS)) {
        failures.add(
            "a quiet attack on %d sites was not blocked everywhere within 5 s"
                .formatted(row.touched()));
      }
    }
    return failures;
  }

  public String text() {
    String columns = "%-7s %-17s %-17s %-17s %s%n";
    var text = new StringBuilder();
    text.append(
        "%d sites, of which %d lie and put %d decoys on watch in each round.%n"
            .formatted(sites, liars, decoys));
    text.append(
        "Share blocked everywhere, and the median/longest wait from first sighting in ms:\n\n");
    text.append(
        columns.formatted(
            "sites", "quiet, without", "quiet, with", "mixed, without", "mixed, with"));
    for (int i = 0; i < with.quiet().size(); i++) {
      text.append(
          columns.formatted(
              with.quiet().get(i).touched(),
              without.quiet().get(i).cell(),
              with.quiet().get(i).cell(),
              without.mixed().get(i).cell(),
              with.mixed().get(i).cell()));
    }
    text.append('\n');
    text.append(line("benign, without", without.benign()))
        .append(line("benign, with", with.benign()));
    text.append(line("smeared, without", without.smeared()))
        .append(line("smeared, with", with.smeared()));
    failures().forEach(failure -> text.append("FAILED: ").append(failure).append('\n'));
    return text.toString();
  }

  private static String line(String name, Innocents innocents) {
    return String.format(
        Locale.ROOT,
        "%-17s of %d, %d pooled and %d local blocks; support %.1f%% at most%n",
        name,
        innocents.count(),
        innocents.pooled(),
        innocents.local(),
        100 * innocents.mostSupport());
  }
}
