package io.viewq.fleet.stage;

import io.viewq.fleet.measure.Figures.Interval;
import io.viewq.fleet.measure.Timeline;
import java.util.List;

/**
 * What a scenario found. Times are in milliseconds since 1970.
 *
 * @param complaints wrong or missing answers, and anything else that broke the run
 * @param connections those that the nodes had open from clients after the warm-up
 * @param drivers the processes that ran the fleet
 * @param trialsMillis when each trial began
 */
public record Outcome(
    List<String> complaints,
    List<Score> scores,
    long operations,
    long connections,
    int drivers,
    List<Long> trialsMillis,
    List<Interval> timeline) {
  /** Merges the outcomes of benches that shared a cluster. The first says when trials began. */
  public static Outcome merge(List<Outcome> parts) {
    Timeline timeline =
        Timeline.of(parts.stream().flatMap(part -> part.timeline.stream()).toList());
    List<Long> trialsMillis = parts.getFirst().trialsMillis;
    return new Outcome(
        parts.stream().flatMap(part -> part.complaints.stream()).toList(),
        List.of(new Score("longest wait, ms", timeline.longestWaitsFrom(trialsMillis), List.of())),
        parts.stream().mapToLong(Outcome::operations).sum(),
        // Each has counted the others' too.
        parts.stream().mapToLong(Outcome::connections).max().orElseThrow(),
        parts.stream().mapToInt(Outcome::drivers).sum(),
        trialsMillis,
        timeline.since(0));
  }

  public boolean metTargets() {
    return scores.stream().flatMap(score -> score.targets().stream()).allMatch(Score.Target::met);
  }
}
