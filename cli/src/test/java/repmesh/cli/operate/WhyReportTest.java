package repmesh.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What a small mesh never shows: a stale answer with hundreds of verdicts, some without pages. */
final class WhyReportTest {
  private final ObjectNode why =
      (ObjectNode)
          JsonMapper.shared()
              .readTree(
                  """
                  {"asked": "192.0.2.0/24", "prefix": "192.0.2.0/24", "state": "block", "stale": true,
                   "summary": "Blocked.", "support": 0.21, "clear": 0, "sites": 2, "threshold": 0.21,
                   "at": "2027-01-01T00:10:00Z", "since": "2027-01-01T00:00:00Z",
                   "until": "2027-01-01T01:10:00Z", "others": [], "partial": true, "search": {"unreachable": 1}}
                  """);

  WhyReportTest() {
    for (int seat = 0; seat < 630; seat++) {
      why.withArray("verdicts")
          .addObject()
          .put("name", "seat-" + seat)
          .put("site", seat < 30 ? "ams" : "fra")
          .put("stance", "attack")
          .put("category", seat % 3 == 0 ? "ddos" : "scan")
          .put("confidence", 1)
          .put("credibility", 1)
          .put("weight", 1.0 / 3_000)
          .put("at", "2027-01-01T00:00:00.123Z")
          .put("signed", seat > 0);
    }
  }

  @Test
  void aLargeQuorumIsSummedUpBySiteHeaviestFirst() {
    assertThat(new WhyReport(why).text(false))
        .startsWith("STALE")
        .contains("10 min ago", "in 60 min", "could search 1 log")
        .containsSubsequence(
            "fra   attack  600        20.0%   ddos 200, scan 400",
            "ams   attack  30         1.0%    ddos 10, scan 20")
        .doesNotContain("seat-");
  }

  @Test
  void withNoRecordOfTheRosterItStatesNoShare() {
    why.put("roster_known", false).putObject("evidence").put("roster_known", false);

    assertThat(new WhyReport(why).text(false)).contains("unknown").doesNotContain("%");
    assertThat(new WhyReport(why).text(true)).doesNotContain("%");
  }

  @Test
  void everyVerdictIsListedOnRequest() {
    assertThat(new WhyReport(why).text(true).lines().filter(line -> line.startsWith("seat-")))
        .hasSize(630)
        .allMatch(line -> line.contains("0.033%"))
        .filteredOn(line -> line.contains("page not found"))
        .hasSize(1);
  }
}
