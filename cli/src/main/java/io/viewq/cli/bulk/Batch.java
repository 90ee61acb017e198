package io.viewq.cli.bulk;

import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The rows of one enqueue, in the file's order, as {@link Row#encode} wrote them. */
record Batch(Destination destination, int count, byte[] encodedRows) {
  /**
   * A valid task.
   *
   * @param number counts the file's tasks from 1, so blank lines do not change it
   */
  record Row(long line, long number, NewTask task) {
    /** What precedes the task. */
    static final int HEAD_BYTES = 2 * Long.BYTES + Integer.BYTES;

    byte[] encode() {
      byte[] encoded = task.toByteArray();
      return ByteBuffer.allocate(HEAD_BYTES + encoded.length)
          .putLong(line)
          .putLong(number)
          .putInt(encoded.length)
          .put(encoded)
          .array();
    }
  }

  List<Row> rows() {
    List<Row> rows = new ArrayList<>(count);
    for (ByteBuffer in = ByteBuffer.wrap(encodedRows); in.hasRemaining(); ) {
      long line = in.getLong();
      long number = in.getLong();
      int length = in.getInt();
      rows.add(new Row(line, number, taskAt(in.position(), length)));
      in.position(in.position() + length);
    }
    return rows;
  }

  private NewTask taskAt(int offset, int length) {
    try {
      return NewTask.parser().parseFrom(encodedRows, offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
