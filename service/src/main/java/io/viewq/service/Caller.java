package io.viewq.service;

import com.google.protobuf.UnsafeByteOperations;
import io.viewq.protocol.wire.Reply;
import io.viewq.state.tasks.StoredResult;
import java.util.OptionalLong;

/** Whoever waits for one request's reply. Its methods may be called from any thread. */
public interface Caller {
  /** Takes the reply, at most once. Its {@code id} and {@code sequencer} are not set. */
  void reply(Reply reply);

  /**
   * Takes a write's result as it is stored, in place of a {@link #reply}. A caller that has a
   * thread of its own should encode it there. The array never changes.
   */
  default void replyStored(byte[] result) {
    reply(StoredResult.decode(UnsafeByteOperations.unsafeWrap(result)));
  }

  /** Whether the caller has left, so that its waiting claim must take no task. */
  boolean isGone();

  /**
   * Returns for how long the request may have waited in the cluster before it is submitted, as in a
   * queue or in the socket of a node that was paused.
   */
  default long waitedMillis() {
    return 0;
  }

  /**
   * Returns when the request reached the cluster, by this node's monotonic clock, if its exact age
   * matters. Unlike {@link #waitedMillis}, that stays true while a thread stands still between two
   * steps.
   */
  default OptionalLong arrivedMillis() {
    return OptionalLong.empty();
  }

  /** Returns the longer of the waits that those two show. */
  default long waitedMillisAt(long nowMillis) {
    return Math.max(waitedMillis(), nowMillis - arrivedMillis().orElse(nowMillis));
  }

  /** Whether a reply of that size could be sent now. One that could not is not worth building. */
  default boolean hasRoomFor(int replyBytes) {
    return true;
  }
}
