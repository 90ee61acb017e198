package io.viewq.lab.check;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.lab.link.Operation.NewTask;
import io.viewq.protocol.Limits;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Derives all of a task from its number in its queue, and that number from its id. So checking a
 * task takes no memory, and a later run can check what an earlier one enqueued.
 */
public final class Catalog {
  /** In each queue. A zone's queues share their tags. */
  private static final int TASKS_PER_WAVE = 1_000;

  /** The most tasks that are on one pallet. */
  static final int LARGEST_PALLET = 4;

  // Payloads are slices of random text, so that compression cannot flatter the servers' storage.
  private static final int OFFSETS = 1 << 22;
  private static final byte[] TEXT = randomText(OFFSETS + Limits.PAYLOAD_BYTES);

  // Of the tasks with a lock. Six pallets in seven then have one task.
  private static final double SHARE_ON_SHARED_PALLETS = 1 / 3.0;
  private static final double MEAN_SHARED_PALLET = (2 + LARGEST_PALLET) / 2.0;
  private static final int ORDER_DIGITS = 8;
  private static final long UUID_VERSION_MASK = 0xF000;
  private static final long UUID_VERSION = 0x4000;
  private static final long UUID_VARIANT = 1L << 63;
  private static final long UUID_FREE_BITS = -1L >>> 2;

  /** Which tasks have the same lock. */
  public sealed interface Locks {}

  /** Tasks draw from so few locks, which the queues of a zone share. */
  public record Pool(String prefix, int size) implements Locks {}

  /**
   * Most locks have one task. The others have a few, which are neighbours in claim order, so that
   * claims meet held locks however deep the backlog is.
   */
  public record Pallets() implements Locks {}

  /** {@link Pallets}, each of which stands in one of so many aisles. Its tasks lock both. */
  public record Aisles(String prefix, int count) implements Locks {
    public static final int CAPACITY = 3;

    public String name(int number) {
      return prefix + number;
    }
  }

  /**
   * What a queue's tasks are like.
   *
   * @param payloadBytes the length of each payload, a JSON string, with its quotes
   * @param uuidShare the share of ids that are UUIDs; the others are numbered
   */
  public record Contents(
      int payloadBytes,
      int priorities,
      double uuidShare,
      double lockedShare,
      Locks locks,
      boolean hasTags) {}

  /** What is drawn for a task. Its payload begins at that offset in the random text. */
  record Traits(int payloadOffset, long priority, @Nullable String lock) {}

  /** The independent random choices that are made for each number. */
  private enum Choice {
    ID,
    CONTENTS,
    PALLET,
    UPDATE
  }

  private final String queue;
  private final String idPrefix;
  private final Contents contents;
  private final long salt;

  public Catalog(String zone, String queue, Contents contents) {
    this.queue = queue;
    idPrefix = queue + "-";
    this.contents = contents;
    salt = UUID.nameUUIDFromBytes((zone + "/" + queue).getBytes(UTF_8)).getMostSignificantBits();
  }

  /** Returns a JSON string of random text, of the given length with its quotes. */
  public static byte[] payload(RandomGenerator random, int bytes) {
    return payload(random.nextInt(OFFSETS), bytes);
  }

  private static byte[] payload(int offset, int bytes) {
    byte[] payload = Arrays.copyOfRange(TEXT, offset, offset + bytes);
    payload[0] = '"';
    payload[bytes - 1] = '"';
    return payload;
  }

  String queue() {
    return queue;
  }

  /** Whether a held task hides fewer than {@link #LARGEST_PALLET} others, all in its own queue. */
  boolean hidesFewTasks() {
    return contents.locks() instanceof Pallets;
  }

  @Nullable String aisleOf(@Nullable String pallet) {
    return pallet != null && contents.locks() instanceof Aisles aisles
        ? aisles.name(Math.floorMod(pallet.hashCode(), aisles.count()))
        : null;
  }

  private boolean hasPallets() {
    return !(contents.locks() instanceof Pool);
  }

  NewTask task(TaskNumber number) {
    Traits traits = traits(number);
    byte[] payload = payload(traits.payloadOffset(), contents.payloadBytes());
    String tag =
        contents.hasTags()
            ? "wave-" + number.series() + "-" + number.index() / TASKS_PER_WAVE
            : null;
    return new NewTask(
        id(number), payload, traits.priority(), traits.lock(), aisleOf(traits.lock()), tag);
  }

  /** Whether it is the task's payload, which this does not make again. */
  boolean isPayloadOf(Traits traits, byte[] seen) {
    int last = contents.payloadBytes() - 1;
    int offset = traits.payloadOffset();
    return seen.length == contents.payloadBytes()
        && seen[0] == '"'
        && seen[last] == '"'
        && Arrays.equals(seen, 1, last, TEXT, offset + 1, offset + last);
  }

  Traits traits(TaskNumber number) {
    SplittableRandom random = random(number.packed(), Choice.CONTENTS);
    int offset = random.nextInt(OFFSETS);
    if (hasPallets()) {
      long place = number.index() % LARGEST_PALLET;
      SplittableRandom shared = random(number.packed() - place, Choice.PALLET);
      if (shared.nextDouble() < onSharedPallets() * LARGEST_PALLET / MEAN_SHARED_PALLET
          && place < shared.nextInt(2, LARGEST_PALLET + 1)) {
        return new Traits(offset, shared.nextInt(contents.priorities()), pallet(shared));
      }
    }
    return new Traits(offset, random.nextInt(contents.priorities()), lock(random));
  }

  /** Every update of a task gives it this, so its priority shows whether it has had one. */
  long updatedPriority(TaskNumber number) {
    int priorities = Math.max(2, contents.priorities());
    int step = random(number.packed(), Choice.UPDATE).nextInt(1, priorities);
    return (traits(number).priority() + step) % priorities;
  }

  /** A UUID carries the number in its lower half, masked by a hash of its upper half. */
  String id(TaskNumber number) {
    SplittableRandom random = random(number.packed(), Choice.ID);
    if (random.nextDouble() < contents.uuidShare()) {
      long upper = (random.nextLong() & ~UUID_VERSION_MASK) | UUID_VERSION;
      return new UUID(upper, UUID_VARIANT | mask(number.packed(), upper)).toString();
    }
    String digits = Long.toString(number.index());
    String zeros = "0".repeat(Math.max(0, ORDER_DIGITS - digits.length()));
    return idPrefix + Integer.toString(number.series(), Character.MAX_RADIX) + "-" + zeros + digits;
  }

  /** Returns null if no task of this queue could have the id. */
  @Nullable TaskNumber numberOf(String id) {
    try {
      TaskNumber number = id.startsWith(idPrefix) ? ofOrder(id) : ofUuid(UUID.fromString(id));
      return id(number).equals(id) ? number : null;
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return null;
    }
  }

  private TaskNumber ofOrder(String id) {
    int dash = id.lastIndexOf('-');
    return new TaskNumber(
        Integer.parseInt(id, idPrefix.length(), dash, Character.MAX_RADIX),
        Long.parseLong(id, dash + 1, id.length(), 10));
  }

  private static TaskNumber ofUuid(UUID id) {
    return TaskNumber.unpack(mask(id.getLeastSignificantBits(), id.getMostSignificantBits()));
  }

  private static long mask(long bits, long upper) {
    return (bits ^ new SplittableRandom(upper).nextLong()) & UUID_FREE_BITS;
  }

  private @Nullable String lock(SplittableRandom random) {
    double left = (contents.lockedShare() - onSharedPallets()) / (1 - onSharedPallets());
    if (random.nextDouble() >= left) {
      return null;
    }
    return switch (contents.locks()) {
      case Pool(String prefix, int size) -> prefix + random.nextInt(size);
      case Pallets _, Aisles _ -> pallet(random);
    };
  }

  private double onSharedPallets() {
    return hasPallets() ? contents.lockedShare() * SHARE_ON_SHARED_PALLETS : 0;
  }

  private static String pallet(SplittableRandom random) {
    return "pallet-" + HexFormat.of().toHexDigits(random.nextLong());
  }

  @SuppressWarnings("EnumOrdinal") // Any distinct numbers would do.
  private SplittableRandom random(long packed, Choice choice) {
    return new SplittableRandom(salt + (packed << 2) + choice.ordinal());
  }

  private static byte[] randomText(int length) {
    byte[] noise = new byte[length];
    new SplittableRandom(0).nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise).getBytes(US_ASCII);
  }
}
