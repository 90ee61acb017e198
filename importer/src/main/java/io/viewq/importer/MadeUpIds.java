package io.viewq.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.util.collection.LongObjectHashMap;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.state.validation.JsonText;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;

/**
 * Names a row that has no id after the label, the row's queue and task, and its number among equal
 * rows. No other row has a part in it, so an edited file adds only what is new, on any machine.
 * Without a label, today's order would be dropped as a repeat of an equal one of yesterday.
 */
public final class MadeUpIds {
  private static final int ID_BYTES = 12;

  private final String label;

  /** Unequal rows that share a key still get different ids. They only skip a number. */
  private final LongObjectHashMap<Integer> copies = new LongObjectHashMap<>();

  private final Set<Destination> queues = new HashSet<>();
  private long queuesHash;
  private long fileHash;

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

  /** Is the same for files whose rows without ids are, in any order. */
  long fileHash() {
    return fileHash;
  }

  /** Counts the queues to which rows without ids go. */
  int queueCount() {
    return queues.size();
  }

  long queuesHash() {
    return queuesHash;
  }

  /** Returns the same for equal rows. Any thread may call this. */
  long keyOf(Destination to, NewTask task) {
    return ByteBuffer.wrap(hash(to, task)).getLong();
  }

  /** Takes each row's key in the file's order, and returns its number among equal rows, from 1. */
  int count(Destination to, long key) {
    if (queues.add(to)) {
      queuesHash +=
          Hashing.komihash5_0().hashStream().putString(to.zone()).putString(to.queue()).getAsLong();
    }
    Integer earlier = copies.get(key);
    Integer copy = earlier == null ? 1 : earlier + 1;
    copies.put(key, copy);
    fileHash += key;
    return copy;
  }

  /** Returns the row's task with an id. Any thread may call this. */
  NewTask named(Destination to, Batch.Row row) {
    NewTask task = row.task();
    return task.hasId()
        ? task
        : task.toBuilder()
            .setId(HexFormat.of().formatHex(hash(to, task), 0, ID_BYTES) + '-' + row.copy())
            .build();
  }

  /** Whether this label made up the task's id, as far as its present contents can show. */
  boolean isOfLabel(Destination to, TaskInfo task) {
    if (task.getId().indexOf('-') != 2 * ID_BYTES || !task.hasPayload()) {
      return false;
    }
    NewTask.Builder row =
        NewTask.newBuilder()
            .setPayload(task.getPayload())
            .setPriority(task.getPriority())
            .addAllAfter(task.getWaitingForList());
    if (task.hasLock()) {
      row.setLock(task.getLock());
    }
    if (task.hasTag()) {
      row.setTag(task.getTag());
    }
    return task.getId().startsWith(HexFormat.of().formatHex(hash(to, row.build()), 0, ID_BYTES));
  }

  /** Takes an id that this label made up, once all rows are counted. */
  boolean hasRowFor(String id) {
    Integer rows = copies.get(HexFormat.fromHexDigitsToLong(id, 0, 2 * Long.BYTES));
    String copy = id.substring(2 * ID_BYTES + 1);
    return rows != null && copy.matches("\\d{1,10}") && Long.parseLong(copy) <= rows;
  }

  /** An import that is run again after an upgrade must make the same ids, so this cannot change. */
  private byte[] hash(Destination to, NewTask task) {
    try {
      MessageDigest hasher = MessageDigest.getInstance("SHA-256");
      hasher.update(String.join("\0", label, to.zone(), to.queue(), "").getBytes(UTF_8));
      // Another tool may space, escape and order the same payload otherwise.
      hasher.update(
          ByteBuffer.allocate(Long.BYTES).putLong(JsonText.meaningOf(task.getPayload())).array());
      return hasher.digest(task.toBuilder().clearPayload().build().toByteArray());
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
