package io.viewq.group.detector;

import java.nio.ByteBuffer;

/**
 * One node's sign of life to another.
 *
 * @param process drawn at random when the sender started
 * @param sentMillis by the sender's monotonic clock
 * @param echoMillis the {@code sentMillis} of the last heartbeat from the receiver, plus the time
 *     since it arrived; gives the round trip
 * @param hearsYou whether the sender has lately heard from the receiver
 */
public record Heartbeat(
    long process, long sentMillis, long echoMillis, boolean hearsYou, Health health) {
  /** The size of an encoded heartbeat. */
  public static final int BYTES = 3 * Long.BYTES + Short.BYTES;

  public byte[] encode() {
    int flags =
        (hearsYou ? 1 : 0)
            | (health.stuck() ? 2 : 0)
            | (health.diskLow() ? 4 : 0)
            | (health.logCrowded() ? 8 : 0)
            | health.diskShortage() << 4
            | (health.behind() ? 256 : 0);
    return ByteBuffer.allocate(BYTES)
        .putLong(process)
        .putLong(sentMillis)
        .putLong(echoMillis)
        .putShort((short) flags)
        .array();
  }

  /** Reads {@link #BYTES} bytes. */
  public static Heartbeat decode(ByteBuffer bytes) {
    long process = bytes.getLong();
    long sentMillis = bytes.getLong();
    long echoMillis = bytes.getLong();
    int flags = bytes.getShort();
    Health health =
        new Health(
            (flags & 2) != 0,
            (flags & 4) != 0,
            (flags & 8) != 0,
            flags >> 4 & 15,
            (flags & 256) != 0);
    return new Heartbeat(process, sentMillis, echoMillis, (flags & 1) != 0, health);
  }
}
