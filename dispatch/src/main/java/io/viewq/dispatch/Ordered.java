package io.viewq.dispatch;

import io.viewq.dispatch.tasks.Instruction;
import io.viewq.protocol.wire.Request;

/** A {@link LogMessage} as it is read once it has its place in the order. */
sealed interface Ordered {
  long tag();

  /** A write. */
  record Operation(
      long tag,
      boolean isProbe,
      long fingerprint,
      String zone,
      String actingAs,
      String session,
      long seq,
      long after,
      Instruction instruction)
      implements Ordered {}

  /** A {@code resolve}, or the opening of a session. */
  record AboutSession(long tag, Request request) implements Ordered {}

  record Timer(long tag) implements Ordered {}
}
