package com.kavra.search.benchmark.report;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;

/** Draws line charts stacked on one x axis. It needs no fonts or display, unlike AWT libraries. */
public final class SvgChart {
  /** One measurement. */
  public record Point(double x, double y) {}

  /** One line of a panel. */
  public record Series(String name, List<Point> points) {}

  /** Lines that share a y axis. */
  public record Panel(String title, boolean isLogarithmic, List<Series> series) {}

  /** A range that is a whole number of steps. On a logarithmic axis it holds exponents. */
  private record Axis(double minimum, double step, int stepCount) {
    static Axis createLinear(double maximum) {
      double roughStep = Math.max(maximum, 1) / 5;
      double magnitude = Math.pow(10, Math.floor(Math.log10(roughStep)));
      double ratio = roughStep / magnitude;
      double step = magnitude * (ratio <= 1 ? 1 : ratio <= 2 ? 2 : ratio <= 5 ? 5 : 10);
      return new Axis(0, step, (int) Math.max(1, Math.ceil(maximum / step)));
    }

    static Axis createLogarithmic(double minimum, double maximum) {
      double first = Math.floor(Math.log10(minimum));
      return new Axis(first, 1, (int) Math.max(1, Math.ceil(Math.log10(maximum)) - first));
    }

    double getFraction(double value) {
      return (value - minimum) / (step * stepCount);
    }
  }

  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#777777");
  private static final int WIDTH = 880;
  private static final int PLOT_LEFT = 64;
  private static final int PLOT_WIDTH = 620;
  private static final int PLOT_HEIGHT = 170;
  private static final int TITLE_HEIGHT = 36;
  private static final int PANEL_HEIGHT = TITLE_HEIGHT + PLOT_HEIGHT + 22;
  private static final double MIN_LOGARITHMIC_VALUE = 0.01;

  private final StringBuilder svg = new StringBuilder();

  private SvgChart() {}

  public static String renderChart(String xLabel, List<Panel> panels) {
    SvgChart chart = new SvgChart();
    int height = panels.size() * PANEL_HEIGHT + 28;
    chart.append(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>",
        WIDTH, height);
    chart.append("<rect width='100%%' height='100%%' fill='white'/>");
    double maximumX =
        panels.stream()
            .flatMap(panel -> panel.series().stream())
            .flatMap(series -> series.points().stream())
            .mapToDouble(Point::x)
            .max()
            .orElse(1);
    for (int index = 0; index < panels.size(); index++) {
      chart.drawPanel(
          panels.get(index), Axis.createLinear(maximumX), index * PANEL_HEIGHT + TITLE_HEIGHT);
    }
    chart.drawText(PLOT_LEFT + PLOT_WIDTH / 2.0, height - 10, "text-anchor='middle'", xLabel);
    return chart.svg.append("</svg>\n").toString();
  }

  private void drawPanel(Panel panel, Axis xAxis, int top) {
    List<Series> drawn =
        panel.series().stream().filter(series -> !series.points().isEmpty()).toList();
    DoubleSummaryStatistics range =
        drawn.stream()
            .flatMap(series -> series.points().stream())
            .mapToDouble(point -> Math.max(MIN_LOGARITHMIC_VALUE, point.y()))
            .summaryStatistics();
    drawText(PLOT_LEFT, top - 10, "font-weight='bold'", panel.title());
    if (drawn.isEmpty()) {
      return;
    }
    Axis yAxis =
        panel.isLogarithmic()
            ? Axis.createLogarithmic(range.getMin(), range.getMax())
            : Axis.createLinear(range.getMax());
    drawGrid(xAxis, yAxis, panel.isLogarithmic(), top);
    DoubleUnaryOperator scale =
        panel.isLogarithmic() ? y -> Math.log10(Math.max(MIN_LOGARITHMIC_VALUE, y)) : y -> y;
    for (int index = 0; index < drawn.size(); index++) {
      String color = COLORS.get(index % COLORS.size());
      append(
          "<polyline fill='none' stroke='%s' stroke-width='2' stroke-linecap='round' points='",
          color);
      for (Point point : drawn.get(index).points()) {
        append(
            "%.1f,%.1f",
            PLOT_LEFT + PLOT_WIDTH * xAxis.getFraction(point.x()),
            top + PLOT_HEIGHT * (1 - yAxis.getFraction(scale.applyAsDouble(point.y()))));
      }
      append("'/>");
      drawText(
          PLOT_LEFT + PLOT_WIDTH + 16,
          top + 12 + 18 * index,
          "fill='" + color + "'",
          drawn.get(index).name());
    }
  }

  private void drawGrid(Axis xAxis, Axis yAxis, boolean isLogarithmic, int top) {
    for (int tick = 0; tick <= xAxis.stepCount(); tick++) {
      double x = PLOT_LEFT + (double) PLOT_WIDTH * tick / xAxis.stepCount();
      append("<path d='M%.1f %dv%d' stroke='#ddd'/>", x, top, PLOT_HEIGHT);
      drawText(x, top + PLOT_HEIGHT + 16, "text-anchor='middle'", formatTick(tick * xAxis.step()));
    }
    for (int tick = 0; tick <= yAxis.stepCount(); tick++) {
      double y = top + PLOT_HEIGHT * (1 - (double) tick / yAxis.stepCount());
      double value = yAxis.minimum() + tick * yAxis.step();
      append("<path d='M%d %.1fh%d' stroke='#ddd'/>", PLOT_LEFT, y, PLOT_WIDTH);
      drawText(
          PLOT_LEFT - 6,
          y + 4,
          "text-anchor='end'",
          formatTick(isLogarithmic ? Math.pow(10, value) : value));
    }
  }

  private void drawText(double x, double y, String attributes, String text) {
    append(
        "<text x='%.1f' y='%.1f' %s>%s</text>",
        x, y, attributes, XmlEscapers.xmlContentEscaper().escape(text));
  }

  private static String formatTick(double value) {
    return new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString();
  }

  @FormatMethod
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
