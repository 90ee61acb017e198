package io.viewq.lab.measure;

import io.viewq.lab.measure.Figures.Interval;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Draws a timeline's longest waits as SVG, on a logarithmic scale from 1 ms to 10 s. */
public final class Plot {
  private static final int LEFT = 70;
  private static final int TOP = 30;
  private static final int WIDTH = 900;
  private static final int HEIGHT = 280;
  private static final int MARGIN = 40;
  private static final int DECADES = 4;
  private static final int MAX_TICKS = 12;
  private static final List<Integer> TICK_SECONDS = List.of(1, 5, 10, 30, 60, 300, 1_800, 7_200);

  private final StringBuilder svg = new StringBuilder();
  private final long startMillis;
  private final long lengthMillis;

  private Plot(List<Interval> timeline) {
    startMillis = timeline.isEmpty() ? 0 : timeline.getFirst().startMillis();
    lengthMillis = timeline.isEmpty() ? 1 : timeline.getLast().startMillis() - startMillis + 1;
  }

  /** The marks are times on the timeline's clock, which get a red line each. */
  public static String svg(List<Interval> timeline, List<Long> marksMillis) {
    Plot plot = new Plot(timeline);
    plot.add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif'"
            + " font-size='12'>",
        LEFT + WIDTH + MARGIN, TOP + HEIGHT + MARGIN);
    plot.add("<rect width='100%%' height='100%%' fill='white'/>");
    plot.text(LEFT, TOP - 12, "start", "Longest wait of any operation, by when it was due");
    plot.axes();
    marksMillis.forEach(plot::mark);
    plot.waits(timeline);
    plot.add("</svg>");
    return plot.svg.toString();
  }

  private void axes() {
    for (int decade = 0; decade <= DECADES; decade++) {
      long millis = Math.round(Math.pow(10, decade));
      add("<path d='M%d %dh%d' stroke='#ddd'/>", LEFT, y((double) millis), WIDTH);
      text(LEFT - 6, y((double) millis) + 4, "end", millis + " ms");
    }
    int step =
        TICK_SECONDS.stream()
            .filter(seconds -> lengthMillis / 1_000 / seconds <= MAX_TICKS)
            .findFirst()
            .orElse(TICK_SECONDS.getLast());
    for (long second = 0; second * 1_000 < lengthMillis; second += step) {
      text(x(startMillis + second * 1_000), TOP + HEIGHT + 18, "middle", second + " s");
    }
  }

  private void mark(long millis) {
    add("<path d='M%d %dv%d' stroke='#c33' stroke-dasharray='2 3'/>", x(millis), TOP, HEIGHT);
  }

  private void waits(List<Interval> timeline) {
    // Each column keeps its longest wait, so a long run hides no spike.
    Map<Integer, Double> columns = new TreeMap<>();
    timeline.forEach(at -> columns.merge(x(at.startMillis()), at.longestWaitMillis(), Math::max));
    add(
        "<polyline fill='none' stroke='#246' points='%s'/>",
        columns.entrySet().stream()
            .map(column -> column.getKey() + "," + y(column.getValue()))
            .collect(Collectors.joining(" ")));
  }

  private void text(int x, int y, String anchor, String text) {
    add("<text x='%d' y='%d' text-anchor='%s'>%s</text>", x, y, anchor, text);
  }

  private int x(long millis) {
    return LEFT + Math.clamp((millis - startMillis) * WIDTH / lengthMillis, 0, WIDTH);
  }

  private static int y(double waitMillis) {
    return TOP + (int) (HEIGHT * (1 - Math.clamp(Math.log10(waitMillis) / DECADES, 0, 1)));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  private void add(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
