package repmesh.node.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults that the shipped alerts should tell of. */
final class MissedAlertsTest {
  @TempDir Path folder;

  @Test
  void aForkIsToldByAPrometheusThatHasJustStarted() throws IOException {
    assertFires("RepmeshLogForked", "{series: 'repmesh_forked_reporters', values: '0 1x20'}");
  }

  @Test
  void silentSeatsAreToldOfWhenNoNodeIsFresh() throws IOException {
    assertFires(
        "RepmeshSeatsSilent",
        """
        {series: 'repmesh_seats', values: '7x20'}, {series: 'repmesh_seats_heard', values: '4x20'},
        {series: 'repmesh_state{state="fresh"}', values: '0x20'}\
        """);
  }

  private void assertFires(String alert, String series) throws IOException {
    String test =
        """
        {rule_files: ['%s'], tests: [{interval: 1m, input_series: [%s], promql_expr_test: [{eval_time: 10m,
        expr: 'count(ALERTS{alertname="%s"})', exp_samples: [{labels: '{}', value: 1}]}]}]}
        """
            .formatted(Prometheus.SHIPPED.resolve("alerts.yml").toAbsolutePath(), series, alert);
    Prometheus.promtool(
        "", "test", "rules", Files.writeString(folder.resolve("test.yml"), test).toString());
  }
}
