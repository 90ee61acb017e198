package io.viewq.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Base64;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;

/** A task's payload: a JSON string of 128 bytes, with the task's number and then random text. */
public final class Payloads {
  public static final int BYTES = 128;
  private static final int DIGITS = 16;

  private Payloads() {}

  public static byte[] of(long task) {
    byte[] random = new byte[BYTES * 3 / 4];
    ThreadLocalRandom.current().nextBytes(random);
    byte[] payload = Base64.getEncoder().encode(random);
    System.arraycopy(HexFormat.of().toHexDigits(task).getBytes(US_ASCII), 0, payload, 1, DIGITS);
    payload[0] = '"';
    payload[BYTES - 1] = '"';
    return payload;
  }

  public static long taskOf(byte[] payload) {
    return HexFormat.fromHexDigitsToLong(new String(payload, 1, DIGITS, US_ASCII));
  }
}
