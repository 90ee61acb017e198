package io.viewq.state.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.viewq.protocol.Limits;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the new tasks of a {@link LoggedEnqueue}. Moving it makes no object. Each text that
 * it returns is a new copy.
 */
final class LoggedTask {
  private static final int ABSENT = -1;

  private static final int ALL_BITS =
      Instructions.IS_LOCK_UNUSED
          | Instructions.HAS_TAG
          | Instructions.HAS_AFTER
          | Instructions.HAS_DIGEST
          | Instructions.HAS_LOCKS
          | Instructions.SURVIVES_CANCELLED;

  private final RowReader in;
  private int count;
  private int index;
  private int nextAt;

  private int idAt;
  private int idLength;
  private long priority;
  private long delayMillis;
  private int bits;
  private int digest;

  // Where these fields begin, with their lengths.
  private int payloadAt;
  private int lockAt;
  private int replyToAt;
  private int tagAt;
  private int afterAt;
  private int locksAt;

  LoggedTask(RowReader in) {
    this.in = in;
  }

  LoggedTask rewind(int firstAt, int count) {
    this.nextAt = firstAt;
    this.count = count;
    this.index = -1;
    return this;
  }

  /** Moves to the next task. After the last it returns false, with the reader behind that. */
  boolean next() {
    in.seek(nextAt);
    if (++index == count) {
      return false;
    }
    idLength = in.passOptionalText();
    idAt = in.offset() - idLength;
    payloadAt = in.offset();
    in.passText();
    priority = in.signed();
    delayMillis = in.unsigned();
    lockAt = in.offset();
    in.passOptionalText();
    bits = in.upTo(ALL_BITS);
    replyToAt = in.offset();
    in.passOptionalText();
    tagAt = in.offset();
    if (has(Instructions.HAS_TAG)) {
      in.passText();
    }
    afterAt = in.offset();
    for (int left = hasAfter() ? in.upTo(in.remaining()) : 0; left > 0; left--) {
      in.passText();
    }
    locksAt = in.offset();
    for (int left = has(Instructions.HAS_LOCKS) ? in.upTo(Limits.LOCKS_PER_TASK - 1) : 0;
        left > 0;
        left--) {
      in.passText();
    }
    digest = has(Instructions.HAS_DIGEST) ? in.fixedInt() : RepeatCheck.NO_DIGEST;
    nextAt = in.offset();
    return true;
  }

  /** Returns its place in the enqueue, from 0. */
  int index() {
    return index;
  }

  boolean hasId() {
    return idLength != ABSENT;
  }

  /** Only for one that {@link #hasId}. */
  String id() {
    return new String(in.array(), idAt, idLength, UTF_8);
  }

  /** Only for one that {@link #hasId}. */
  Key keyIn(Name zone) {
    return Key.of(Keys.TASK, zone, in.array(), idAt, idLength);
  }

  /** Whether it has an id like those that {@link TaskIds} makes up. */
  boolean looksMadeUp() {
    return hasId() && TaskIds.looksMadeUp(in.array(), idAt, idLength);
  }

  ByteString payload() {
    return in.seek(payloadAt).bytes();
  }

  long priority() {
    return priority;
  }

  long delayMillis() {
    return delayMillis;
  }

  @Nullable Name lock() {
    return in.seek(lockAt).optionalName();
  }

  /** Returns null unless it was given a list of locks. That begins with its {@link #lock}. */
  @Nullable TaskLocks locks() {
    if (!has(Instructions.HAS_LOCKS)) {
      return null;
    }
    Name first = lock();
    return new TaskLocks(TaskLocks.readRest(first, in.seek(locksAt)));
  }

  /** Whether it has just those locks, in any order. */
  boolean hasLocks(List<Name> names) {
    TaskLocks listed = locks();
    Name only = lock();
    List<Name> own = listed != null ? listed.names : only != null ? List.of(only) : List.of();
    return own.size() == names.size() && own.containsAll(names);
  }

  /** Whether the sender's {@link UnusedIdsHint} says so. */
  boolean isLockUnused() {
    return has(Instructions.IS_LOCK_UNUSED);
  }

  @Nullable String replyTo() {
    return in.seek(replyToAt).optionalText();
  }

  @Nullable Name tag() {
    return has(Instructions.HAS_TAG) ? in.seek(tagAt).name() : null;
  }

  boolean hasAfter() {
    return has(Instructions.HAS_AFTER);
  }

  List<String> after() {
    return hasAfter() ? in.seek(afterAt).list(RowReader::text) : List.of();
  }

  /** See {@link Task#survivesCancelled}. Only one that {@link #hasAfter} does. */
  boolean survivesCancelled() {
    return has(Instructions.SURVIVES_CANCELLED);
  }

  /** See {@link RepeatCheck}. A message below level 3 has none. */
  int digest() {
    return digest;
  }

  private boolean has(int bit) {
    return (bits & bit) != 0;
  }
}
