package io.viewq.api.survey;

import io.viewq.api.backend.StandbyHealth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a survey knows of one node. */
sealed interface Finding {
  /** The node's turn has not come yet, in a cluster that takes several rounds. */
  record Unasked() implements Finding {}

  record Failed(String problem) implements Finding {}

  /** A report, and the rates since the one before it if the same process made that. */
  record Reported(SurveyReport report, @Nullable Traffic rates) implements Finding {}

  default StandbyHealth.Word asKeeper() {
    return switch (this) {
      case Unasked _ -> new StandbyHealth.Word(List.of(), "not asked yet");
      case Failed(String problem) -> new StandbyHealth.Word(List.of(), problem);
      case Reported(SurveyReport report, _) -> new StandbyHealth.Word(report.copies(), "");
    };
  }

  default Finding followedBy(SurveyReport next) {
    return new Reported(
        next,
        this instanceof Reported(SurveyReport last, _)
            ? next.traffic().perSecondSince(last.traffic(), next.clockMs() - last.clockMs())
            : null);
  }
}
