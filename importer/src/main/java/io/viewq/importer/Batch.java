package io.viewq.importer;

import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The rows of one enqueue, in the file's order, as {@link Row#encode} wrote them. */
public record Batch(Destination destination, int count, byte[] encodedRows) {
  /**
   * A valid task.
   *
   * @param copy counts equal rows without an id, from 1
   */
  record Row(long line, int copy, NewTask task) {
    /** The copy is left open, since rows are encoded in parallel but counted in order. */
    static byte[] encode(long line, NewTask task) {
      byte[] encoded = task.toByteArray();
      return ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES + encoded.length)
          .putLong(line)
          .putInt(0)
          .putInt(encoded.length)
          .put(encoded)
          .array();
    }

    static void setCopy(byte[] encoded, int copy) {
      ByteBuffer.wrap(encoded).putInt(Long.BYTES, copy);
    }
  }

  List<Row> rows() {
    List<Row> rows = new ArrayList<>(count);
    for (ByteBuffer in = ByteBuffer.wrap(encodedRows); in.hasRemaining(); ) {
      long line = in.getLong();
      int copy = in.getInt();
      int length = in.getInt();
      rows.add(new Row(line, copy, taskAt(in.position(), length)));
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
