package io.viewq.cli.cluster;

import io.viewq.client.Zone;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.UnfinishedPage;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the tasks that a promoted site's old side has finished, without their events: both sides
 * once had them, and only the new one has them unfinished.
 */
final class EndedTasks {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** With more tasks than this, it finds none. */
  private static final int MOST_LEFT_OUT = 2_000_000;

  private final Set<List<String>> leftOut = new HashSet<>();

  /** Takes a task that is unfinished on the old side, or whose end has been listed. */
  void leaveOut(String zone, String id) {
    if (leftOut.size() < MOST_LEFT_OUT) {
      leftOut.add(List.of(zone, id));
    }
  }

  /** Looks only at tasks from before that time, since later ones may be the new side's own. */
  void forEachIn(Zone zone, String queue, long beforeMillis, Consumer<TaskInfo> ended) {
    if (leftOut.size() == MOST_LEFT_OUT || beforeMillis < 0) {
      return;
    }
    for (TaskState state : UnfinishedPage.STATES) {
      ListTasks.Builder listing = ListTasks.newBuilder().setQueue(queue).setState(state);
      TaskPage page;
      do {
        page = zone.tasks(listing.build()).deadline(TIMEOUT).run();
        page.getTasksList().stream()
            .filter(it -> it.getEnqueuedAtMs() < beforeMillis)
            .filter(it -> !leftOut.contains(List.of(zone.name(), it.getId())))
            .forEach(ended);
        listing.setAfter(page.getNext());
      } while (page.hasNext());
    }
  }
}
