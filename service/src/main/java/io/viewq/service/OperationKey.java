package io.viewq.service;

import io.viewq.state.sessions.SessionNames;
import org.jspecify.annotations.Nullable;

/** Has its session's number, since every write that is applied may be looked up by it. */
record OperationKey(long session, long seq) {
  // Written out, since a record's own are slow under the node's compiler flags.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof OperationKey it && session == it.session && seq == it.seq;
  }

  @Override
  public int hashCode() {
    return 0x01000193 * Long.hashCode(session) + Long.hashCode(seq);
  }

  static OperationKey of(String session, long seq) {
    return new OperationKey(SessionNames.numberIn(session), seq);
  }
}
