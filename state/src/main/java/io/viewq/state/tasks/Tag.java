package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Slot;

/** A tag's row: its totals. Its unfinished tasks are counted in its {@link StateIndex}. */
final class Tag extends Slot {
  static final RowCodec<Tag> CODEC = new Codec();

  /** No other tag or queue of the group has it. */
  final long number;

  final Key index;
  final Idleness idleness = new Idleness();
  final ArrivalTimes inflow = new ArrivalTimes();
  long held;
  long completed;
  long cancelled;

  Tag(Key key, long number) {
    super(key);
    this.number = number;
    this.index = Keys.tagged(number);
  }

  private static final class Codec implements RowCodec<Tag> {
    @Override
    public void write(Tag tag, RowWriter out) {
      out.unsigned(tag.number).unsigned(tag.held).unsigned(tag.completed).unsigned(tag.cancelled);
      tag.idleness.write(out);
      tag.inflow.write(out);
    }

    @Override
    public Tag read(Key key, RowReader in) {
      Tag tag = new Tag(key, in.unsigned());
      tag.held = in.unsigned();
      tag.completed = in.unsigned();
      tag.cancelled = in.unsigned();
      tag.idleness.read(in);
      tag.inflow.read(in);
      return tag;
    }

    @Override
    public int heapBytes(Tag tag) {
      return 192;
    }
  }
}
