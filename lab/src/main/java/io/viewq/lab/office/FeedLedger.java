package io.viewq.lab.office;

import io.viewq.lab.stage.EventReader.Event;
import io.viewq.protocol.wire.QueueInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a feed gives each event once, with memory for queues but none for tasks. Between two
 * positions of a zone, its events must add up to the change in its queues' counts.
 */
final class FeedLedger {
  private static final int MOST_COMPLAINTS = 10;

  /** A zone's queues as of a position. */
  record Snapshot(long position, List<QueueInfo> queues) {}

  private record Count(String zone, String queue, String state) {}

  private final Map<String, Snapshot> first;
  private final Map<Count, Long> eventsMinusTasks = new HashMap<>();
  private final Map<String, Set<Event>> eventsAtLastPosition = new HashMap<>();
  private final List<String> repeats = new ArrayList<>();
  private @Nullable Map<String, Snapshot> last;
  private long checked;

  /** Takes a snapshot of each zone in use, from after the point at which the feed begins. */
  FeedLedger(Map<String, Snapshot> first) {
    this.first = first;
    add(first, 1);
  }

  void read(Event event) {
    if (!isBetweenSnapshots(event)) {
      return;
    }
    checked++;
    checkIsNew(event);
    switch (event.event()) {
      case "enqueued", "completed", "cancelled" ->
          add(event.zone(), event.queue(), event.event(), 1);
      default -> {}
    }
    int holders =
        switch (event.event()) {
          case "claimed" -> 1;
          case "requeued", "released", "dead", "cancelled", "completed" ->
              event.worker() == null ? 0 : -1;
          default -> 0;
        };
    add(event.zone(), event.queue(), "held", holders);
  }

  /** Takes snapshots from after all that has been read. The feed must then be read past them. */
  void endAt(Map<String, Snapshot> snapshots) {
    last = snapshots;
    add(snapshots, -1);
  }

  long checked() {
    return checked;
  }

  List<String> complaints() {
    List<String> complaints = new ArrayList<>(repeats);
    eventsMinusTasks.forEach(
        (count, excess) -> {
          if (excess != 0 && complaints.size() < MOST_COMPLAINTS) {
            complaints.add(
                "by its events, the queue %s in %s has %+d %s tasks against its counts"
                    .formatted(count.queue(), count.zone(), excess, count.state()));
          }
        });
    return complaints;
  }

  private boolean isBetweenSnapshots(Event event) {
    return event.position() > position(first, event.zone())
        && (last == null || event.position() <= position(last, event.zone()));
  }

  private static long position(Map<String, Snapshot> snapshots, String zone) {
    Snapshot snapshot = snapshots.get(zone);
    return snapshot == null ? 0 : snapshot.position();
  }

  /** The reader checks the order, so a repeat can only be at its zone's last position. */
  private void checkIsNew(Event event) {
    Set<Event> latest = eventsAtLastPosition.get(event.zone());
    if (latest == null || latest.iterator().next().position() != event.position()) {
      latest = new LinkedHashSet<>();
      eventsAtLastPosition.put(event.zone(), latest);
    }
    if (!latest.add(event) && repeats.size() < MOST_COMPLAINTS) {
      repeats.add("the feed repeated " + event);
    }
  }

  private void add(Map<String, Snapshot> snapshots, int sign) {
    snapshots.forEach((zone, snapshot) -> snapshot.queues().forEach(it -> add(zone, it, sign)));
  }

  private void add(String zone, QueueInfo queue, int sign) {
    long held = queue.getClaimed() + queue.getOverdue();
    long waiting = queue.getReady() + queue.getDelayed() + queue.getBlocked() + queue.getDead();
    long finished = queue.getCompleted() + queue.getCancelled();
    add(zone, queue.getQueue(), "enqueued", sign * (waiting + held + finished));
    add(zone, queue.getQueue(), "held", sign * held);
    add(zone, queue.getQueue(), "completed", sign * queue.getCompleted());
    add(zone, queue.getQueue(), "cancelled", sign * queue.getCancelled());
  }

  private void add(String zone, String queue, String state, long amount) {
    eventsMinusTasks.merge(new Count(zone, queue, state), amount, Long::sum);
  }
}
