package io.viewq.state.tasks;

import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Write;
import java.util.List;

/** A task, and the token with which the sender believes that it holds it. */
public record Hold(String task, long token) {
  static List<Hold> allOf(List<Completion> tasks) {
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
