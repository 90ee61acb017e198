package io.viewq.simulator.cluster;

import io.viewq.loop.Watchdog;
import io.viewq.simulator.check.CheckFailure;

/**
 * A host's watchdog is for a dispatcher that cannot run, and would otherwise hide one that has lost
 * a request. So a request that it answers without such a fault fails the run.
 */
record SimulatedWatchdog(SimulatedProcess process, Lane lane) implements Watchdog {
  @Override
  public void every(long periodMillis, Runnable task) {
    lane.after(
        periodMillis,
        () -> {
          task.run();
          every(periodMillis, task);
        });
  }

  @Override
  public void noteHeldUp(long millis) {
    long takenMillis = process.node.world.scheduler().nowMillis() - millis;
    if (process.couldApplySince(takenMillis)) {
      throw new CheckFailure(
          "a request got no reply from its dispatcher",
          "%s took it at %d ms".formatted(process.node.id(), takenMillis));
    }
    process.node.world.trace().reach("request held up");
  }
}
