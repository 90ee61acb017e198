package io.viewq.importer;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Finds the rows that reuse an earlier row's id, which the cluster would pass over just as it does
 * over a rerun's, and those that spell a lock, zone or queue in a second way, which would make two
 * of it. It keeps eight bytes for each id and lock, and looks at the names themselves only where
 * two hashes agree.
 */
final class Clashes {
  /** Bounds the second look, if much of the file is repeated. */
  private static final int MAX_SUSPECTS = 100_000;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /**
   * A lock's hash ends in these bits of its spelling's, so that sorting brings spellings together.
   */
  private static final long SPELLING_BITS = 0xFF_FFFF;

  /** What is kept of a row. The id's hash is 0 if the row has none. */
  record Hashes(long id, List<Long> locks) {}

  /** Names clash only if these are equal. The zone is empty for the names of zones and queues. */
  private record Look(Field field, String zone, String text) {
    long hash() {
      return HASHER.hashStream().putString(zone).putString(text).getAsLong();
    }
  }

  private record Use(String name, long line) {}

  private final boolean trustsNames;
  private final BadRows bad;
  private final LongStream.Builder ids = LongStream.builder();
  private final LongStream.Builder locks = LongStream.builder();
  private final Map<Look, Use> firstUses = new HashMap<>();
  private final Set<List<String>> tags = new HashSet<>();

  Clashes(boolean trustsNames, BadRows bad) {
    this.trustsNames = trustsNames;
    this.bad = bad;
  }

  /** Any thread may call this. */
  Hashes hashesOf(String zone, NewTask task) {
    return new Hashes(
        task.hasId() ? look(Field.ID, zone, task.getId()).hash() : 0,
        hashesOfLocks(zone, LockFields.of(task)));
  }

  private List<Long> hashesOfLocks(String zone, List<String> names) {
    Long[] hashes = new Long[names.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] =
          (look(Field.LOCK, zone, names.get(i)).hash() & ~SPELLING_BITS)
              | (HASHER.hashCharsToLong(names.get(i)) & SPELLING_BITS);
    }
    return List.of(hashes);
  }

  /** The same for a row that can clash only with one of the very same id. */
  static Hashes hashesOfLiteral(String zone, NewTask task) {
    return new Hashes(task.hasId() ? new Look(Field.ID, zone, task.getId()).hash() : 0, List.of());
  }

  void add(Hashes row) {
    if (row.id() != 0) {
      ids.add(row.id());
    }
    for (long lock : row.locks()) {
      locks.add(lock);
    }
  }

  /** Takes a queue that no earlier row went to. */
  void add(Destination destination, long line) {
    compare(look(Field.ZONE, "", destination.zone()), new Use(destination.zone(), line));
    compare(look(Field.QUEUE, "", destination.queue()), new Use(destination.queue(), line));
  }

  /**
   * A recall would miss the rows whose tag is spelt otherwise. Tags are few, so they are kept
   * whole.
   */
  void addTag(String zone, NewTask task, long line) {
    if (task.hasTag() && tags.size() < MAX_SUSPECTS && tags.add(List.of(zone, task.getTag()))) {
      compare(look(Field.TAG, zone, task.getTag()), new Use(task.getTag(), line));
    }
  }

  void report(Spool spool) throws IOException, InterruptedException {
    Set<Long> suspectIds = suspects(ids, 0);
    Set<Long> suspectLocks = suspects(locks, SPELLING_BITS);
    if (suspectIds.isEmpty() && suspectLocks.isEmpty()) {
      return;
    }
    spool.forEach(
        batch -> {
          String zone = batch.destination().zone();
          for (Batch.Row row : batch.rows()) {
            NewTask task = row.task();
            Hashes hashes = hashesOf(zone, task);
            if (suspectIds.contains(hashes.id())) {
              compare(look(Field.ID, zone, task.getId()), new Use(task.getId(), row.line()));
            }
            List<String> names = LockFields.of(task);
            for (int i = 0; i < names.size(); i++) {
              if (suspectLocks.contains(hashes.locks().get(i) & ~SPELLING_BITS)) {
                compare(look(Field.LOCK, zone, names.get(i)), new Use(names.get(i), row.line()));
              }
            }
          }
        });
  }

  /** Generated ids may differ only in letter case, but other names that do are slips. */
  private Look look(Field field, String zone, String name) {
    if (trustsNames) {
      return new Look(field, zone, name);
    }
    if (field == Field.ID) {
      return new Look(field, zone, Spelling.appearance(name));
    }
    // Capitals come first, since more of them have a Latin twin, and ß has only SS.
    String text = Spelling.appearance(name.toUpperCase(Locale.ROOT).replace('İ', 'I'));
    int zeros = 0;
    while (text.startsWith("0", zeros)) {
      zeros++;
    }
    text = text.substring(zeros).replace(' ', '-').replace('_', '-');
    return new Look(field, zone, text);
  }

  private void compare(Look look, Use use) {
    Use other = firstUses.putIfAbsent(look, use);
    if (other == null) {
      return;
    }
    Use earlier = other.line() < use.line() ? other : use;
    Use later = other.line() < use.line() ? use : other;
    if (!other.name().equals(use.name())) {
      bad.add(
          later.line(),
          "Its %s '%s' looks like '%s' on line %d, but is spelt otherwise. Spell them alike, %s"
              .formatted(
                  look.field(),
                  later.name(),
                  earlier.name(),
                  earlier.line(),
                  Values.UNLESS_TRUSTED));
    } else if (look.field() == Field.ID) {
      bad.add(
          later.line(),
          "Line %d has the id '%s' too, in the same zone. Change or remove one, or give --keep with the column if it does not tell tasks apart."
              .formatted(earlier.line(), use.name()));
    }
  }

  /** Returns the hashes that agree but for these bits. If there are such bits, they must differ. */
  private static Set<Long> suspects(LongStream.Builder hashes, long spellingBits) {
    long[] sorted = hashes.build().toArray();
    Arrays.parallelSort(sorted);
    Set<Long> suspects = new HashSet<>();
    for (int i = 1; i < sorted.length && suspects.size() < MAX_SUSPECTS; i++) {
      long difference = sorted[i] ^ sorted[i - 1];
      if ((difference & ~spellingBits) == 0 && (difference != 0 || spellingBits == 0)) {
        suspects.add(sorted[i] & ~spellingBits);
      }
    }
    return suspects;
  }
}
