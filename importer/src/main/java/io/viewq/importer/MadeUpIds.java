package io.viewq.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.util.collection.LongObjectHashMap;
import io.viewq.protocol.wire.NewTask;
import io.viewq.state.hashing.JsonMeaning;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * Names a row that has no id after the label, the row's queue and task, and its number among equal
 * rows. No other row has a part in it, so a file gets the same ids in any order, on any machine.
 * Without a label, today's order would be dropped as a repeat of an equal one of yesterday.
 */
public final class MadeUpIds {
  private static final int ID_BYTES = 12;

  /**
   * The hashes of a row without an id.
   *
   * @param key is the same for rows that get the same id but for their number
   * @param asWritten leaves out the zone and the queue, unless the row itself gives them
   */
  record RowHashes(long key, long asWritten) {}

  private final String label;

  /** Unequal rows that share a key still get different ids. They only skip a number. */
  private final LongObjectHashMap<Integer> copies = new LongObjectHashMap<>();

  private long fileHash;
  private long sumOfKeys;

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
    return fileHash;
  }

  /** Takes what a queue has kept. Release 0.4.0 gave it the sum of the rows' keys. */
  boolean isHashOfFile(long hash) {
    return hash == fileHash || hash == sumOfKeys;
  }

  /**
   * Any thread may call this.
   *
   * @param named the destination as the row gives it
   */
  RowHashes hashesOf(Destination named, Destination to, NewTask task) {
    byte[] contents = contentsOf(task);
    return new RowHashes(
        ByteBuffer.wrap(hash(to, contents)).getLong(),
        Hashing.komihash5_0()
            .hashStream()
            .putString(named.zone())
            .putString(named.queue())
            .putByteArray(contents)
            .getAsLong());
  }

  /** Takes each row in the file's order, and returns its number among equal rows, from 1. */
  int count(RowHashes row) {
    Integer earlier = copies.get(row.key());
    Integer copy = earlier == null ? 1 : earlier + 1;
    copies.put(row.key(), copy);
    fileHash += row.asWritten();
    sumOfKeys += row.key();
    return copy;
  }

  /** Returns the row's task with an id. Any thread may call this. */
  NewTask named(Destination to, Batch.Row row) {
    NewTask task = row.task();
    return task.hasId()
        ? task
        : task.toBuilder()
            .setId(
                HexFormat.of().formatHex(hash(to, contentsOf(task)), 0, ID_BYTES)
                    + '-'
                    + row.copy())
            .build();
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
