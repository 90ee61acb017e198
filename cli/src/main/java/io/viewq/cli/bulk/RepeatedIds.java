package io.viewq.cli.bulk;

import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Finds the rows that reuse an earlier row's id. The cluster would pass over them just as it does
 * over a rerun's, so only the importer can tell. It keeps eight bytes for each id, and looks at the
 * ids themselves only where two hashes agree.
 */
final class RepeatedIds {
  /** Bounds the second look, if much of the file is repeated. */
  private static final int MAX_SUSPECTS = 100_000;

  private static final long FNV_OFFSET = 0xCBF29CE484222325L;
  private static final long FNV_PRIME = 0x100000001B3L;

  private final LongStream.Builder hashes = LongStream.builder();

  /** An id is unique within its zone. No name has a line break. */
  static String nameOf(Destination destination, NewTask task) {
    return destination.zone() + '\n' + task.getId();
  }

  static long hashOf(String name) {
    long hash = FNV_OFFSET;
    for (int i = 0; i < name.length(); i++) {
      hash = (hash ^ name.charAt(i)) * FNV_PRIME;
    }
    return hash;
  }

  void add(long hash) {
    hashes.add(hash);
  }

  void report(Spool spool, BadRows bad) throws IOException, InterruptedException {
    Set<Long> suspects = suspects();
    if (suspects.isEmpty()) {
      return;
    }
    Map<String, Long> lines = new HashMap<>();
    spool.forEach(
        batch -> {
          for (Batch.Row row : batch.rows()) {
            NewTask task = row.task();
            String name = nameOf(batch.destination(), task);
            Long other =
                task.hasId() && suspects.contains(hashOf(name))
                    ? lines.putIfAbsent(name, row.line())
                    : null;
            if (other != null) {
              bad.add(
                  Math.max(other, row.line()),
                  "Line %d has the id '%s' too, in the same zone. Change or remove one."
                      .formatted(Math.min(other, row.line()), task.getId()));
            }
          }
        });
  }

  private Set<Long> suspects() {
    long[] sorted = hashes.build().toArray();
    Arrays.parallelSort(sorted);
    Set<Long> suspects = new HashSet<>();
    for (int i = 1; i < sorted.length && suspects.size() < MAX_SUSPECTS; i++) {
      if (sorted[i] == sorted[i - 1]) {
        suspects.add(sorted[i]);
      }
    }
    return suspects;
  }
}
