package io.viewq.node.standby;

import io.viewq.group.Clock;

/**
 * Holds what a standby pulls to its rate, with two buckets of tokens. Everything is charged to one,
 * on which snapshots wait. Entries wait only on the other, so a snapshot gets what they leave.
 */
final class UplinkBudget {
  /** What an idle link saves up, and what one request for entries may take. */
  private static final int BURST_MILLIS = 250;

  /** A request for chunks must outlast several round trips, as it is the only one under way. */
  private static final int CHUNKS_MILLIS = 1_000;

  /** The headers of TLS, TCP and IP add this share to each answer, and this much. */
  private static final int HEADERS_SHARE = 20;

  private static final int HEADER_BYTES = 100;

  /** The kernel sends this much faster than the rate, which makes up for the round trips. */
  private static final double PACE_FACTOR = 1.1;

  private final Clock clock;
  private long bytesPerSecond;
  private double allBytes;
  private double entryBytes;
  private long refilledAtMillis;

  UplinkBudget(Clock clock) {
    this.clock = clock;
    this.refilledAtMillis = clock.monotonicMillis();
  }

  void setRate(long newBytesPerSecond) {
    refill();
    bytesPerSecond = newBytesPerSecond;
  }

  /** Returns how fast one connection may send. */
  long paceBytesPerSecond() {
    return (long) (PACE_FACTOR * bytesPerSecond);
  }

  /** Returns how much of the link one request may take. */
  long requestBytes(boolean isSnapshot) {
    return bytesPerSecond * (isSnapshot ? CHUNKS_MILLIS : BURST_MILLIS) / 1_000;
  }

  boolean allows(boolean isSnapshot) {
    refill();
    return (isSnapshot ? allBytes : entryBytes) >= 0;
  }

  /** Charges a request with the size that its answer is likely to have. */
  void reserve(boolean isSnapshot, long bytes) {
    refill();
    allBytes -= bytes;
    entryBytes -= isSnapshot ? 0 : bytes;
  }

  /** Replaces that with the answer's real size. */
  void settle(boolean isSnapshot, long reservedBytes, long bytes) {
    reserve(isSnapshot, bytes + bytes / HEADERS_SHARE + HEADER_BYTES - reservedBytes);
  }

  private void refill() {
    long nowMillis = clock.monotonicMillis();
    double gainedBytes = (double) bytesPerSecond * (double) (nowMillis - refilledAtMillis) / 1_000;
    double mostBytes = (double) requestBytes(/* isSnapshot= */ false);
    refilledAtMillis = nowMillis;
    allBytes = Math.min(mostBytes, allBytes + gainedBytes);
    entryBytes = Math.min(mostBytes, entryBytes + gainedBytes);
  }
}
