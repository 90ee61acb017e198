package io.viewq.cli.bulk;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.protocol.wire.NewTask;
import java.io.UncheckedIOException;
import java.util.List;

/** The rows of one enqueue, in the file's order. */
record Batch(Destination destination, List<Row> rows) {
  /**
   * A valid task.
   *
   * @param number counts the file's tasks from 1, so blank lines do not change it
   * @param task an encoded {@link NewTask}
   */
  record Row(long line, long number, ByteString task) {
    NewTask decode() {
      try {
        return NewTask.parseFrom(task);
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  int bytes() {
    return rows.stream().mapToInt(row -> row.task().size()).sum();
  }
}
