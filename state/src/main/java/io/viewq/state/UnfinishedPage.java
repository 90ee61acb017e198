package io.viewq.state;

import static io.viewq.state.SurrenderedZones.UNFINISHED;

import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.zones.SurrenderedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One page of all unfinished tasks of a state that no longer changes. It needs no events, which may
 * have expired.
 *
 * @param next where the following page begins, or empty if this is the last
 */
public record UnfinishedPage(List<SurrenderedTask> tasks, String next) {
  /** In the order in which a queue lists them. */
  public static final List<TaskState> STATES = UNFINISHED;

  private static final int MOST_TASKS = 1_000;
  private static final int MOST_LISTINGS = 600;

  /** The listing that takes a page to this size is its last. */
  private static final int MOST_BYTES = 1 << 20;

  /** The cursor of the search for queues, the index of a state, and the cursor of its listing. */
  private static final Pattern CURSOR = Pattern.compile("(?:([^ ]*) ([0-5]) ([^ ]*))?");

  /** Takes the last page's {@code next}, or an empty text. Any other gives nothing. */
  public static Optional<UnfinishedPage> read(StateMachine state, String from) {
    Matcher cursor = CURSOR.matcher(from);
    if (!cursor.matches()) {
      return Optional.empty();
    }
    return from.isEmpty()
        ? new Filler(state, "", 0, "").fill()
        : new Filler(state, cursor.group(1), Integer.parseInt(cursor.group(2)), cursor.group(3))
            .fill();
  }

  private static final class Filler {
    private final StateMachine state;
    private final List<SurrenderedTask> tasks = new ArrayList<>();
    private String queueCursor;
    private int stateIndex;
    private String taskCursor;
    private long bytes;

    Filler(StateMachine state, String queueCursor, int stateIndex, String taskCursor) {
      this.state = state;
      this.queueCursor = queueCursor;
      this.stateIndex = stateIndex;
      this.taskCursor = taskCursor;
    }

    Optional<UnfinishedPage> fill() {
      for (int listings = 0;
          listings < MOST_LISTINGS && tasks.size() < MOST_TASKS && bytes < MOST_BYTES;
          listings++) {
        QueuePage found = QueuePage.read(state, queueCursor, /* limit= */ 1).orElse(null);
        if (found == null) {
          return Optional.empty();
        }
        Optional<QueueInfo> queue = found.queues().stream().findFirst();
        if (queue.isPresent() && !list(queue.get())) {
          return Optional.empty();
        } else if (queue.isEmpty() || stateIndex == UNFINISHED.size()) {
          if (found.next().isEmpty()) {
            return Optional.of(new UnfinishedPage(tasks, ""));
          }
          queueCursor = found.next();
          stateIndex = 0;
        }
      }
      return Optional.of(
          new UnfinishedPage(tasks, queueCursor + " " + stateIndex + " " + taskCursor));
    }

    /** Returns false if the cursor is refused. */
    private boolean list(QueueInfo queue) {
      ListTasks.Builder listing =
          ListTasks.newBuilder().setQueue(queue.getQueue()).setState(UNFINISHED.get(stateIndex));
      Request request =
          Request.newBuilder()
              .setZone(queue.getZone())
              .setListTasks(taskCursor.isEmpty() ? listing : listing.setAfter(taskCursor))
              .build();
      Reply.Builder listed = state.board().read(request, state.checkpoint().timeMillis());
      for (TaskInfo task : listed.getTasks().getTasksList()) {
        tasks.add(GapPage.withTerms(state, queue.getZone(), task));
        bytes += task.getSerializedSize();
      }
      taskCursor = listed.getTasks().getNext();
      stateIndex += taskCursor.isEmpty() ? 1 : 0;
      return listed.hasTasks();
    }
  }
}
