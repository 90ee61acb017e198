package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Label;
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
    private static List<Hold> allOf(List<Completion> tasks) {
      return tasks.stream().map(it -> new Hold(it.getTask(), it.getToken())).toList();
    }

    /** Returns those that a write acts on, if it is one of a holder's verbs. */
    public static List<Hold> allOf(Write write) {
      return switch (write.getCommandCase()) {
        case COMPLETE ->
            write.getComplete().getTasksCount() == 0
                ? List.of(new Hold(write.getComplete().getTask(), write.getComplete().getToken()))
                : allOf(write.getComplete().getTasksList());
        case REQUEUE ->
            List.of(new Hold(write.getRequeue().getTask(), write.getRequeue().getToken()));
        case EXTEND -> List.of(new Hold(write.getExtend().getTask(), write.getExtend().getToken()));
        default -> List.of();
      };
    }
  }

  /** Returns the holds that it acts on, if it is one of a holder's verbs. */
  default List<Hold> holds() {
    return switch (this) {
      case Finish finish -> List.of(new Hold(finish.task(), finish.token()));
      case FinishMany many -> Hold.allOf(many.tasks());
      case Other(Write write) -> Hold.allOf(write);
      default -> List.of();
    };
  }

  /**
   * An {@code enqueue}.
   *
   * @param freeAtTicket that of the sender's {@link UnusedIdsHint}
   */
  record Add(
      String queue,
      List<Entry> tasks,
      boolean reopensCancelled,
      long freeAtTicket,
      @Nullable Label label)
      implements Instruction {
    /**
     * A new task.
     *
     * @param digest see {@link RepeatCheck}. A message below level 3 has none.
     */
    record Entry(
        @Nullable String id,
        ByteString payload,
        long priority,
        long delayMillis,
        @Nullable String lock,
        boolean isLockUnused,
        @Nullable String replyTo,
        @Nullable String tag,
        List<String> after,
        int digest) {}
  }

  /** A {@code claim} on queues. */
  record Take(List<String> queues, int max, long leaseMillis, boolean isByPriority)
      implements Instruction {}

  /** A {@code complete} of one task. */
  record Finish(String task, long token, @Nullable ByteString result, @Nullable Take next)
      implements Instruction {}

  /** A {@code complete} of many. */
  record FinishMany(List<Completion> tasks, @Nullable Take next) implements Instruction {}

  /** Any other verb. The write has only its command. */
  record Other(Write write) implements Instruction {}
}
