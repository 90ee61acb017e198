package io.viewq.dispatch.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write's command as every replica reads it from the log. The frequent verbs are plain records,
 * since parsing a {@link Write} takes longer than applying it. {@link Instructions} has the format.
 */
public sealed interface Instruction {
  /** The lease of a claim that names none. */
  long QUEUES_LEASE = 0;

  /** A task, and the token with which the sender believes that it holds it. */
  record Hold(String task, long token) {
    /** Returns the one that a write acts on, if it is one of a holder's verbs. */
    public static @Nullable Hold of(Write write) {
      return switch (write.getCommandCase()) {
        case COMPLETE -> new Hold(write.getComplete().getTask(), write.getComplete().getToken());
        case REQUEUE -> new Hold(write.getRequeue().getTask(), write.getRequeue().getToken());
        case EXTEND -> new Hold(write.getExtend().getTask(), write.getExtend().getToken());
        default -> null;
      };
    }
  }

  /** Returns the hold that it acts on, if it is one of a holder's verbs. */
  default @Nullable Hold hold() {
    return switch (this) {
      case Finish finish -> new Hold(finish.task(), finish.token());
      case Other(Write write) -> Hold.of(write);
      default -> null;
    };
  }

  /**
   * An {@code enqueue}.
   *
   * @param freeAtTicket that of the sender's {@link Novelty}
   */
  record Add(String queue, List<Entry> tasks, boolean reopensCancelled, long freeAtTicket)
      implements Instruction {
    record Entry(
        @Nullable String id,
        ByteString payload,
        long priority,
        long delayMillis,
        @Nullable String lock,
        boolean isLockUnused,
        @Nullable String replyTo) {}
  }

  /** A {@code claim} on queues. */
  record Take(List<String> queues, int max, long leaseMillis, boolean isByPriority)
      implements Instruction {}

  /** A {@code complete}. */
  record Finish(String task, long token, @Nullable ByteString result, @Nullable Take next)
      implements Instruction {}

  /** Any other verb. The write has only its command. */
  record Other(Write write) implements Instruction {}
}
