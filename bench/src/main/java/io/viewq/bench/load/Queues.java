package io.viewq.bench.load;

import java.io.IOException;
import java.time.Duration;

/** Some queues of a running system, each replicated on all of its five servers. */
public interface Queues extends AutoCloseable {
  int NODES = 5;
  int CONNECTIONS = 4 * NODES;
  Duration TIMEOUT = Duration.ofSeconds(10);

  /** One client, with one request in flight. A call throws unless it is confirmed in time. */
  interface Session {
    long NO_TASK = -1;

    void enqueue(long task) throws Exception;

    /** Returns the number in the claimed task's {@link Payloads payload}, or {@link #NO_TASK}. */
    long claim() throws Exception;

    /** Completes the task that was claimed last. */
    void complete() throws Exception;
  }

  /** Opens a session, on one of the {@link #CONNECTIONS} that all sessions share. */
  Session open(int queue, int connection) throws Exception;

  /** Returns the CPU time that the servers have used. */
  Duration serverCpu() throws IOException;

  /** Whether the servers confirm completions. Those that they do not confirm are not counted. */
  default boolean confirmsCompletions() {
    return true;
  }

  /** Stops the servers, and deletes their data. */
  @Override
  void close() throws IOException;
}
