package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.state.hashing.JsonMeaning;

/**
 * Tells whether a task's payload means the same as that of an enqueue which repeats its id. A small
 * request can name a thousand large payloads, so those are compared by a stored hash.
 */
record PayloadComparison(Tables tables) {
  /** A payload up to this size is quick to read and parse, and is stored without a hash. */
  private static final int UNHASHED_BYTES = 4 << 10;

  /** Indentation and escapes seldom swell a payload by more than this factor. */
  private static final int RESPELLING_FACTOR = 4;

  /** Returns what to keep in {@link Task#payloadHash}. */
  static long hashToStore(ByteString payload) {
    return payload.size() > UNHASHED_BYTES ? JsonMeaning.of(payload) : 0;
  }

  /** Returns the bytes that the caller charges for a comparison. This class charges any more. */
  static int usualBytes(ByteString given) {
    return RESPELLING_FACTOR * given.size() + UNHASHED_BYTES;
  }

  boolean isLike(Task task, ByteString given) {
    if (task.payloadHash != 0) {
      return task.payloadHash == JsonMeaning.of(given);
    }
    ByteString stored = tables.live().payload(task);
    tables.budget().spendOnBytes(Math.max(0, stored.size() - usualBytes(given)));
    return stored.equals(given) || JsonMeaning.of(stored) == JsonMeaning.of(given);
  }
}
