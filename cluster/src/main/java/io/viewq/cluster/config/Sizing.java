package io.viewq.cluster.config;

import java.util.OptionalLong;

/** How much of its machine a node uses. */
public record Sizing(int applyThreads, int clientThreads, int handshakeThreads, MemoryPlan memory) {
  /** These sleep until they are needed, and this many keep up with one ordering thread. */
  private static final int MOST_APPLY_THREADS = 4;

  /** More threads than this would each get smaller batches, and wake more often for them. */
  private static final int MOST_CLIENT_THREADS = 2;

  /** More would greet a dead node's devices no sooner, and take cores from the other devices. */
  private static final int MOST_HANDSHAKE_THREADS = 4;

  private static final int LEAST_LOG_KIBIBYTES = 256;

  public Sizing {
    if (applyThreads < 1 || clientThreads < 1 || handshakeThreads < 1) {
      throw new ConfigException("a node needs at least one thread of each kind");
    }
  }

  /** Returns the log's soft budget, if the property {@code viewq.logKiB} sets one. */
  public static OptionalLong logBytes() {
    Integer kibibytes = Integer.getInteger("viewq.logKiB");
    if (kibibytes != null && kibibytes < LEAST_LOG_KIBIBYTES) {
      throw new ConfigException("viewq.logKiB must be at least " + LEAST_LOG_KIBIBYTES);
    }
    return kibibytes == null ? OptionalLong.empty() : OptionalLong.of((long) kibibytes << 10);
  }

  /**
   * Fits the JVM's cores and heap. The properties {@code viewq.applyThreads}, {@code
   * viewq.clientThreads} and {@code viewq.handshakeThreads} override the numbers of threads.
   */
  public static Sizing ofThisMachine() {
    Runtime runtime = Runtime.getRuntime();
    int half = Math.max(1, runtime.availableProcessors() / 2);
    return new Sizing(
        Integer.getInteger("viewq.applyThreads", Math.min(half, MOST_APPLY_THREADS)),
        Integer.getInteger("viewq.clientThreads", Math.min(half, MOST_CLIENT_THREADS)),
        Integer.getInteger("viewq.handshakeThreads", Math.min(half, MOST_HANDSHAKE_THREADS)),
        MemoryPlan.ofThisProcess());
  }
}
