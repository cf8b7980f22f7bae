package repmesh.lab.arena;

import java.awt.BasicStroke;
import java.awt.Color;
import java.io.IOException;
import java.nio.file.Path;
import java.text.DecimalFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jfree.chart.ChartFactory;
import org.jfree.chart.ChartUtils;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.LogAxis;
import org.jfree.chart.axis.NumberTickUnit;
import org.jfree.chart.plot.CategoryPlot;
import org.jfree.chart.plot.PlotOrientation;
import org.jfree.chart.plot.ValueMarker;
import org.jfree.chart.plot.XYPlot;
import org.jfree.chart.renderer.category.BarRenderer;
import org.jfree.chart.renderer.category.StandardBarPainter;
import org.jfree.chart.renderer.xy.XYLineAndShapeRenderer;
import org.jfree.chart.ui.RectangleAnchor;
import org.jfree.chart.ui.TextAnchor;
import org.jfree.data.category.DefaultCategoryDataset;
import org.jfree.data.xy.XYSeries;
import org.jfree.data.xy.XYSeriesCollection;

/** Draws tables as PNG files. */
final class Plots {
  private static final String SHARE = "% of all weight after 20 minutes";

  /** In a contest's table, the rules' shares start at this column. */
  private static final int FIRST_RULE = 2;

  /** Okabe and Ito's, which the colour-blind can tell apart. */
  private static final List<Color> COLOURS =
      List.of(0x0072B2, 0x999999, 0xE69F00, 0xD55E00, 0xCC79A7, 0x009E73).stream()
          .map(Color::new)
          .toList();

  private Plots() {}

  static void attacks(StudyTable table, Path file) throws IOException {
    var bars = new DefaultCategoryDataset();
    for (List<Object> row : table.rows()) {
      for (int i = FIRST_RULE; i < row.size(); i++) {
        bars.addValue((Number) row.get(i), table.columns().get(i), row.getFirst().toString());
      }
    }
    JFreeChart chart =
        ChartFactory.createBarChart(
            "What 10% colluders hold, by attack and rule", null, SHARE, bars);
    CategoryPlot plot = chart.getCategoryPlot();
    plot.setOrientation(PlotOrientation.HORIZONTAL);
    plot.setRangeGridlinePaint(Color.LIGHT_GRAY);
    plot.addRangeMarker(quorum());
    var renderer = (BarRenderer) plot.getRenderer();
    renderer.setBarPainter(new StandardBarPainter());
    renderer.setItemMargin(0);
    for (int i = 0; i < COLOURS.size(); i++) {
      renderer.setSeriesPaint(i, COLOURS.get(i));
    }
    save(chart, file, 860);
  }

  static void camouflage(StudyTable table, Path file) throws IOException {
    var lines = new LinkedHashMap<String, XYSeries>();
    for (List<Object> row : table.rows()) {
      for (int i = FIRST_RULE; i < row.size(); i++) {
        add(lines, table.columns().get(i), row.getFirst(), row.get(i));
      }
    }
    JFreeChart chart =
        lines(
            "10% colluders who mix truth with their lies",
            "% of their checkable verdicts that are true", SHARE, lines);
    chart.getXYPlot().addRangeMarker(quorum());
    save(chart, file, 480);
  }

  /** Of the liar that lies fastest. A time that is "never" has no point. */
  static void sparse(StudyTable table, Path file) throws IOException {
    var lines = new LinkedHashMap<String, XYSeries>();
    Object lies = table.rows().getFirst().getFirst();
    for (List<Object> row : table.rows()) {
      if (row.getFirst().equals(lies)) {
        add(lines, "1 lie in " + row.get(1) + " is confirmed", row.get(2), row.getLast());
      }
    }
    JFreeChart chart =
        lines("Time to halve a liar that tells " + lies + " lies a second", "", "", lines);
    chart.getXYPlot().setDomainAxis(logAxis("nodes that confirm each"));
    chart.getXYPlot().setRangeAxis(logAxis("seconds"));
    save(chart, file, 480);
  }

  private static void add(Map<String, XYSeries> lines, String name, Object x, Object y) {
    if (x instanceof Number across && y instanceof Number up) {
      lines.computeIfAbsent(name, XYSeries::new).add(across, up);
    }
  }

  private static JFreeChart lines(String title, String x, String y, Map<String, XYSeries> lines) {
    var data = new XYSeriesCollection();
    lines.values().forEach(data::addSeries);
    JFreeChart chart = ChartFactory.createXYLineChart(title, x, y, data);
    var renderer = new XYLineAndShapeRenderer();
    for (int i = 0; i < COLOURS.size(); i++) {
      renderer.setSeriesPaint(i, COLOURS.get(i));
      renderer.setSeriesStroke(i, new BasicStroke(i == 0 ? 3 : 2));
    }
    XYPlot plot = chart.getXYPlot();
    plot.setRenderer(renderer);
    plot.setDomainGridlinePaint(Color.LIGHT_GRAY);
    plot.setRangeGridlinePaint(Color.LIGHT_GRAY);
    return chart;
  }

  private static LogAxis logAxis(String label) {
    var axis = new LogAxis(label);
    axis.setTickUnit(new NumberTickUnit(1));
    axis.setNumberFormatOverride(new DecimalFormat("0.#"));
    return axis;
  }

  private static ValueMarker quorum() {
    var marker = new ValueMarker(20, Color.BLACK, new BasicStroke(1));
    marker.setLabel("20%");
    marker.setLabelBackgroundColor(Color.WHITE);
    marker.setLabelAnchor(RectangleAnchor.TOP_LEFT);
    marker.setLabelTextAnchor(TextAnchor.TOP_LEFT);
    return marker;
  }

  private static void save(JFreeChart chart, Path file, int height) throws IOException {
    chart.getPlot().setBackgroundPaint(Color.WHITE);
    ChartUtils.saveChartAsPNG(file.toFile(), chart, 820, height, null, false, 9);
  }
}
