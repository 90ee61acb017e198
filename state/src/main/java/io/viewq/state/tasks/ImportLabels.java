package io.viewq.state.tasks;

import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.LabelInfo;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * How many tasks each queue's latest imports have added under their labels. A made-up id changes
 * with its row, so only this count can show an import that its file no longer has an earlier row.
 */
final class ImportLabels {
  static final int MOST_LABELS_PER_QUEUE = 2_000;

  private record Use(long label, LabelInfo info) {}

  private final Rows<List<Use>> rows;

  ImportLabels(RowCache cache) {
    this.rows = cache.rows(Table.ROWS, new Codec());
  }

  LabelInfo describe(TaskQueue queue, long label) {
    return usesIn(queue).stream()
        .filter(use -> use.label() == label)
        .map(Use::info)
        .findFirst()
        .orElse(LabelInfo.getDefaultInstance());
  }

  /** Whether another file has added tasks since this one was checked, which voids that check. */
  boolean hasChanged(TaskQueue queue, Label label) {
    LabelInfo now = describe(queue, label.getName());
    return now.getFile() != label.getFile() && now.getTasks() > label.getTasksSeen();
  }

  void add(TaskQueue queue, Label label, int tasks) {
    long name = label.getName();
    LabelInfo known = describe(queue, name);
    // A file that adds nothing here may add a queue, which a later file can then leave out.
    if (tasks == 0 && (known.getTasks() == 0 || label.getQueues() <= known.getQueues())) {
      return;
    }
    Use latest =
        new Use(
            name,
            LabelInfo.newBuilder()
                .setTasks(known.getTasks() + tasks)
                .setFile(tasks == 0 ? known.getFile() : label.getFile())
                .setQueues(label.getQueues())
                .setQueuesHash(label.getQueuesHash())
                .build());
    Stream<Use> others = usesIn(queue).stream().filter(use -> use.label() != name);
    rows.put(
        Keys.labelsOf(queue.number),
        Stream.concat(Stream.of(latest), others).limit(MOST_LABELS_PER_QUEUE).toList());
  }

  void forget(TaskQueue queue) {
    Key key = Keys.labelsOf(queue.number);
    if (rows.peek(key) != null) {
      rows.discard(key);
    }
  }

  /** Returns the newest first. */
  private List<Use> usesIn(TaskQueue queue) {
    return Objects.requireNonNullElse(rows.get(Keys.labelsOf(queue.number)), List.of());
  }

  private static final class Codec implements RowCodec<List<Use>> {
    @Override
    public void write(List<Use> uses, RowWriter out) {
      out.unsigned(uses.size());
      uses.forEach(use -> out.fixed(use.label()).bytes(use.info().toByteString()));
    }

    @Override
    public List<Use> read(Key key, RowReader in) {
      return in.list(_ -> new Use(in.fixed(), in.message(LabelInfo.parser())));
    }

    @Override
    public int heapBytes(List<Use> uses) {
      return 48 + 96 * uses.size();
    }
  }
}
