package repmesh.lab.bench;

import java.awt.BasicStroke;
import java.awt.Color;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jfree.chart.ChartUtils;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.NumberAxis;
import org.jfree.chart.plot.CombinedDomainXYPlot;
import org.jfree.chart.plot.ValueMarker;
import org.jfree.chart.plot.XYPlot;
import org.jfree.chart.renderer.xy.XYLineAndShapeRenderer;
import org.jfree.data.xy.XYSeries;
import org.jfree.data.xy.XYSeriesCollection;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Draws a node's time to block and its costs against the size of the mesh. */
public final class GrowthPlot {
  private record Panel(String key, String label, double target) {}

  private static final List<Panel> PANELS =
      List.of(
          new Panel("p99_ms", "p99, ms", 1_000),
          new Panel("cores", "cores", 0.5),
          new Panel("rss_mib", "resident MiB", 512),
          new Panel("mbit_in", "Mbit/s in", 10));
  private static final Color LINE = new Color(0x0072B2);
  private static final Color TARGET = new Color(0xD55E00);

  private GrowthPlot() {}

  /** Each file holds what one benchmark printed with {@code --json}. */
  public static void draw(List<Path> files, Path png) throws IOException {
    var reports = new ArrayList<JsonNode>();
    for (Path file : files) {
      reports.add(read(file));
    }
    var all = new CombinedDomainXYPlot(new NumberAxis("nodes"));
    all.setGap(16);
    PANELS.forEach(panel -> all.add(plot(panel, reports)));
    var chart =
        new JFreeChart(
            "One node as the mesh grows; red is the target",
            JFreeChart.DEFAULT_TITLE_FONT,
            all,
            false);
    chart.setBackgroundPaint(Color.WHITE);
    ChartUtils.saveChartAsPNG(png.toFile(), chart, 820, 720, null, false, 9);
  }

  private static JsonNode read(Path file) throws IOException {
    try {
      JsonNode report = JsonMapper.shared().readTree(Files.readString(file));
      report.required("nodes");
      PANELS.forEach(panel -> report.required(panel.key()).asDouble());
      return report;
    } catch (JacksonException e) {
      throw new IOException(file + " is not the output of `bench --json`", e);
    }
  }

  private static XYPlot plot(Panel panel, List<JsonNode> reports) {
    var series = new XYSeries(panel.label());
    reports.forEach(
        report -> series.add(report.path("nodes").asInt(), report.path(panel.key()).asDouble()));
    var axis = new NumberAxis(panel.label());
    axis.setRange(0, 1.1 * Math.max(panel.target(), series.getMaxY()));
    var renderer = new XYLineAndShapeRenderer();
    renderer.setSeriesPaint(0, LINE);
    renderer.setSeriesStroke(0, new BasicStroke(2));
    var plot = new XYPlot(new XYSeriesCollection(series), null, axis, renderer);
    plot.addRangeMarker(new ValueMarker(panel.target(), TARGET, new BasicStroke(1)));
    return plot;
  }
}
