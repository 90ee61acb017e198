package io.viewq.state.events;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Event;
import io.viewq.rows.Key;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Event} as it is stored. Every replica makes one for each change, and building the
 * message would cost more than the change.
 *
 * @param atMillis by the group's wall clock
 * @param previous the number of the task's event before this one, or 0
 * @param task has the zone and the id
 * @param result one that is small enough to be kept in the event
 * @param resultPlace where {@link LargeResults} has a larger one, or 0
 */
public record StoredEvent(
    Event.Kind kind,
    long atMillis,
    long position,
    long previous,
    String zone,
    String queue,
    Key task,
    int attempt,
    @Nullable String worker,
    @Nullable String by,
    @Nullable String lock,
    @Nullable String tag,
    @Nullable String reason,
    @Nullable ByteString result,
    long resultPlace) {

  /**
   * Has the results that are stored once, with their finished tasks, while their events are kept.
   */
  public interface LargeResults {
    ByteString read(String zone, String task, long place);
  }

  Event message(LargeResults largeResults) {
    Event.Builder event =
        Event.newBuilder()
            .setKind(kind)
            .setAtMs(atMillis)
            .setPosition(position)
            .setZone(zone)
            .setQueue(queue)
            .setTask(task.secondText())
            .setAttempt(attempt);
    if (worker != null) {
      event.setWorker(worker);
    }
    if (by != null) {
      event.setBy(by);
    }
    if (lock != null) {
      event.setLock(lock);
    }
    if (tag != null) {
      event.setTag(tag);
    }
    if (reason != null) {
      event.setReason(reason);
    }
    if (result != null) {
      event.setResult(result);
    } else if (resultPlace != 0) {
      event.setResult(largeResults.read(zone, task.secondText(), resultPlace));
    }
    return event.build();
  }
}
