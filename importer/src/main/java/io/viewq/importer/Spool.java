package io.viewq.importer;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.NewTask;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Holds the checked rows until they are sent, gathered into batches, in a file that has no name. So
 * what is sent is what was checked, even if the input is a pipe or is being changed.
 */
public final class Spool implements Closeable {
  /** With the row that reaches it and the made-up ids, this is well within a request. */
  private static final int BATCH_BYTES = 1 << 20;

  /** With the row that reaches it, a group looks them all up in one step. */
  private static final int BATCH_LINKS = 1_900;

  /** Of heap, for all unfinished batches. Beyond it they are written as they are. */
  private static final long GATHERED_BYTES = 64 << 20;

  /** What an unfinished batch takes beside its rows. */
  private static final int BATCH_HEAP_BYTES = 512;

  private static final int BUFFER_BYTES = 1 << 18;

  /** Takes the batches, in an order that keeps each queue's, and that of each {@code after}. */
  public interface Visitor {
    void visit(Batch batch) throws IOException, InterruptedException;
  }

  /**
   * The rows that may go in one batch. A zone's batches are sent stage by stage, so a file of
   * thousands of jobs, each of which picks, packs and ships, still has full ones.
   */
  private record Lot(Destination destination, int stage) {}

  /** Where a zone's gathered rows are, unless that is in stage 0. */
  private static final class Stages {
    final Map<String, Integer> byQueue = new HashMap<>();
    final Map<String, Lot> byId = new HashMap<>();

    /** A row follows those that it waits for, and the earlier rows of its queue. */
    Lot place(Destination destination, NewTask task) {
      int stage = byQueue.getOrDefault(destination.queue(), 0);
      for (String id : task.getAfterList()) {
        Lot awaited = byId.get(id);
        stage =
            Math.max(
                stage,
                awaited == null
                    ? 1
                    : awaited.stage() + (awaited.destination().equals(destination) ? 0 : 1));
      }
      Lot lot = new Lot(destination, stage);
      if (stage > 0) {
        byQueue.put(destination.queue(), stage);
        byId.put(task.getId(), lot);
      }
      return lot;
    }
  }

  private static final class Gathering {
    final List<byte[]> rows = new ArrayList<>();
    int bytes;
    int links;
  }

  private final FileChannel file;
  private final CodedOutputStream out;
  private final Map<Lot, Gathering> gathering = new LinkedHashMap<>();
  private final Map<String, Stages> stagesByZone = new HashMap<>();
  private boolean hasSteps;
  private long gatheredBytes;

  public Spool(Path directory) throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile(directory, "viewq-import", ".spool"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    out = CodedOutputStream.newInstance(Channels.newOutputStream(file), BUFFER_BYTES);
  }

  /** Whether any row has an {@code after}. */
  boolean hasSteps() {
    return hasSteps;
  }

  void add(Destination destination, NewTask task, byte[] encodedRow) throws IOException {
    String zone = destination.zone();
    hasSteps |= task.getAfterCount() > 0;
    Stages stages =
        task.getAfterCount() > 0
            ? stagesByZone.computeIfAbsent(zone, _ -> new Stages())
            : stagesByZone.get(zone);
    Lot lot = stages == null ? new Lot(destination, 0) : stages.place(destination, task);
    Gathering batch = gathering.computeIfAbsent(lot, _ -> new Gathering());
    batch.rows.add(encodedRow);
    batch.bytes += encodedRow.length;
    batch.links += task.getAfterCount();
    gatheredBytes += encodedRow.length;
    if (batch.rows.size() == Limits.TASKS_PER_REQUEST
        || batch.bytes >= BATCH_BYTES
        || batch.links >= BATCH_LINKS) {
      stagesByZone.remove(zone);
      write(
          stages == null
              ? Stream.of(lot)
              : gathering.keySet().stream().filter(it -> it.destination().zone().equals(zone)));
    } else if (gatheredBytes + (long) gathering.size() * BATCH_HEAP_BYTES >= GATHERED_BYTES) {
      finish();
    }
  }

  /** Writes out all that was added. */
  void finish() throws IOException {
    write(gathering.keySet().stream());
    stagesByZone.clear();
    out.flush();
  }

  public void forEach(Visitor visitor) throws IOException, InterruptedException {
    CodedInputStream in =
        CodedInputStream.newInstance(
            new BufferedInputStream(Channels.newInputStream(file.position(0)), BUFFER_BYTES));
    while (!in.isAtEnd()) {
      Destination destination = new Destination(in.readString(), in.readString());
      visitor.visit(new Batch(destination, in.readUInt32(), in.readByteArray()));
      in.resetSizeCounter(); // Or reading would end at 2 GiB.
    }
  }

  void forEachRow(BiConsumer<Destination, Batch.Row> visitor)
      throws IOException, InterruptedException {
    forEach(batch -> batch.rows().forEach(row -> visitor.accept(batch.destination(), row)));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void write(Stream<Lot> lots) throws IOException {
    for (Lot lot : lots.sorted(Comparator.comparingInt(Lot::stage)).toList()) {
      write(lot.destination(), Objects.requireNonNull(gathering.remove(lot)));
    }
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
