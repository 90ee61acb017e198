package io.viewq.lab.traffic;

import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** What the devices of one zone know in common, which is only ever a hint. */
final class Site {
  static final String PICK = "pick";

  /** Its tasks die after two attempts. */
  static final String LIFT = "lift";

  /** Its leases lapse into a requeue. The ids of its tasks start with its name. */
  static final String FLASH = "flash";

  /** It gets the outcomes of {@code reply_to}. */
  static final String DONE = "done";

  static final List<String> QUEUES = List.of(PICK, LIFT, FLASH, DONE);
  static final List<TaskState> UNFINISHED =
      List.of(READY, DELAYED, TaskState.BLOCKED, CLAIMED, OVERDUE, DEAD);
  static final List<Configure> SETTINGS =
      List.of(
          Configure.newBuilder().setQueue(PICK).setBackoffMs(100).setMaxBackoffMs(300).build(),
          Configure.newBuilder().setQueue(LIFT).setMaxAttempts(2).build(),
          Configure.newBuilder()
              .setQueue(FLASH)
              .setMaxAttempts(3)
              .setLeaseMs(400)
              .setOnOverdue(OnOverdue.REQUEUE)
              .build());

  private static final int REMEMBERED = 64;

  final String zone;

  /** Whether the cluster takes the fields of that level. */
  final boolean isAtLevel3;

  /** Whether its tasks have several locks, and its aisles a capacity that keeps changing. */
  final boolean hasAisles;

  final List<String> workers = new ArrayList<>();
  final AtomicLong lastTaskNumber = new AtomicLong();

  /** Roughly the tasks that are ready. */
  final AtomicLong backlog = new AtomicLong();

  private final AtomicReferenceArray<ClaimedTask> recent = new AtomicReferenceArray<>(REMEMBERED);

  Site(String zone, boolean isAtLevel3, boolean hasAisles) {
    this.hasAisles = hasAisles;
    this.isAtLevel3 = isAtLevel3;
    this.zone = zone;
    for (int i = 0; i < REMEMBERED; i++) {
      recent.set(i, ClaimedTask.newBuilder().setId("missing").setToken(1).build());
    }
  }

  Request.Builder request() {
    return Request.newBuilder().setZone(zone);
  }

  void remember(ClaimedTask task, SplittableRandom dice) {
    recent.set(dice.nextInt(REMEMBERED), task);
  }

  void remember(String id, SplittableRandom dice) {
    remember(ClaimedTask.newBuilder().setId(id).setToken(1).build(), dice);
  }

  /** Returns a task that some device has met lately, with a token that it may have had. */
  ClaimedTask anyRecent(SplittableRandom dice) {
    return recent.get(dice.nextInt(REMEMBERED));
  }
}
