package io.viewq.lab.stage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A figure's value in each trial, and the targets for them. */
public record Score(String name, List<Double> values, List<Target> targets) {
  /** How a target sums up the trials, and on which side of its limit that must lie. */
  public enum Bound {
    MEDIAN_AT_MOST,
    ALL_AT_MOST,
    ALL_AT_LEAST;

    public double summarize(List<Double> values) {
      List<Double> sorted = values.stream().sorted().toList();
      return switch (this) {
        case MEDIAN_AT_MOST ->
            (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
        case ALL_AT_MOST -> sorted.getLast();
        case ALL_AT_LEAST -> sorted.getFirst();
      };
    }
  }

  /** A target is missed if nothing was measured. */
  public record Target(Bound bound, double limit, @Nullable Double measured, boolean met) {
    static Target of(Bound bound, double limit, List<Double> values) {
      if (values.isEmpty()) {
        return new Target(bound, limit, null, false);
      }
      double measured = bound.summarize(values);
      boolean met = bound == Bound.ALL_AT_LEAST ? measured >= limit : measured <= limit;
      return new Target(bound, limit, measured, met);
    }
  }
}
