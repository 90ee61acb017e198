package io.viewq.bench.wide;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** How long each verb took, through one door. */
final class Timings {
  private final Map<String, List<Double>> millis = new LinkedHashMap<>();

  /** Notes that the verb has just ended. */
  void add(String verb, long startNanos) {
    double elapsedMillis = (double) (System.nanoTime() - startNanos) / 1e6;
    millis.computeIfAbsent(verb, _ -> new ArrayList<>()).add(elapsedMillis);
  }

  Set<String> verbs() {
    return millis.keySet();
  }

  /** Returns the median and the longest time, or "" if the verb was not timed. */
  String describe(String verb) {
    List<Double> times = millis.get(verb);
    if (times == null) {
      return "";
    }
    List<Double> sorted = times.stream().sorted().toList();
    String median = format(sorted.get(sorted.size() / 2));
    return sorted.size() == 1 ? median : median + " / " + format(sorted.getLast());
  }

  private static String format(double millis) {
    return String.format(Locale.ROOT, millis < 10 ? "%.1f" : "%.0f", millis);
  }
}
