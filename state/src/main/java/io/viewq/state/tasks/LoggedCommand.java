package io.viewq.state.tasks;

import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write's command as a {@link CommandReader} found it in the log. The frequent verbs are views of
 * the entry's bytes, since parsing a {@link Write} takes longer than applying it. So a command is
 * valid only until its reader reads the next, and what outlives it must be copied.
 */
public sealed interface LoggedCommand
    permits LoggedEnqueue, LoggedClaim, LoggedHold, LoggedCommand.Completions, LoggedCommand.Other {
  /** Returns the holds that it acts on, if it is one of a holder's verbs. */
  default List<Hold> holds() {
    return List.of();
  }

  /** A {@code complete} of many tasks. */
  record Completions(List<Completion> tasks, @Nullable LoggedClaim next) implements LoggedCommand {
    @Override
    public List<Hold> holds() {
      return Hold.allOf(tasks);
    }
  }

  /** Any other verb, none of which is a holder's. The write has only its command. */
  record Other(Write write) implements LoggedCommand {}
}
