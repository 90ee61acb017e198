package io.viewq.cluster.config;

import io.viewq.storage.store.StoreMemory;

/**
 * How a node divides its heap. Whatever grows with the number of groups, connections or requests is
 * charged to one of these shares, which all of those draw on together. They leave about a quarter
 * for idle connections, the request that each thread is working on, and the collector.
 *
 * @param storeBytes what the store has of the heap. The shares are parts of the rest
 */
public record MemoryPlan(long heapBytes, long storeBytes) {
  /** For a node that has only a part of its process's heap. */
  public MemoryPlan(long heapBytes) {
    this(heapBytes, 0);
  }

  public static MemoryPlan ofThisProcess() {
    return new MemoryPlan(Runtime.getRuntime().maxMemory(), StoreMemory.hashCacheBytes());
  }

  /**
   * Rows that are cached or unwritten. A deep backlog keeps it full, and gains nothing from more.
   */
  public long rowBytes() {
    return Math.min(320L << 20, sixtyFourths(8));
  }

  /** Requests that no dispatcher has seen yet. */
  public long arrivalBytes() {
    return sixtyFourths(2);
  }

  /**
   * Requests that the dispatchers have under way. Waiting claims have as much again, and those that
   * wait at other nodes an eighth of that.
   */
  public long requestBytes() {
    return sixtyFourths(8);
  }

  /** What the groups together may have under way when the share for requests is used up. */
  public long assuredRequestBytes() {
    return sixtyFourths(4);
  }

  /**
   * Large requests in flight, with their answers. It is small because each of a group's replicas
   * copies them many times over, and so takes in as much from each of its neighbours.
   */
  public long largeInFlightBytes() {
    return sixtyFourths(1) / 3;
  }

  /**
   * Requests that are being passed to other nodes. Waiting claims that are, and replies to other
   * nodes, each have as much again.
   */
  public long relayedBytes() {
    return sixtyFourths(2);
  }

  /** Searches and reads of the feed of many zones. Those that wait have as much again. */
  public long gatheringBytes() {
    return sixtyFourths(1);
  }

  /** What searches have found in some groups, while they ask the next. */
  public long searchBytes() {
    return sixtyFourths(1) / 2;
  }

  /** Replies that wait for the thread that sends them to a client. */
  public long replyBytes() {
    return sixtyFourths(4);
  }

  /** The newest entries of the groups' logs. */
  public long tailBytes() {
    return sixtyFourths(3);
  }

  /** Entries on their way to the dispatchers. */
  public long deliveryBytes() {
    return sixtyFourths(2);
  }

  /** Entries that are being read from the log for other nodes. */
  public long peerReadBytes() {
    return sixtyFourths(1);
  }

  /** Entries and chunks that a standby's copies have asked for. */
  public long standbyBytes() {
    return sixtyFourths(1);
  }

  /** Large requests that have come in slices, and have yet to be ordered. */
  public long preloadBytes() {
    return sixtyFourths(1);
  }

  /** Entries that wait for the disk. */
  public long unsyncedBytes() {
    return sixtyFourths(1);
  }

  /** Unfinished requests and unread replies. These lie outside the heap, in direct buffers. */
  public long socketBytes() {
    return Math.min(256L << 20, heapBytes / 4);
  }

  /** Returns how many clients may be connected. An idle connection takes about 2 KiB. */
  public long connections() {
    return heapBytes / (12 << 10);
  }

  private long sixtyFourths(int count) {
    return (heapBytes - storeBytes) / 64 * count;
  }
}
