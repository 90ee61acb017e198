package io.viewq.simulator.cluster;

import io.viewq.loop.Alarms;
import io.viewq.simulator.check.CheckFailure;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The host's deadlines for requests. They are for a dispatcher that cannot run, and would otherwise
 * hide one that has lost a request. So one that expires without such a fault fails the run.
 */
record SimulatedDeadlines(SimulatedProcess process, Lane lane) implements Alarms {
  @Override
  public Alarm set(long delayMillis, Runnable task) {
    long setMillis = process.node.world.scheduler().nowMillis();
    AtomicBoolean isCancelled = new AtomicBoolean();
    lane.after(
        delayMillis,
        () -> {
          if (!isCancelled.get()) {
            expire(setMillis, task);
          }
        });
    return () -> isCancelled.set(true);
  }

  private void expire(long setMillis, Runnable task) {
    if (process.couldApplySince(setMillis)) {
      throw new CheckFailure(
          "a request got no reply from its dispatcher",
          "%s took it at %d ms".formatted(process.node.id(), setMillis));
    }
    process.node.world.trace().reach("request held up");
    task.run();
  }
}
