package io.viewq.service;

import io.viewq.group.Invariant;
import java.util.Map;

/**
 * A bound on the number and size of waiting claims. They stay for a minute, so first come, first
 * served would let one zone keep all others out. A zone may therefore hold only so many times what
 * is still free. Alone it gets seven eighths, and several that want more end up with equal parts as
 * their waits are renewed. Any thread may call it.
 */
public final class WaitingClaimLimit {
  private static final int TIMES_WHAT_IS_FREE = 7;

  private static final class Usage {
    long count;
    long bytes;
  }

  private static final Usage UNUSED = new Usage();

  private final long maxCount;
  private final long maxBytes;
  private final Usage all = new Usage();
  private final Map<String, Usage> byZone = new ShrinkingMap<>();

  public WaitingClaimLimit(long maxCount, long maxBytes) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
  }

  /** Returns a room in which one zone alone can have this much. */
  static WaitingClaimLimit givingOneZone(long count, long bytes) {
    return new WaitingClaimLimit(
        count + count / TIMES_WHAT_IS_FREE, bytes + bytes / TIMES_WHAT_IS_FREE);
  }

  public synchronized boolean hasRoomFor(String zone) {
    return mayGrow(byZone.getOrDefault(zone, UNUSED));
  }

  /** Whether it is so full that some zone may be refused. */
  synchronized boolean isCrowded() {
    return !mayGrow(all);
  }

  public void take(String zone, int bytes) {
    add(zone, 1, bytes);
  }

  /** Takes the room if the zone may have more, and returns whether it did. */
  synchronized boolean tryToTake(String zone, int bytes) {
    boolean hasRoom = hasRoomFor(zone);
    if (hasRoom) {
      take(zone, bytes);
    }
    return hasRoom;
  }

  public void giveBack(String zone, int bytes) {
    add(zone, -1, -bytes);
  }

  private boolean mayGrow(Usage usage) {
    return usage.count < TIMES_WHAT_IS_FREE * (maxCount - all.count)
        && usage.bytes < TIMES_WHAT_IS_FREE * (maxBytes - all.bytes);
  }

  synchronized void add(String zone, int count, int bytes) {
    Usage usage = byZone.computeIfAbsent(zone, _ -> new Usage());
    usage.count += count;
    usage.bytes += bytes;
    all.count += count;
    all.bytes += bytes;
    Invariant.check(usage.count >= 0, "a waiting claim gave back room that it did not have");
    if (usage.count == 0) {
      byZone.remove(zone);
    }
  }
}
