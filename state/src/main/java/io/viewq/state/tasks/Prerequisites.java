package io.viewq.state.tasks;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a blocked task still waits for.
 *
 * @param delayMillis the delay that begins once all those tasks are completed
 */
record Prerequisites(List<Awaited> tasks, long delayMillis) {
  /** A task's id, and its {@link Task#dependants}, which no later task with that id shares. */
  record Awaited(String id, long dependants) {}

  List<String> ids() {
    return tasks.stream().map(Awaited::id).toList();
  }

  Prerequisites with(List<Awaited> more) {
    return new Prerequisites(Stream.concat(tasks.stream(), more.stream()).toList(), delayMillis);
  }

  Prerequisites without(long dependants) {
    return new Prerequisites(
        tasks.stream().filter(task -> task.dependants() != dependants).toList(), delayMillis);
  }

  void write(RowWriter out) {
    out.unsigned(tasks.size());
    tasks.forEach(task -> out.text(task.id()).unsigned(task.dependants()));
    out.unsigned(delayMillis);
  }

  static Prerequisites read(RowReader in) {
    return new Prerequisites(in.list(_ -> new Awaited(in.text(), in.unsigned())), in.unsigned());
  }

  int heapBytes() {
    int bytes = 48;
    for (Awaited task : tasks) {
      bytes += 72 + task.id().length();
    }
    return bytes;
  }
}
