package io.viewq.cli.bulk;

import com.google.protobuf.ByteString;
import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Checks every row and spools the good ones. Runs of rows are parsed on all cores, and taken back
 * in the file's order.
 */
final class Intake {
  private static final int RUN_CHARS = 1 << 18;
  private static final int RUN_ROWS = 2_048;
  private static final int RUNS_AT_ONCE = 2 * Runtime.getRuntime().availableProcessors();
  private static final int DIGEST_BYTES = 10;

  /**
   * A whole file.
   *
   * @param digest of what its rows mean, however they were written
   */
  record Contents(long rows, String digest, BadRows bad) {}

  private sealed interface Checked {}

  private record Good(long line, Destination destination, ByteString task, OptionalLong idHash)
      implements Checked {}

  private record Bad(long line, String problem) implements Checked {}

  private final Source source;
  private final Spool spool;
  private final BadRows bad = new BadRows();
  private final RepeatedIds ids = new RepeatedIds();
  private final MessageDigest digest = sha256();
  private long rows;

  Intake(Source source, Spool spool) {
    this.source = source;
    this.spool = spool;
  }

  /** Reads to the end. The label is part of the digest. */
  Contents readAll(String label, LongConsumer onRows) throws IOException, InterruptedException {
    addToDigest(ByteString.copyFromUtf8(label));
    Deque<CompletableFuture<List<Checked>>> parsing = new ArrayDeque<>();
    boolean hasMore = true;
    while (hasMore || !parsing.isEmpty()) {
      if (hasMore && parsing.size() < RUNS_AT_ONCE) {
        List<Source.Unparsed> run = new ArrayList<>();
        hasMore = fill(run);
        parsing.add(CompletableFuture.supplyAsync(() -> run.stream().map(this::check).toList()));
      } else {
        take(parsing.removeFirst().join());
        onRows.accept(rows);
      }
    }
    spool.finish();
    ids.report(spool, bad);
    return new Contents(rows, HexFormat.of().formatHex(digest.digest(), 0, DIGEST_BYTES), bad);
  }

  /** Returns false at the file's end. */
  private boolean fill(List<Source.Unparsed> run) throws IOException {
    int chars = 0;
    while (run.size() < RUN_ROWS && chars < RUN_CHARS) {
      Source.Unparsed row = source.next();
      if (row == null) {
        return false;
      }
      run.add(row);
      for (String cell : row.cells()) {
        chars += cell.length() + 1;
      }
    }
    return true;
  }

  private Checked check(Source.Unparsed row) {
    try {
      Text.checkDecoded(row.cells());
      Source.Parsed parsed = source.parse(row.cells());
      NewTask task = parsed.task();
      parsed.destination().check();
      ValidRequest.check(task);
      OptionalLong idHash =
          task.hasId()
              ? OptionalLong.of(RepeatedIds.hashOf(RepeatedIds.nameOf(parsed.destination(), task)))
              : OptionalLong.empty();
      return new Good(row.line(), parsed.destination(), task.toByteString(), idHash);
    } catch (InvalidRequestException e) {
      return new Bad(row.line(), String.valueOf(e.getMessage()));
    }
  }

  private void take(List<Checked> run) throws IOException {
    for (Checked row : run) {
      switch (row) {
        case Bad(long line, String problem) -> bad.add(line, problem);
        case Good(long line, Destination to, ByteString task, OptionalLong idHash) -> {
          addToDigest(ByteString.copyFromUtf8(to.zone() + '\n' + to.queue()));
          addToDigest(task);
          idHash.ifPresent(ids::add);
          spool.add(to, new Batch.Row(line, ++rows, task));
        }
      }
    }
  }

  private void addToDigest(ByteString part) {
    digest.update(
        ByteBuffer.allocate(Integer.BYTES + part.size())
            .putInt(part.size())
            .put(part.asReadOnlyByteBuffer())
            .array());
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
