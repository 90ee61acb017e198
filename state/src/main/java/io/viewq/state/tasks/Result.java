package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a write came to. Every replica stores it, but only one answers with it, so the results of
 * the frequent verbs are plain records until then: building and encoding a {@link Reply} is slow.
 */
public sealed interface Result {
  /** Returns it as a client gets it, without {@code position}. */
  Reply.Builder reply();

  /** Whether it is that of a claim that found no task. */
  default boolean isEmptyClaim() {
    return this instanceof Claimed claimed && claimed.tasks().isEmpty();
  }

  /** Of {@code enqueue}. */
  record Added(List<Entry> tasks) implements Result {
    /**
     * The answer for one task.
     *
     * @param state that of the task which has the id already; a result that release 0.1.0 stored
     *     has none
     */
    record Entry(Key key, boolean isCreated, @Nullable TaskState state, boolean isConflict) {
      static Entry created(Key key) {
        return new Entry(key, true, null, false);
      }

      private EnqueuedTask.Builder message() {
        EnqueuedTask.Builder task =
            EnqueuedTask.newBuilder().setId(key.secondText()).setCreated(isCreated);
        return state == null ? task : task.setState(state).setConflict(isConflict);
      }
    }

    @Override
    public Reply.Builder reply() {
      Enqueued.Builder enqueued = Enqueued.newBuilder();
      for (Entry task : tasks) {
        enqueued.addTasks(task.message());
      }
      return Reply.newBuilder().setEnqueued(enqueued);
    }
  }

  /** Of either kind of claim. */
  record Claimed(List<GrantedTask> tasks) implements Result {
    @Override
    public Reply.Builder reply() {
      return Reply.newBuilder().setClaims(message());
    }

    private Claims.Builder message() {
      Claims.Builder claims = Claims.newBuilder();
      tasks.forEach(task -> claims.addTasks(task.message()));
      return claims;
    }
  }

  /** Of {@code complete}. */
  record Finished(@Nullable Claimed next) implements Result {
    @Override
    public Reply.Builder reply() {
      Completed.Builder completed = Completed.newBuilder();
      return Reply.newBuilder()
          .setCompleted(next == null ? completed : completed.setNext(next.message()));
    }
  }

  /** Of a {@link BulkOperation} that goes on in later entries. It is neither sent nor stored. */
  record Running(long number) implements Result {
    @Override
    public Reply.Builder reply() {
      throw new Invariant.Violation("a running operation has no reply yet");
    }
  }

  /** Of the other verbs, and of refusals. */
  record Other(Reply message) implements Result {
    @Override
    public Reply.Builder reply() {
      return message.toBuilder();
    }
  }
}
