package io.headwater.bench.report;

import static io.headwater.bench.report.BenchmarkReport.formatNumber;

import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.recording.StatusSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Draws lag and link utilization over the time of a run as SVG. */
public final class LagPlot {
  private static final int WIDTH = 960;
  private static final int LEFT = 60;
  private static final int PLOT_WIDTH = 880;
  private static final int PANEL_HEIGHT = 200;
  private static final int MAX_POINT_COUNT = 440;
  private static final int TICK_COUNT = 5;
  private static final List<String> COLORS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

  /** A value is NaN where there is no sample. */
  private record Curve(String label, String color, boolean dashed, double[] values) {}

  private final RunRecording run;
  private final int pointCount;
  private final StringBuilder svg = new StringBuilder();

  private LagPlot(RunRecording run) {
    this.run = run;
    pointCount = Math.clamp((long) run.timeline().endSeconds(), 1, MAX_POINT_COUNT);
  }

  public static String renderSvg(RunRecording run) {
    var plot = new LagPlot(run);
    plot.svg.append(
        """
        <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d 590" font-family="sans-serif" \
        font-size="12"><rect width="100%%" height="100%%" fill="white"/>
        """
            .formatted(WIDTH));
    String[] titleLines = BenchmarkReport.formatScale(run.plan()).split("(?<=Mbit/s,) ", 2);
    plot.drawText(LEFT, 14, "start", "black", titleLines[0]);
    plot.drawText(LEFT, 30, "start", "black", titleLines[1]);
    plot.drawPanel(60, "Lag (s)", plot.createLagCurves());
    plot.drawPanel(330, "Link use (% of cap)", plot.createLinkCurves());
    plot.drawText(WIDTH / 2.0, 575, "middle", "black", "Time (s); cut in gray, restarts in red");
    return plot.svg.append("</svg>\n").toString();
  }

  private List<Curve> createLagCurves() {
    List<Curve> curves = new ArrayList<>();
    for (LoadRecording.Site sink : run.load().listSinks()) {
      String color = COLORS.get(curves.size() / 2 % COLORS.size());
      double[] measured =
          samplePoints(
              interval -> Statistics.computeLagPercentileSeconds(sink.lagMillis(), interval, 100));
      double[] claimed =
          samplePoints(
              interval ->
                  run.statuses().stream()
                      .filter(status -> status.sink().equals(sink.name()))
                      .filter(status -> status.request().overlapsInterval(interval))
                      .mapToDouble(StatusSample::lagSeconds)
                      .max()
                      .orElse(Double.NaN));
      curves.add(new Curve(sink.name() + " measured", color, false, measured));
      curves.add(new Curve(sink.name() + " by status", color, true, claimed));
    }
    return curves;
  }

  private List<Curve> createLinkCurves() {
    if (LinkFigures.listLinkSamples(run).isEmpty()) {
      return List.of();
    }
    return List.of(
        new Curve("from the source", COLORS.get(2), false, sampleUtilization(true)),
        new Curve("to the source", COLORS.get(3), false, sampleUtilization(false)));
  }

  private double[] sampleUtilization(boolean sent) {
    return samplePoints(interval -> 100 * LinkFigures.computeUtilization(run, interval, sent));
  }

  private double[] samplePoints(ToDoubleFunction<Interval> function) {
    double step = run.timeline().endSeconds() / pointCount;
    return IntStream.range(0, pointCount)
        .mapToDouble(
            index -> function.applyAsDouble(new Interval(index * step, (index + 1) * step)))
        .toArray();
  }

  private void drawPanel(int top, String title, List<Curve> curves) {
    if (run.timeline().cut() != null) {
      drawBand(top, run.timeline().cut(), "#ececec");
    }
    run.timeline().restarts().forEach(restart -> drawBand(top, restart.interval(), "#f8d7d7"));
    double maxValue =
        curves.stream()
            .flatMapToDouble(curve -> Arrays.stream(curve.values))
            .filter(Double::isFinite)
            .reduce(0.1, Math::max);
    double valueStep = computeTickStep(maxValue);
    int valueTickCount = (int) Math.ceil(maxValue / valueStep);
    for (int tick = 0; tick <= valueTickCount; tick++) {
      double y = top + PANEL_HEIGHT * (1 - tick / (double) valueTickCount);
      svg.append(
          String.format(
              Locale.ROOT, "<path d=\"M%d %.1fh%d\" stroke=\"#ccc\"/>\n", LEFT, y, PLOT_WIDTH));
      drawText(LEFT - 6, y + 4, "end", "black", formatNumber(tick * valueStep));
    }
    double timeStep = computeTickStep(run.timeline().endSeconds() / 2);
    for (int tick = 0; tick * timeStep <= run.timeline().endSeconds(); tick++) {
      double seconds = tick * timeStep;
      drawText(
          computeX(seconds), top + PANEL_HEIGHT + 16, "middle", "black", formatNumber(seconds));
    }
    drawText(LEFT, top - 10, "start", "black", title);
    for (int index = 0; index < curves.size(); index++) {
      Curve curve = curves.get(index);
      String legend = (curve.dashed ? "- - " : "\u2014 ") + curve.label;
      drawText(LEFT + 160 + 160 * index, top - 10, "start", curve.color, legend);
      drawCurve(top, valueTickCount * valueStep, curve);
    }
  }

  private void drawCurve(int top, double maxValue, Curve curve) {
    svg.append(
        "<polyline fill=\"none\" stroke-width=\"1.5\" stroke=\"%s\"%s points=\""
            .formatted(curve.color, curve.dashed ? " stroke-dasharray=\"5 4\"" : ""));
    for (int index = 0; index < pointCount; index++) {
      if (Double.isFinite(curve.values[index])) {
        svg.append(
            String.format(
                Locale.ROOT,
                "%.1f,%.1f ",
                LEFT + PLOT_WIDTH * (index + 0.5) / pointCount,
                top + PANEL_HEIGHT * (1 - curve.values[index] / maxValue)));
      }
    }
    svg.append("\"/>\n");
  }

  private void drawBand(int top, Interval interval, String color) {
    double left = computeX(interval.startSeconds());
    svg.append(
        String.format(
            Locale.ROOT,
            "<rect x=\"%.1f\" y=\"%d\" width=\"%.1f\" height=\"%d\" fill=\"%s\"/>\n",
            left,
            top,
            computeX(interval.endSeconds()) - left,
            PANEL_HEIGHT,
            color));
  }

  private void drawText(double x, double y, String anchor, String color, String text) {
    svg.append(
        String.format(
            Locale.ROOT,
            "<text x=\"%.1f\" y=\"%.1f\" text-anchor=\"%s\" fill=\"%s\">%s</text>\n",
            x,
            y,
            anchor,
            color,
            text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;")));
  }

  private double computeX(double timeSeconds) {
    return LEFT + PLOT_WIDTH * timeSeconds / run.timeline().endSeconds();
  }

  /** Returns 1, 2 or 5 times a power of ten, so that at most 5 steps cover {@code range}. */
  private static double computeTickStep(double range) {
    double power = Math.pow(10, Math.floor(Math.log10(range / TICK_COUNT)));
    for (int factor : new int[] {1, 2, 5}) {
      if (factor * power * TICK_COUNT >= range) {
        return factor * power;
      }
    }
    return 10 * power;
  }
}
