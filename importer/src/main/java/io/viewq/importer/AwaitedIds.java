package io.viewq.importer;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What is known of each id in the rows' {@code after}. It keeps nine bytes for each. Two ids share
 * a hash in about one of 4,000 files of 100 million steps.
 */
final class AwaitedIds {
  enum Standing {
    /** No row has been met that has it or waits for it. */
    UNMET,
    /** A row waits for it, and no row above has it. */
    OUTSIDE,
    /** Neither the file nor the zone has it. */
    UNKNOWN,
    /** It is completed, or nothing is known that would keep it from that. */
    EXPECTED,
    /** It is cancelled or about to be, or will be along with such a task. */
    CALLED_OFF,
    /** It is dead, or waits for a dead task. */
    STALLED,
    /** Its row was left out: other work has the id, or that of a row before it. */
    LEFT_OUT
  }

  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final Standing[] STANDINGS = Standing.values();

  private long[] hashes = new long[1 << 10];
  private int count;
  private final byte[] standings;

  AwaitedIds(Spool spool) throws IOException, InterruptedException {
    if (spool.hasSteps()) {
      spool.forEachRow((to, row) -> row.task().getAfterList().forEach(id -> add(to.zone(), id)));
    }
    sortAndDropRepeats();
    standings = new byte[count];
  }

  /** An id for which no row waits is always {@code UNMET}. */
  Standing of(String zone, String id) {
    int place = placeOf(zone, id);
    return place < 0 ? Standing.UNMET : STANDINGS[standings[place]];
  }

  /** Ignores an id for which no row waits. */
  @SuppressWarnings("EnumOrdinal") // It never leaves this object.
  void set(String zone, String id, Standing standing) {
    int place = placeOf(zone, id);
    if (place >= 0) {
      standings[place] = (byte) standing.ordinal();
    }
  }

  boolean hasAny(Standing standing) {
    return IntStream.range(0, count).anyMatch(place -> STANDINGS[standings[place]] == standing);
  }

  private void add(String zone, String id) {
    if (count == hashes.length) {
      sortAndDropRepeats();
      if (count > hashes.length / 2) {
        hashes = Arrays.copyOf(hashes, hashes.length + hashes.length / 2);
      }
    }
    hashes[count++] = hash(zone, id);
  }

  private void sortAndDropRepeats() {
    Arrays.sort(hashes, 0, count);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (kept == 0 || hashes[i] != hashes[kept - 1]) {
        hashes[kept++] = hashes[i];
      }
    }
    count = kept;
  }

  private int placeOf(String zone, String id) {
    return Arrays.binarySearch(hashes, 0, count, hash(zone, id));
  }

  private static long hash(String zone, String id) {
    return HASHER.hashStream().putString(zone).putString(id).getAsLong();
  }
}
