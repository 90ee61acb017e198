package io.viewq.group.detector;

import java.nio.ByteBuffer;

/**
 * One node's sign of life to another.
 *
 * @param own how far the sender has come
 * @param sentMillis by the sender's monotonic clock
 * @param echoMillis the {@code sentMillis} of the last heartbeat from the receiver, plus the time
 *     since it arrived; gives the round trip
 * @param hearsYou whether the sender has lately heard from the receiver
 * @param findsYouSlow whether the sender has judged the receiver {@link Pace#SLOW}
 * @param yours how far the sender has seen the receiver come
 * @param waits of the requests at the sender
 */
public record Heartbeat(
    Milestone own,
    long sentMillis,
    long echoMillis,
    boolean hearsYou,
    boolean findsYouSlow,
    Health health,
    Milestone yours,
    LinkReport links,
    Waits waits) {
  /** The size of an encoded heartbeat, but for its waits. */
  public static final int FIXED_BYTES =
      2 * Milestone.BYTES + 2 * Long.BYTES + Short.BYTES + LinkReport.BYTES;

  public byte[] encode() {
    int flags =
        (hearsYou ? 1 : 0)
            | (health.stuck() ? 2 : 0)
            | (health.diskLow() ? 4 : 0)
            | (health.logCrowded() ? 8 : 0)
            | health.diskShortage() << 4
            | (health.behind() ? 256 : 0)
            | (findsYouSlow ? 512 : 0)
            | (health.starved() ? 1024 : 0);
    ByteBuffer bytes = own.writeTo(ByteBuffer.allocate(FIXED_BYTES + waits.bytes()));
    bytes.putLong(sentMillis).putLong(echoMillis).putShort((short) flags);
    return waits.writeTo(links.writeTo(yours.writeTo(bytes))).array();
  }

  /** Reads to the buffer's end, and throws {@link java.nio.BufferUnderflowException} if cut. */
  public static Heartbeat decode(ByteBuffer bytes) {
    Milestone own = Milestone.readFrom(bytes);
    long sentMillis = bytes.getLong();
    long echoMillis = bytes.getLong();
    int flags = bytes.getShort();
    Health health =
        new Health(
            (flags & 2) != 0,
            (flags & 4) != 0,
            (flags & 8) != 0,
            flags >> 4 & 15,
            (flags & 256) != 0,
            (flags & 1024) != 0);
    return new Heartbeat(
        own,
        sentMillis,
        echoMillis,
        (flags & 1) != 0,
        (flags & 512) != 0,
        health,
        Milestone.readFrom(bytes),
        LinkReport.readFrom(bytes),
        Waits.readFrom(bytes));
  }
}
