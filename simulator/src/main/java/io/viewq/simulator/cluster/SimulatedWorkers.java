package io.viewq.simulator.cluster;

import io.viewq.loop.Strand;
import io.viewq.loop.ThreadProgress;
import io.viewq.loop.Workers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One apply thread, which gives turns in the order in which they were asked for. */
final class SimulatedWorkers implements Workers, Workers.Activity {
  private final Lane lane;
  private final ThreadProgress progress = new ThreadProgress();
  private final Set<Strand> waiting = new HashSet<>();

  SimulatedWorkers(Lane lane) {
    this.lane = lane;
  }

  @Override
  public void schedule(Strand strand, Haste haste) {
    if (waiting.add(strand)) {
      lane.execute(
          () -> {
            waiting.remove(strand);
            strand.takeTurn(haste, progress);
          });
    }
  }

  @Override
  public List<Activity> activities() {
    return List.of(this);
  }

  @Override
  public long progress() {
    return progress.steps();
  }

  @Override
  public boolean isBusy() {
    return !waiting.isEmpty();
  }
}
