package repmesh.node.api;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import repmesh.core.Status;
import repmesh.core.sync.Condition;

/** The node's numbers in Prometheus's text format. */
final class Metrics {
  private static final String NAMESPACE = "repmesh_";
  private static final String TOTAL = "_total";

  private final Counter responses =
      Counter.builder()
          .name(NAMESPACE + "http_responses")
          .help("Answers of the API, by status.")
          .labelNames("status")
          .withoutExemplars()
          .build();
  private final Histogram acknowledgements =
      Histogram.builder()
          .name(NAMESPACE + "ack_seconds")
          .help("From a parsed request to its acknowledgement.")
          .classicOnly()
          .classicUpperBounds(0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5)
          .withoutExemplars()
          .build();

  void statusSent(int status) {
    responses.labelValues(Integer.toString(status)).inc();
  }

  void acknowledged(long afterNanos) {
    acknowledgements.observe(Unit.nanosToSeconds(afterNanos));
  }

  /** Of the {@code others}, a name that ends in {@code _total} is a counter, the rest gauges. */
  Answer render(Status status, Map<String, Long> others) {
    var values = new TreeMap<>(others);
    status.counts().forEach((name, count) -> values.put(name + TOTAL, count));
    values.put("writable", status.writable() ? 1L : 0);
    values.put("disk_failed", status.diskFailure() == null ? 0 : 1L);
    values.put("forked_reporters", (long) status.forked().size());

    MetricSnapshots.Builder all = MetricSnapshots.builder();
    values.forEach((name, value) -> all.metricSnapshot(plain(name, value)));
    all.metricSnapshot(plain("clock_error_seconds", status.clockErrorMillis() / 1e3));
    all.metricSnapshot(condition(status.condition()));
    all.metricSnapshot(responses.collect());
    all.metricSnapshot(acknowledgements.collect());

    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, all.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Answer.ok(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private static MetricSnapshot plain(String name, double value) {
    if (name.endsWith(TOTAL)) {
      String stem = name.substring(0, name.length() - TOTAL.length());
      return CounterSnapshot.builder()
          .name(PrometheusNaming.sanitizeMetricName(NAMESPACE + stem))
          .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
          .build();
    }
    return GaugeSnapshot.builder()
        .name(PrometheusNaming.sanitizeMetricName(NAMESPACE + name))
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private static MetricSnapshot condition(Condition current) {
    GaugeSnapshot.Builder gauge =
        GaugeSnapshot.builder().name(NAMESPACE + "state").help("1 for the state the node is in.");
    for (Condition condition : Condition.values()) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(Labels.of("state", Json.word(condition)))
              .value(condition == current ? 1 : 0)
              .build());
    }
    return gauge.build();
  }
}
