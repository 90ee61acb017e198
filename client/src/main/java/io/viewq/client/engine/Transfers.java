package io.viewq.client.engine;

import io.viewq.client.io.Frame;

/**
 * Follows the large frames on one connection. On a slow link they take many hedge delays and hold
 * up all behind them, and each further copy would only take its share of the link.
 */
final class Transfers {
  private static final int LARGE_BYTES = 32 << 10;

  // TCP repairs a few losses in a row within this.
  private static final long STALL_MILLIS = 1_000;
  private static final long LONGEST_STALL_MILLIS = 30_000;

  private final Flow upload = new Flow();
  private final Flow download = new Flow();
  private long lastLargeId;
  private long lastLargeNumber;
  private long movedAt = Long.MIN_VALUE;

  /** Takes the frame's number on the connection. */
  void onSent(Frame frame, long number, long now) {
    if (frame.size() >= LARGE_BYTES) {
      lastLargeId = frame.id();
      lastLargeNumber = number;
      if (!upload.isActive) {
        upload.begin(now);
      }
    }
  }

  void onRoom(long now) {
    movedAt = now;
    upload.movedAt = now;
  }

  void onPartOfFrame(int frameBytes, long now) {
    if (frameBytes >= LARGE_BYTES) {
      movedAt = now;
      download.movedAt = now;
      if (!download.isActive) {
        download.begin(now);
      }
    }
  }

  /** Takes the number of a message that the reply shows to have arrived, or else 0. */
  void onReply(long id, long arrivedNumber, long now) {
    download.isActive = false;
    if (upload.isActive) {
      movedAt = now;
      upload.begin(now);
      upload.isActive = id != lastLargeId && arrivedNumber < lastLargeNumber;
    }
  }

  /** Returns when the connection was last seen to be busy with many bytes. */
  long movedAt() {
    return movedAt;
  }

  /** Returns until when a large frame counts as on its way, if nothing more is seen of it. */
  long underWayUntil() {
    return Math.max(upload.stalledAt(), download.stalledAt());
  }

  private static final class Flow {
    boolean isActive;
    long beganAt;
    long movedAt;

    void begin(long now) {
      isActive = true;
      beganAt = now;
      movedAt = now;
    }

    /** The longer it has taken, the slower the link, and the longer its buffers hide progress. */
    long stalledAt() {
      return isActive
          ? movedAt + Math.min(LONGEST_STALL_MILLIS, STALL_MILLIS + movedAt - beganAt)
          : Long.MIN_VALUE;
    }
  }
}
