package io.viewq.bench.load;

import io.viewq.bench.load.Queues.Session;
import org.HdrHistogram.Histogram;

/** Every session repeats enqueue, claim and complete, as fast as they are confirmed. */
public final class ClosedLoop {
  private ClosedLoop() {}

  public static Result run(Queues queues, int queueCount, int sessions, Timing timing)
      throws Exception {
    Load load = new Load(queues);
    for (Session session : load.open(sessions, queueCount)) {
      load.repeat(
          () -> {
            load.enqueue(session);
            if (load.claim(session)) {
              load.complete(session);
            }
          });
    }
    Thread.sleep(timing.warmup());
    Load.Mark start = load.mark();
    Thread.sleep(timing.measured());
    return load.finish(start, new Histogram(1));
  }
}
