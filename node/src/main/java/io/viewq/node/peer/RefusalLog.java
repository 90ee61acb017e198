package io.viewq.node.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why connections are refused, for one thread, without letting redials fill the log. */
final class RefusalLog {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
  private static final long PERIOD_NANOS = SECONDS.toNanos(30);
  private static final int LINES_PER_PERIOD = 16;

  private final Set<String> logged = new HashSet<>();
  private long periodStartNanos = System.nanoTime();

  void log(String line) {
    if (System.nanoTime() - periodStartNanos > PERIOD_NANOS) {
      periodStartNanos = System.nanoTime();
      logged.clear();
    }
    if (logged.size() < LINES_PER_PERIOD && logged.add(line)) {
      LOG.warn("{}", line);
    }
  }
}
