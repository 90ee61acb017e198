package io.viewq.server.config;

/**
 * How much of its machine a node uses.
 *
 * @param cacheBytes heap for cached rows, shared out among the node's groups
 */
public record Sizing(int applyThreads, int clientThreads, long cacheBytes) {
  /** More threads than this would each get smaller batches, and wake more often for them. */
  private static final int MOST_THREADS = 4;

  public Sizing {
    if (applyThreads < 1 || clientThreads < 1) {
      throw new ConfigException("a node needs at least one apply thread and one client thread");
    }
  }

  /** Returns the heap for requests under way, over all groups: as much as for cached rows. */
  public long requestBytes() {
    return cacheBytes;
  }

  /**
   * Fits the JVM's cores and heap. The properties {@code viewq.applyThreads} and {@code
   * viewq.clientThreads} override the numbers of threads.
   */
  public static Sizing ofThisMachine() {
    Runtime runtime = Runtime.getRuntime();
    int threads = Math.clamp(runtime.availableProcessors() / 2, 1, MOST_THREADS);
    return new Sizing(
        Integer.getInteger("viewq.applyThreads", threads),
        Integer.getInteger("viewq.clientThreads", threads),
        runtime.maxMemory() / 8);
  }
}
