package io.viewq.protocol;

import io.viewq.protocol.wire.ClaimedTaskOrBuilder;
import io.viewq.protocol.wire.EventOrBuilder;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.NewTaskOrBuilder;
import io.viewq.protocol.wire.TaskInfoOrBuilder;
import java.util.List;

/** Reads a task's locks, whether it was enqueued with a {@code lock} or with {@code locks}. */
public final class LockFields {
  private LockFields() {}

  public static List<String> of(NewTaskOrBuilder task) {
    return task.hasLock() ? List.of(task.getLock()) : task.getLocksList();
  }

  public static List<String> of(ClaimedTaskOrBuilder task) {
    return all(task.getLock(), task.getLocksList());
  }

  public static List<String> of(TaskInfoOrBuilder task) {
    return all(task.getLock(), task.getLocksList());
  }

  public static List<String> of(EventOrBuilder event) {
    return all(event.getLock(), event.getLocksList());
  }

  /** Fills in what a node of release 0.4.0 leaves out. */
  public static LockInfo withHolders(LockInfo lock) {
    if (lock.hasCapacity()) {
      return lock;
    }
    LockInfo.Builder whole = lock.toBuilder().setCapacity(1);
    if (lock.hasTask()) {
      whole.setHeld(1).addHolders(lock.getTask().toBuilder().clearPayload().clearReason());
    }
    return whole.build();
  }

  private static List<String> all(String first, List<String> listed) {
    return listed.isEmpty() && !first.isEmpty() ? List.of(first) : listed;
  }
}
