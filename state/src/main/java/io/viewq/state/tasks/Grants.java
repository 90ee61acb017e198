package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.ClaimedTask;

/** Takes the tasks that a claim grants, each as it is at that moment. */
interface Grants {
  void add(Task task, ByteString payload, long token, long leaseMillis);

  /** Returns a held task as its holder sees it. */
  static ClaimedTask.Builder describe(Task task, ByteString payload, long token, long leaseMillis) {
    ClaimedTask.Builder claim =
        ClaimedTask.newBuilder()
            .setId(task.id())
            .setQueue(task.queue.text())
            .setPayload(payload)
            .setPriority(task.priority)
            .setAttempt(task.attempt)
            .setToken(token)
            .setLeaseMs(leaseMillis);
    if (task.enqueuedAtMillis != 0) {
      claim.setEnqueuedAtMs(task.enqueuedAtMillis);
    }
    if (task.tag != null) {
      claim.setTag(task.tag.text());
    }
    task.listedLocks().forEach(lock -> claim.addLocks(lock.text()));
    return task.lock == null ? claim : claim.setLock(task.lock.text());
  }
}
