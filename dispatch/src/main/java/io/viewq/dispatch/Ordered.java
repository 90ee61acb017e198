package io.viewq.dispatch;

import io.viewq.dispatch.tasks.Instruction;
import io.viewq.dispatch.tasks.LogVersion;
import io.viewq.protocol.wire.Request;

/** A {@link LogMessage} as it is read once it has its place in the order. */
sealed interface Ordered {
  LogVersion version();

  long tag();

  /** A write. */
  record Operation(
      LogVersion version,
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
  record AboutSession(LogVersion version, long tag, Request request) implements Ordered {}

  record Timer(LogVersion version, long tag) implements Ordered {}
}
