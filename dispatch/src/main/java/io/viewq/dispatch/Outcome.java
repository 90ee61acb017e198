package io.viewq.dispatch;

import io.viewq.protocol.wire.Reply;
import org.jspecify.annotations.Nullable;

/**
 * What a delivered message came to. Only its sender asks, so only its sender pays for the reply.
 */
interface Outcome {
  /** That of a timer, and of a probe that found no task. */
  Outcome NONE = () -> null;

  /** Builds the reply from the state as it is, so call it before the next message is applied. */
  @Nullable Reply reply();
}
