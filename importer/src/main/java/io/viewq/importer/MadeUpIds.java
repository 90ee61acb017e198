package io.viewq.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.util.collection.LongObjectHashMap;
import io.viewq.protocol.wire.NewTask;
import io.viewq.state.hashing.JsonMeaning;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Names a row that has no id after the label, the row's queue and task, and its number among equal
 * rows. No other row has a part in it, so a file gets the same ids in any order, on any machine.
 * Nor has the order of its locks, or of the ids in its {@code after}. Without a label, today's
 * order would be dropped as a repeat of an equal one of yesterday.
 */
public final class MadeUpIds {
  private static final int ID_BYTES = 12;

  /**
   * The hashes of a row without an id.
   *
   * @param key is the same for rows that get the same id but for their number
   * @param asWritten leaves out the zone and the queue, unless the row itself gives them
   */
  record Hashes(long key, long asWritten) {}

  /**
   * A row's hashes.
   *
   * @param unsorted those that releases up to 0.5.0 made, if the row has a list that could differ
   */
  record RowHashes(Hashes sorted, @Nullable Hashes unsorted) {}

  private final String label;

  /** Unequal rows that share a key still get different ids. They only skip a number. */
  private final LongObjectHashMap<Integer> copies = new LongObjectHashMap<>();

  private final LongObjectHashMap<Integer> unsortedCopies = new LongObjectHashMap<>();

  /** By line, for the few rows that get another number if their lists are not sorted. */
  private final LongObjectHashMap<Integer> otherNumbers = new LongObjectHashMap<>();

  private long fileHash;
  private long unsortedFileHash;
  private long sumOfKeys;
  private boolean sortsLists = true;

  public MadeUpIds(String label) {
    this.label = Spelling.visible(label); // A script with CRLF would add a CR.
  }

  public boolean hasLabel() {
    return !label.isEmpty();
  }

  String label() {
    return label;
  }

  /** Queues keep this through upgrades, so it cannot change. */
  long labelHash() {
    return Hashing.komihash5_0().hashCharsToLong(label);
  }

  /**
   * Is the same for files whose rows without ids are, in any order and wherever the options send
   * them. Queues keep this too.
   */
  long fileHash() {
    return sortsLists ? fileHash : unsortedFileHash;
  }

  /** Takes what a queue has kept. Release 0.4.0 gave it the sum of the rows' keys. */
  boolean isHashOfFile(long hash) {
    return hash == fileHash || hash == unsortedFileHash || hash == sumOfKeys;
  }

  /**
   * Takes a {@linkplain #isHashOfFile hash of this file} that a queue has kept. If an earlier
   * release began the import, the rows must get the ids that it gave them.
   */
  void continueImportOf(long hash) {
    sortsLists &= hash == fileHash;
  }

  /**
   * Any thread may call this.
   *
   * @param named the destination as the row gives it
   */
  RowHashes hashesOf(Destination named, Destination to, NewTask task) {
    return new RowHashes(
        hashesOf(named, to, contentsOf(sorted(task))),
        hasList(task) ? hashesOf(named, to, contentsOf(task)) : null);
  }

  private Hashes hashesOf(Destination named, Destination to, byte[] contents) {
    return new Hashes(
        ByteBuffer.wrap(hash(to, contents)).getLong(),
        Hashing.komihash5_0()
            .hashStream()
            .putString(named.zone())
            .putString(named.queue())
            .putByteArray(contents)
            .getAsLong());
  }

  /** Takes each row in the file's order, and returns its number among equal rows, from 1. */
  int count(RowHashes row, long line) {
    int copy = countIn(copies, row.sorted());
    Hashes unsorted = requireNonNullElse(row.unsorted(), row.sorted());
    int unsortedCopy = row.unsorted() == null ? copy : countIn(unsortedCopies, unsorted);
    if (unsortedCopy != copy) {
      otherNumbers.put(line, Integer.valueOf(unsortedCopy));
    }
    fileHash += row.sorted().asWritten();
    unsortedFileHash += unsorted.asWritten();
    sumOfKeys += unsorted.key();
    return copy;
  }

  /** Returns the row's task with an id. Any thread may call this. */
  NewTask named(Destination to, Batch.Row row) {
    NewTask task = row.task();
    if (task.hasId()) {
      return task;
    }
    byte[] hash = hash(to, contentsOf(sortsLists ? sorted(task) : task));
    int copy =
        sortsLists ? row.copy() : requireNonNullElse(otherNumbers.get(row.line()), row.copy());
    return task.toBuilder().setId(HexFormat.of().formatHex(hash, 0, ID_BYTES) + '-' + copy).build();
  }

  private static int countIn(LongObjectHashMap<Integer> counts, Hashes row) {
    Integer count = requireNonNullElse(counts.get(row.key()), 0) + 1;
    counts.put(row.key(), count);
    return count;
  }

  private static boolean hasList(NewTask task) {
    return task.getLocksCount() > 1 || task.getAfterCount() > 1;
  }

  private static NewTask sorted(NewTask task) {
    return hasList(task)
        ? task.toBuilder()
            .clearLocks()
            .addAllLocks(task.getLocksList().stream().sorted().toList())
            .clearAfter()
            .addAllAfter(task.getAfterList().stream().sorted().toList())
            .build()
        : task;
  }

  /** Another tool may space, escape and order the same payload otherwise. */
  private static byte[] contentsOf(NewTask task) {
    byte[] rest = task.toBuilder().clearPayload().build().toByteArray();
    return ByteBuffer.allocate(Long.BYTES + rest.length)
        .putLong(JsonMeaning.of(task.getPayload()))
        .put(rest)
        .array();
  }

  /** An import that is run again after an upgrade must make the same ids, so this cannot change. */
  private byte[] hash(Destination to, byte[] contents) {
    try {
      MessageDigest hasher = MessageDigest.getInstance("SHA-256");
      hasher.update(String.join("\0", label, to.zone(), to.queue(), "").getBytes(UTF_8));
      return hasher.digest(contents);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
