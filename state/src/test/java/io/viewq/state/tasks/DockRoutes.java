package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.task;

import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.NewTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Tasks that need six of ten roomy aisles, and a dock. More tasks want each aisle than each dock,
 * so a dock has many {@linkplain LockBranches branches}, and a claim must park them one by one.
 */
final class DockRoutes {
  static final List<String> DOCKS = List.of("dock-1", "dock-2", "dock-3", "dock-4");

  private DockRoutes() {}

  /** Adds them to the queue "move", and then a more urgent task for the pallet and all docks. */
  static void enqueue(TestBoard board, String... furtherLocks) {
    List<String> aisles =
        new ArrayList<>(IntStream.range(0, 10).mapToObj(i -> "aisle-" + i).toList());
    aisles.forEach(it -> board.apply(Configure.newBuilder().setLock(it).setCapacity(100)));
    Random random = new Random(1);
    for (int i = 0; i < 200; i++) {
      Collections.shuffle(aisles, random);
      NewTask.Builder route = task().addAllLocks(aisles.subList(0, 6));
      board.enqueue(
          "move", route.addAllLocks(List.of(furtherLocks)).addLocks(DOCKS.get(i % DOCKS.size())));
    }
    board.enqueue("move", task("urgent").addLocks("pallet").addAllLocks(DOCKS).setPriority(-1));
  }
}
