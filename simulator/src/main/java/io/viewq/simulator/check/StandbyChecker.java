package io.viewq.simulator.check;

import io.viewq.group.Checkpoint;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.CopyClaims;
import io.viewq.simulator.observe.Observation.CopyReached;
import io.viewq.simulator.observe.Observation.CopyStopped;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.ReplicaId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A standby's copy holds a prefix of its group's history, computes what the replicas do, and does
 * not understate its lag.
 */
final class StandbyChecker extends Checker {
  /** A replica that has lost its group calls itself serving for a little longer. */
  private static final long SERVING_SLACK_MILLIS = 3_000;

  private final Map<ReplicaId, Checkpoint> running = new LinkedHashMap<>();

  /** A copy may have a stable entry before any replica has delivered it. */
  private final List<CopyReached> ahead = new ArrayList<>();

  StandbyChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case CopyReached reached -> take(reached);
      case CopyStopped(var copy) -> running.remove(copy);
      case CopyClaims claims -> check(claims);
      case Delivered _, ViewDelivered _ -> ahead.removeIf(this::judge);
      default -> {}
    }
  }

  private void take(CopyReached reached) {
    Checkpoint before = running.put(reached.copy(), reached.after());
    require(
        reached.by() != CopyReached.By.ENTRY
            || (before != null && reached.after().index() == before.index() + 1),
        "a copy skipped or repeated an entry",
        reached.copy(),
        reached.after());
    if (!judge(reached)) {
      ahead.add(reached);
    }
  }

  /** Returns false if the group has yet to get that far. The digest covers all earlier entries. */
  private boolean judge(CopyReached reached) {
    int group = reached.copy().group();
    Checkpoint copied = reached.after();
    if (copied.position() > history.head(group).position()) {
      return false;
    }
    Checkpoint delivered = history.stepAt(group, copied.position()).after();
    require(
        delivered.equals(copied),
        "a copy holds what its group never delivered",
        reached.copy(),
        copied,
        delivered);
    return true;
  }

  private void check(CopyClaims claims) {
    require(!claims.isFaulty(), "a copy's digests differ from a replica's", claims.copy());
    long asOfMillis = history.nowMillis() - claims.lagMillis() - SERVING_SLACK_MILLIS;
    Checkpoint due = history.headAt(claims.copy().group(), asOfMillis);
    require(claims.index() >= due.index(), "a copy understates its lag", claims, due);
  }

  boolean areCopiesLevel() {
    return running.entrySet().stream()
        .allMatch(it -> it.getValue().position() == history.head(it.getKey().group()).position());
  }

  @Override
  void finish() {
    ahead.removeIf(this::judge);
    require(ahead.isEmpty(), "a copy holds what its group never delivered", ahead);
  }
}
