package io.viewq.fleet.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.viewq.fleet.link.Grant;
import io.viewq.fleet.link.Operation.NewTask;
import io.viewq.protocol.Limits;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Derives a task's payload and lock from its id, so that checking them takes no memory per task.
 *
 * @param prefix sets these locks apart from those of other zones and runs
 * @param payloadBytes the length of each payload, a JSON string, with its quotes
 * @param lockedShare the share of tasks that have a lock
 * @param locks how many different locks there are
 */
public record Catalog(String prefix, int payloadBytes, double lockedShare, int locks) {
  // Payloads are slices of random text, so that compression cannot flatter the servers' storage.
  private static final int OFFSETS = 1 << 22;
  private static final byte[] TEXT = randomText(OFFSETS + Limits.PAYLOAD_BYTES);

  NewTask task(String id) {
    SplittableRandom random =
        new SplittableRandom(((long) prefix.hashCode() << 32) ^ id.hashCode());
    return new NewTask(id, payload(random, payloadBytes), lock(random));
  }

  /** Returns a JSON string of random text, of the given length with its quotes. */
  public static byte[] payload(RandomGenerator random, int bytes) {
    int offset = random.nextInt(OFFSETS);
    byte[] payload = Arrays.copyOfRange(TEXT, offset, offset + bytes);
    payload[0] = '"';
    payload[bytes - 1] = '"';
    return payload;
  }

  boolean isIntact(Grant task) {
    NewTask original = task(task.id());
    return Arrays.equals(task.payload(), original.payload())
        && Objects.equals(task.lock(), original.lock());
  }

  private @Nullable String lock(SplittableRandom random) {
    return random.nextDouble() < lockedShare ? prefix + random.nextInt(locks) : null;
  }

  private static byte[] randomText(int length) {
    byte[] noise = new byte[length];
    new SplittableRandom(0).nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise).getBytes(US_ASCII);
  }
}
