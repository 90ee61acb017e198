package io.viewq.api.survey;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.viewq.cluster.topology.Links;
import io.viewq.cluster.topology.Majority;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One group, by its replicas' reports.
 *
 * @param sequencer null unless it serves
 * @param ready with only one end of each broken link
 * @param canLose how many more of its ready replicas may fail with the group still serving
 */
record GroupHealth(
    int group,
    State state,
    int canLose,
    long view,
    @Nullable String sequencer,
    List<String> ready,
    List<Unready> notReady,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean quarantined) {

  enum State {
    SERVING,
    WAITING,
    /** Some of its nodes have not been asked yet. */
    UNKNOWN
  }

  /**
   * @param cutOff whether it is ready by itself, and left out for its broken links
   */
  record Unready(String node, String reason, boolean cutOff) {}

  static GroupHealth of(
      int group, List<String> roster, Function<String, Finding> findings, Links links) {
    List<String> ready = new ArrayList<>();
    List<Unready> notReady = new ArrayList<>();
    SurveyReport.Replica newest = null;
    for (String node : roster) {
      Finding finding = findings.apply(node);
      SurveyReport.Replica replica = replicaIn(finding, group);
      if (replica != null && replica.ready()) {
        ready.add(node);
        newest = newest == null || replica.view() > newest.view() ? replica : newest;
      } else {
        notReady.add(new Unready(node, whyNotReady(finding, replica), /* cutOff= */ false));
      }
    }
    links
        .cutOffAmong(ready)
        .forEach(
            (node, why) -> {
              ready.remove(node);
              notReady.add(new Unready(node, why, /* cutOff= */ true));
            });
    boolean isKnown = roster.stream().map(findings).noneMatch(Finding.Unasked.class::isInstance);
    State state = newest == null ? State.WAITING : State.SERVING;
    return new GroupHealth(
        group,
        isKnown ? state : State.UNKNOWN,
        Math.max(0, Majority.spare(ready.size(), roster.size())),
        newest == null ? 0 : newest.view(),
        newest == null ? null : newest.sequencer(),
        ready,
        notReady,
        newest != null && newest.quarantined());
  }

  private static SurveyReport.@Nullable Replica replicaIn(Finding finding, int group) {
    return finding instanceof Finding.Reported(SurveyReport report, _)
        ? report.replicas().stream().filter(held -> held.group() == group).findAny().orElse(null)
        : null;
  }

  private static String whyNotReady(Finding finding, SurveyReport.@Nullable Replica replica) {
    return switch (finding) {
      case Finding.Unasked _ -> "not asked yet";
      case Finding.Failed(String problem) -> problem;
      case Finding.Reported _ ->
          replica == null ? "has no replica yet" : "waiting for " + replica.waitingFor();
    };
  }
}
