package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;
import io.viewq.dispatch.store.RowCodec;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.dispatch.store.Rows;
import io.viewq.dispatch.store.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The layouts with which each queue's latest imports used their labels. Ids that are made up from a
 * label change with the layout, so the tasks themselves cannot show that a row is in already.
 */
final class ImportLabels {
  static final int MOST_USES_PER_QUEUE = 2_000;

  private record Use(long label, long layout) {}

  private final Rows<List<Use>> rows;

  ImportLabels(RowCache cache) {
    this.rows = cache.rows(Table.ROWS, new Codec());
  }

  /**
   * Whether the label has been used in the queue, but not with all of these layouts. One known
   * layout proves nothing, since a row that lacks a renamed field keeps its own.
   */
  boolean hadOtherLayouts(TaskQueue queue, Instruction.Add.Label label) {
    List<Long> earlier =
        usesIn(queue).stream().filter(it -> it.label() == label.hash()).map(Use::layout).toList();
    return !earlier.isEmpty() && !earlier.containsAll(label.layouts());
  }

  void add(TaskQueue queue, Instruction.Add.Label label) {
    List<Use> earlier = usesIn(queue);
    List<Use> given = label.layouts().stream().map(it -> new Use(label.hash(), it)).toList();
    if (!earlier.containsAll(given)) {
      List<Use> all = Stream.concat(given.stream(), earlier.stream()).distinct().toList();
      // A label that kept only some of its layouts would refuse its own file.
      List<Long> oldest = all.stream().skip(MOST_USES_PER_QUEUE).map(Use::label).toList();
      List<Use> kept = all.stream().filter(it -> !oldest.contains(it.label())).toList();
      rows.put(Keys.labelsOf(queue.number), kept);
    }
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
      uses.forEach(use -> out.fixed(use.label()).fixed(use.layout()));
    }

    @Override
    public List<Use> read(Key key, RowReader in) {
      return in.list(_ -> new Use(in.fixed(), in.fixed()));
    }

    @Override
    public int heapBytes(List<Use> uses) {
      return 48 + 40 * uses.size();
    }
  }
}
