package io.viewq.group.detector;

import java.nio.ByteBuffer;

/**
 * What a {@link Heartbeat} says of its sender's links. Rates are in bytes a second.
 *
 * @param receivedBytes all that the sender has got from the receiver
 * @param paddingBytes all the padding for which the sender has asked the receiver
 * @param isYourDataLate whether the receiver's messages wait long on their way to the sender
 * @param nearestMillis the least delay with which any peer answers the sender
 * @param fullRate what the sender's full links carry together, while it asks the receiver for a
 *     {@link SpeedTrial}; or else 0
 * @param testedRate a rate of which they have just been shown to carry twice as much, or else 0
 * @param areSlow whether the sender has judged itself {@link Pace#SLOW_LINKS}
 */
public record LinkReport(
    long receivedBytes,
    long paddingBytes,
    boolean isYourDataLate,
    short nearestMillis,
    int fullRate,
    int testedRate,
    boolean areSlow) {

  public static final LinkReport NONE = new LinkReport(0, 0, false, (short) 0, 0, 0, false);

  static final int BYTES = 2 * Long.BYTES + Short.BYTES + 2 * Integer.BYTES + 2;

  ByteBuffer writeTo(ByteBuffer bytes) {
    bytes.putLong(receivedBytes).putLong(paddingBytes).put((byte) (isYourDataLate ? 1 : 0));
    bytes.putShort(nearestMillis).putInt(fullRate).putInt(testedRate);
    return bytes.put((byte) (areSlow ? 1 : 0));
  }

  static LinkReport readFrom(ByteBuffer bytes) {
    return new LinkReport(
        bytes.getLong(),
        bytes.getLong(),
        bytes.get() != 0,
        bytes.getShort(),
        bytes.getInt(),
        bytes.getInt(),
        bytes.get() != 0);
  }
}
