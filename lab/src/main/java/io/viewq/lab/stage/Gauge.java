package io.viewq.lab.stage;

import io.viewq.lab.stage.Score.Bound;
import io.viewq.lab.stage.Score.Target;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Gathers a {@link Score}. */
public final class Gauge {
  private final String name;
  private final Consumer<String> progress;
  private final Map<Bound, Double> limits = new EnumMap<>(Bound.class);
  private final List<Double> values = new ArrayList<>();

  Gauge(String name, Consumer<String> progress) {
    this.name = name;
    this.progress = progress;
  }

  public Gauge medianAtMost(double limit) {
    limits.put(Bound.MEDIAN_AT_MOST, limit);
    return this;
  }

  public Gauge atMost(double limit) {
    limits.put(Bound.ALL_AT_MOST, limit);
    return this;
  }

  public Gauge atLeast(double limit) {
    limits.put(Bound.ALL_AT_LEAST, limit);
    return this;
  }

  public void record(double value) {
    record(value, "");
  }

  /** Takes a remark for the line of progress. */
  public void record(double value, String remark) {
    values.add(value);
    progress.accept("  %s: %,.1f%s".formatted(name, value, remark));
  }

  public void count(long value) {
    record((double) value);
  }

  Score score() {
    List<Target> targets = new ArrayList<>();
    limits.forEach((bound, limit) -> targets.add(Target.of(bound, limit, values)));
    return new Score(name, List.copyOf(values), targets);
  }
}
