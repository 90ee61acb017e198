package io.viewq.api.backend;

import io.viewq.group.log.Mark;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.state.CapacityList;
import java.util.List;
import java.util.Optional;

/**
 * One page of what a replica did before a promotion fenced it, or has done that one would give up.
 *
 * @param fence the version of the map that fenced it, or 0 if it serves
 * @param surePosition what follows was not known to be stable
 */
public record OldReplica(long fence, Mark end, long surePosition, Page page) {
  /** What is asked of it. */
  public sealed interface Question {
    /** Whether a replica that serves is meant, and no fenced one. */
    default boolean isForServing() {
      return false;
    }
  }

  /** See {@link io.viewq.state.GapPage#read}. */
  public record Events(long afterPosition, long from, boolean isForServing) implements Question {}

  /** See {@link io.viewq.state.UnfinishedPage#read}. */
  public record UnfinishedTasks(String from) implements Question {}

  /** See {@link io.viewq.state.QueuePage#read}. */
  public record Queues(String from) implements Question {}

  /** Asks for the {@link CapacityList}. */
  public record Capacities(boolean isForServing) implements Question {}

  /** What it answers. */
  public sealed interface Page {}

  /** The only page of its kind. */
  public record CapacityPage(CapacityList list) implements Page {}

  /** See {@link io.viewq.state.GapPage}. */
  public record EventPage(List<Change> changes, long next, boolean isWhole, int splits)
      implements Page {}

  /** See {@link io.viewq.state.UnfinishedPage}. */
  public record TaskPage(List<Unfinished> tasks, String next) implements Page {}

  /** See {@link io.viewq.state.QueuePage}. */
  public record QueuePage(List<QueueInfo> queues, String next) implements Page {}

  /** See {@link io.viewq.state.GapPage.Change}. */
  public record Change(
      Event event, Optional<TaskInfo> task, boolean isHeld, Optional<Unfinished> unfinished) {}

  /** A task. Only its line for {@code viewq import} has its payload. */
  public record Unfinished(TaskInfo info, String line) {}
}
