package io.viewq.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Random;

/** Damages valid input a little, so that decoders get far into it before they meet the damage. */
public final class Mutations {
  private static final byte[] TELLING_BYTES = "{}[]\",:\\-0.eu% \r\n\0".getBytes(UTF_8);

  private Mutations() {}

  public static byte[] of(byte[] valid, Random random) {
    byte[] bytes = valid;
    for (int edits = 1 + random.nextInt(3); edits > 0 && bytes.length > 0; edits--) {
      int start = random.nextInt(bytes.length);
      int end = Math.min(bytes.length, start + random.nextInt(4));
      ByteArrayOutputStream edited = new ByteArrayOutputStream();
      edited.write(bytes, 0, start);
      switch (random.nextInt(4)) {
        case 0 -> edited.write(random.nextInt(256));
        case 1 -> edited.write(TELLING_BYTES[random.nextInt(TELLING_BYTES.length)]);
        case 2 -> edited.write(bytes, start / 2, (end - start / 2));
        default -> {}
      }
      edited.write(bytes, end, bytes.length - end);
      bytes = edited.toByteArray();
    }
    return bytes;
  }
}
