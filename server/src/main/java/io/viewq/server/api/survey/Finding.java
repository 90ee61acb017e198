package io.viewq.server.api.survey;

/** What a survey knows of one node. */
sealed interface Finding {
  /** The node's turn has not come yet, in a cluster that takes several rounds. */
  record Unasked() implements Finding {}

  record Failed(String problem) implements Finding {}

  /** A report, and the rates since the one before it. */
  record Reported(Report report, Traffic rates) implements Finding {}

  default Finding followedBy(Report next) {
    return new Reported(
        next,
        this instanceof Reported(Report last, _)
            ? next.traffic().perSecondSince(last.traffic(), next.clockMs() - last.clockMs())
            : Traffic.NONE);
  }
}
