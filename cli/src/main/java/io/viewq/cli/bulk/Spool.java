package io.viewq.cli.bulk;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.viewq.protocol.Limits;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds the checked rows until they are sent, gathered into batches, in a file that has no name. So
 * what is sent is what was checked, even if the input is a pipe or is being changed.
 */
final class Spool implements Closeable {
  /** With the row that reaches it and the made-up ids, this is well within a request. */
  private static final int BATCH_BYTES = 1 << 20;

  /** Of heap, for all unfinished batches. Beyond it they are written as they are. */
  private static final long GATHERED_BYTES = 64 << 20;

  /** What an unfinished batch takes beside its rows. */
  private static final int BATCH_HEAP_BYTES = 512;

  private static final int BUFFER_BYTES = 1 << 18;

  /** Takes the batches, in an order that keeps each queue's. */
  interface Visitor {
    void visit(Batch batch) throws IOException, InterruptedException;
  }

  private static final class Gathering {
    final List<byte[]> rows = new ArrayList<>();
    int bytes;
  }

  private final FileChannel file;
  private final CodedOutputStream out;
  private final Map<Destination, Gathering> gathering = new LinkedHashMap<>();
  private long gatheredBytes;

  Spool(Path directory) throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile(directory, "viewq-import", ".spool"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    out = CodedOutputStream.newInstance(Channels.newOutputStream(file), BUFFER_BYTES);
  }

  void add(Destination destination, byte[] encodedRow) throws IOException {
    Gathering batch = gathering.computeIfAbsent(destination, _ -> new Gathering());
    batch.rows.add(encodedRow);
    batch.bytes += encodedRow.length;
    gatheredBytes += encodedRow.length;
    if (batch.rows.size() == Limits.TASKS_PER_REQUEST || batch.bytes >= BATCH_BYTES) {
      gathering.remove(destination);
      write(destination, batch);
    } else if (gatheredBytes + (long) gathering.size() * BATCH_HEAP_BYTES >= GATHERED_BYTES) {
      finish();
    }
  }

  /** Writes out all that was added. */
  void finish() throws IOException {
    for (Map.Entry<Destination, Gathering> batch : gathering.entrySet()) {
      write(batch.getKey(), batch.getValue());
    }
    gathering.clear();
    out.flush();
  }

  void forEach(Visitor visitor) throws IOException, InterruptedException {
    CodedInputStream in =
        CodedInputStream.newInstance(
            new BufferedInputStream(Channels.newInputStream(file.position(0)), BUFFER_BYTES));
    while (!in.isAtEnd()) {
      Destination destination = new Destination(in.readString(), in.readString());
      visitor.visit(new Batch(destination, in.readUInt32(), in.readByteArray()));
      in.resetSizeCounter(); // Or reading would end at 2 GiB.
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void write(Destination destination, Gathering batch) throws IOException {
    out.writeStringNoTag(destination.zone());
    out.writeStringNoTag(destination.queue());
    out.writeUInt32NoTag(batch.rows.size());
    out.writeUInt32NoTag(batch.bytes);
    for (byte[] row : batch.rows) {
      out.writeRawBytes(row);
    }
    gatheredBytes -= batch.bytes;
  }
}
