package io.viewq.bench;

import io.viewq.admin.local.Launcher;
import io.viewq.bench.load.ClosedLoop;
import io.viewq.bench.load.OpenLoop;
import io.viewq.bench.load.Queues;
import io.viewq.bench.load.Result;
import io.viewq.bench.load.Timing;
import io.viewq.bench.systems.Contender;
import java.nio.file.Path;

/** What is put on each system. */
enum Workload {
  MANY_QUEUES,
  ONE_QUEUE,
  FIXED_RATE;

  private static final int QUEUES = 64;
  private static final int SESSIONS = 16_384;
  private static final int RATE = 30_000;

  /** Runs it on a fresh cluster. */
  Result run(Contender contender, Launcher viewq, Path data, Timing timing) throws Exception {
    try (Queues queues = contender.start(viewq, data, this == ONE_QUEUE ? 1 : QUEUES)) {
      return switch (this) {
        case MANY_QUEUES -> ClosedLoop.run(queues, QUEUES, SESSIONS, timing);
        case ONE_QUEUE -> ClosedLoop.run(queues, 1, contender.sessionsForOneQueue(), timing);
        case FIXED_RATE -> OpenLoop.run(queues, QUEUES, RATE, timing);
      };
    }
  }
}
