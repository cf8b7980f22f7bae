package repmesh.node.api;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import repmesh.node.http.Answer;

/**
 * The numbers of one scrape, on their way to Prometheus's text format. Each is named as in {@code
 * metrics.properties}, which says what it means.
 */
final class Exposition {
  static final String NAMESPACE = "repmesh_";

  private static final String TOTAL = "_total";
  private static final Properties HELP = readHelp();

  private final Map<String, Map<Labels, Double>> series = new HashMap<>();

  Exposition() {
    HELP.stringPropertyNames().stream().filter(name -> name.endsWith(TOTAL)).forEach(this::points);
  }

  void put(String name, double value) {
    points(name).put(Labels.EMPTY, value);
  }

  void put(String name, boolean value) {
    put(name, value ? 1 : 0);
  }

  void put(String name, String label, String labelValue, double value) {
    points(name).put(Labels.of(label, labelValue), value);
  }

  Answer render(MetricSnapshots others) {
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    series.forEach((name, points) ->
        all.metricSnapshot(name.endsWith(TOTAL) ? counter(name, points) : gauge(name, points)));
    others.forEach(all::metricSnapshot);
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, all.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Answer.ok(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private Map<Labels, Double> points(String name) {
    return series.computeIfAbsent(name, _ -> new HashMap<>());
  }

  private static MetricSnapshot counter(String name, Map<Labels, Double> points) {
    String stem = name.substring(0, name.length() - TOTAL.length());
    CounterSnapshot.Builder counter =
        CounterSnapshot.builder().name(fullName(stem)).help(help(name));
    (points.isEmpty() ? Map.of(Labels.EMPTY, 0.0) : points)
        .forEach((labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
    return counter.build();
  }

  private static MetricSnapshot gauge(String name, Map<Labels, Double> points) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(fullName(name)).help(help(name));
    points.forEach((labels, value) ->
        gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    return gauge.build();
  }

  private static String fullName(String name) {
    return PrometheusNaming.sanitizeMetricName(NAMESPACE + name);
  }

  private static String help(String name) {
    return HELP.getProperty(name, name.replace('_', ' '));
  }

  private static Properties readHelp() {
    try (InputStream in = Exposition.class.getResourceAsStream("metrics.properties")) {
      var help = new Properties();
      help.load(Objects.requireNonNull(in));
      return help;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
