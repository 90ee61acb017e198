package io.viewq.group;

/**
 * The heap that log entries may take, over all the replicas of one node. The windows of {@link
 * Tuning} are set for one busy group, and each may be overshot by the largest message, so those of
 * all groups add up to more than a heap. The replicas must all run on one thread.
 *
 * @param tails the newest entries of the logs. Beyond it, those that are stable and synced leave
 *     memory, and are read again when they are needed
 * @param deliveries entries that are being read for the applications, or that those have yet to
 *     apply
 * @param peerReads entries that are being read for other replicas
 */
public record EntryMemory(MemoryPool tails, MemoryPool deliveries, MemoryPool peerReads) {
  public EntryMemory(long tailBytes, long deliveryBytes, long peerReadBytes) {
    this(new MemoryPool(tailBytes), new MemoryPool(deliveryBytes), new MemoryPool(peerReadBytes));
  }
}
