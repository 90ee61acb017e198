package io.viewq.simulator.check;

import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.observe.Operation;
import java.util.List;
import java.util.Optional;

/** A task's id, which is unique only in its zone. */
record TaskName(String zone, String id) {
  static TaskName of(Operation operation, String id) {
    return new TaskName(operation.request().getZone(), id);
  }

  /** Returns the task whose hold the request would end or extend. */
  static Optional<TaskName> heldIn(Request request) {
    Write write = request.getWrite();
    Optional<String> id =
        switch (write.getCommandCase()) {
          case COMPLETE -> Optional.of(write.getComplete().getTask());
          case REQUEUE -> Optional.of(write.getRequeue().getTask());
          case RELEASE -> Optional.of(write.getRelease().getTask());
          case EXTEND -> Optional.of(write.getExtend().getTask());
          default -> Optional.empty();
        };
    return id.map(task -> new TaskName(request.getZone(), task));
  }

  /** The same, with all those of a completion of many. */
  static List<TaskName> allHeldIn(Request request) {
    List<Completion> many = request.getWrite().getComplete().getTasksList();
    return many.isEmpty()
        ? heldIn(request).stream().toList()
        : many.stream().map(it -> new TaskName(request.getZone(), it.getTask())).toList();
  }

  @Override
  public String toString() {
    return zone + "/" + id;
  }
}
