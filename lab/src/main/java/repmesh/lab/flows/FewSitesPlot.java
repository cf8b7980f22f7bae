package repmesh.lab.flows;

import java.awt.BasicStroke;
import java.awt.Color;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jfree.chart.ChartUtils;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.NumberAxis;
import org.jfree.chart.plot.CombinedDomainXYPlot;
import org.jfree.chart.plot.XYPlot;
import org.jfree.chart.renderer.xy.XYLineAndShapeRenderer;
import org.jfree.data.xy.XYSeries;
import org.jfree.data.xy.XYSeriesCollection;
import org.jspecify.annotations.Nullable;
import repmesh.lab.flows.FewSitesReport.Attackers;

/** Draws the share of attackers blocked, and their wait, against the sites that they touch. */
public final class FewSitesPlot {
  private record Line(String name, List<Attackers> rows, Color colour, boolean isDashed) {}

  private static final Color QUIET = new Color(0x0072B2);
  private static final Color MIXED = new Color(0xD55E00);

  private FewSitesPlot() {}

  public static void draw(FewSitesReport report, Path png) throws IOException {
    List<Line> lines =
        List.of(
            new Line("quiet, with the second look", report.with().quiet(), QUIET, false),
            new Line("quiet, without", report.without().quiet(), QUIET, true),
            new Line("mixed, with the second look", report.with().mixed(), MIXED, false),
            new Line("mixed, without", report.without().mixed(), MIXED, true));
    var both = new CombinedDomainXYPlot(new NumberAxis("sites touched"));
    both.setGap(16);
    both.add(panel("% blocked everywhere", lines, Attackers::percentBlocked));
    XYPlot waits = panel("median wait from first sighting, ms", lines, Attackers::p50Ms);
    waits.getRenderer().setDefaultSeriesVisibleInLegend(false);
    both.add(waits);
    var chart =
        new JFreeChart(
            "Attacks seen at a few of %d sites".formatted(report.sites()),
            JFreeChart.DEFAULT_TITLE_FONT,
            both,
            true);
    chart.setBackgroundPaint(Color.WHITE);
    ChartUtils.saveChartAsPNG(png.toFile(), chart, 820, 680, null, false, 9);
  }

  private static XYPlot panel(
      String label, List<Line> lines, Function<Attackers, @Nullable Number> figure) {
    var data = new XYSeriesCollection();
    var renderer = new XYLineAndShapeRenderer(true, false);
    renderer.setDrawSeriesLineAsPath(true);
    for (Line line : lines) {
      var series = new XYSeries(line.name());
      line.rows().forEach(row -> series.add(row.touched(), figure.apply(row)));
      float[] dashes = line.isDashed() ? new float[] {5, 5} : null;
      renderer.setSeriesPaint(data.getSeriesCount(), line.colour());
      renderer.setSeriesStroke(
          data.getSeriesCount(),
          new BasicStroke(2.5f, BasicStroke.CAP_BUTT, BasicStroke.JOIN_ROUND, 1, dashes, 0));
      data.addSeries(series);
    }
    var axis = new NumberAxis(label);
    axis.setAutoRangeStickyZero(false);
    return new XYPlot(data, null, axis, renderer);
  }
}
