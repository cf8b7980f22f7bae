package repmesh.node.api;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;

/** What the API counts as it works, and what the process costs. For the API's thread only. */
final class Metrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Counter responses =
      Counter.builder()
          .name(Exposition.NAMESPACE + "http_responses")
          .help("Answers of the API, by status.")
          .labelNames("status")
          .withoutExemplars()
          .register(registry);
  private final Histogram acknowledgements =
      Histogram.builder()
          .name(Exposition.NAMESPACE + "ack_seconds")
          .help("From a parsed request to its acknowledgement.")
          .classicOnly()
          .classicUpperBounds(0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5)
          .withoutExemplars()
          .register(registry);
  private boolean watchesProcess;

  void statusSent(int status) {
    responses.labelValues(Integer.toString(status)).inc();
  }

  void acknowledged(long afterNanos) {
    acknowledgements.observe(Unit.nanosToSeconds(afterNanos));
  }

  MetricSnapshots collect() {
    if (!watchesProcess) {
      // Not at the start: a node that nobody scrapes need not load the JVM's management classes.
      watchesProcess = true;
      ProcessMetrics.builder().register(registry);
    }
    return registry.scrape();
  }
}
