package io.viewq.simulator.clients;

import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.SplittableRandom;

/** Payloads that take their whole size in a log and on a link, since they do not compress. */
public final class Noise {
  private Noise() {}

  /** Returns a JSON string of so many characters, the same for the same seed. */
  public static ByteString payload(int characters, long seed) {
    byte[] noise = new byte[characters];
    new SplittableRandom(seed).nextBytes(noise);
    String text = Base64.getEncoder().encodeToString(noise).substring(0, characters);
    return ByteString.copyFromUtf8('"' + text + '"');
  }
}
