package io.viewq.group.detector;

import java.nio.ByteBuffer;

/**
 * What a {@link Heartbeat} says of its sender's links.
 *
 * @param nearestMillis the least delay with which any peer answers the sender
 */
public record LinkReport(short nearestMillis) {
  public static final LinkReport NONE = new LinkReport((short) 0);

  // Release 0.4.0 has the fields of its speed trials here. Zeros ask it for nothing.
  private static final byte[] FIRST_GAP = new byte[17];
  private static final byte[] SECOND_GAP = new byte[9];

  static final int BYTES = FIRST_GAP.length + Short.BYTES + SECOND_GAP.length;

  ByteBuffer writeTo(ByteBuffer bytes) {
    return bytes.put(FIRST_GAP).putShort(nearestMillis).put(SECOND_GAP);
  }

  static LinkReport readFrom(ByteBuffer bytes) {
    byte[] own = new byte[BYTES];
    bytes.get(own);
    return new LinkReport(ByteBuffer.wrap(own).getShort(FIRST_GAP.length));
  }
}
