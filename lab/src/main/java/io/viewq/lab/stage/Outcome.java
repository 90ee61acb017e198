package io.viewq.lab.stage;

import io.viewq.lab.cluster.Meter;
import io.viewq.lab.link.Counts;
import io.viewq.lab.measure.Figures.Interval;
import io.viewq.lab.measure.Loading;
import io.viewq.lab.measure.Minute;
import io.viewq.lab.measure.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a scenario found. Times are in milliseconds since 1970.
 *
 * @param complaints wrong or missing answers, and anything else that broke the run
 * @param tasks what became of the fleet's tasks; a complaint says if the cluster counts otherwise
 * @param nodes those that the bench ran without a restart, from the warm-up to the end
 * @param connections those that the nodes had open from clients after the warm-up, or 0 if the
 *     nodes were too many to ask
 * @param drivers the processes that ran the fleet
 * @param trialsMillis when each trial began
 */
public record Outcome(
    List<String> complaints,
    List<Score> scores,
    long operations,
    Counts tasks,
    Loading loading,
    List<Meter.Cost> nodes,
    long connections,
    int drivers,
    List<Long> trialsMillis,
    List<Minute> minutes,
    List<Interval> timeline) {
  /** The name of a score that merging keeps for each bench, since percentiles do not add up. */
  public static final String PERIODS_P99 = "p99 of each period, ms";

  /** Merges the outcomes of benches that shared a cluster. Several sites also get scores each. */
  public static Outcome merge(Map<String, List<Outcome>> bySite, List<Long> trialsMillis) {
    List<Outcome> parts = bySite.values().stream().flatMap(List::stream).toList();
    Timeline timeline = timelineOf(parts);
    List<Score> scores = new ArrayList<>(List.of(longestWaits("", timeline, trialsMillis)));
    if (bySite.size() > 1) {
      bySite.forEach(
          (site, own) -> scores.add(longestWaits(site + ", ", timelineOf(own), trialsMillis)));
    }
    bySite.forEach(
        (site, own) ->
            own.stream()
                .flatMap(part -> part.scores.stream())
                .filter(score -> score.name().equals(PERIODS_P99))
                .forEach(
                    it -> scores.add(new Score(site + ", " + it.name(), it.values(), List.of()))));
    return new Outcome(
        parts.stream().flatMap(part -> part.complaints.stream()).toList(),
        scores,
        parts.stream().mapToLong(Outcome::operations).sum(),
        parts.stream().map(Outcome::tasks).reduce(Counts.ZERO, Counts::plus),
        parts.stream().map(Outcome::loading).reduce(Loading.NONE, Loading::plus),
        parts.stream().flatMap(part -> part.nodes.stream()).toList(),
        // Each has counted the others' too.
        parts.stream().mapToLong(Outcome::connections).max().orElseThrow(),
        parts.stream().mapToInt(Outcome::drivers).sum(),
        trialsMillis,
        Minute.merge(parts.stream().flatMap(part -> part.minutes.stream()).toList()),
        timeline.since(0));
  }

  private static Timeline timelineOf(List<Outcome> parts) {
    return Timeline.of(parts.stream().flatMap(part -> part.timeline.stream()).toList());
  }

  private static Score longestWaits(String label, Timeline timeline, List<Long> trialsMillis) {
    return new Score(
        label + "longest wait, ms", timeline.longestWaitsFrom(trialsMillis), List.of());
  }

  public boolean metTargets() {
    return scores.stream().flatMap(score -> score.targets().stream()).allMatch(Score.Target::met);
  }
}
