package io.viewq.api.survey;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.api.backend.CopyState;
import io.viewq.api.backend.NodeVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node says of itself to a survey.
 *
 * @param clockMs the node's monotonic clock, for turning two reports' totals into rates
 * @param suspected the neighbours that it does not trust just now
 * @param replicas with the directory's, whose number follows the last group's
 * @param changes the newest view changes that it has seen since it started
 * @param program absent from releases before 0.3.0
 * @param copies those that it keeps for standbys
 */
record SurveyReport(
    String clusterId,
    String node,
    long clockMs,
    Vitals vitals,
    Traffic traffic,
    List<String> suspected,
    List<Replica> replicas,
    List<Change> changes,
    @Nullable NodeVersion program,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<CopyState> copies) {

  SurveyReport {
    suspected = requireNonNullElse(suspected, List.of()); // Earlier releases do not say.
    copies = requireNonNullElse(copies, List.of());
  }

  record Vitals(
      boolean ready, boolean stuck, boolean diskLow, long diskFreeBytes, long connections) {}

  /**
   * One replica. It has a view from when it has delivered one.
   *
   * @param position how far it has delivered
   * @param splits see {@link io.viewq.api.backend.Backend#splitsOf}. Release 0.5.0 gives neither
   */
  record Replica(
      int group,
      boolean ready,
      long view,
      @Nullable String sequencer,
      String waitingFor,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean quarantined,
      @Nullable Long position,
      @Nullable Integer splits) {}

  /** A view, and when it was installed by this node's wall clock. */
  record Change(int group, long view, long atMs, String cause, String reason) {}
}
