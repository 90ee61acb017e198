package io.viewq.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.dispatch.validation.ValidRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;

/**
 * Checks every row and spools the good ones. While this thread reads, runs of rows are parsed on
 * all cores, and taken one at a time in the file's order.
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

  private record Good(Destination destination, byte[] row, byte[] digest, OptionalLong idHash)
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
    digest.update(sha256().digest(label.getBytes(UTF_8)));
    Deque<CompletableFuture<Void>> underWay = new ArrayDeque<>();
    CompletableFuture<Void> taken = CompletableFuture.completedFuture(null);
    boolean hasMore = true;
    while (hasMore || !underWay.isEmpty()) {
      if (hasMore && underWay.size() < RUNS_AT_ONCE) {
        List<Source.Unparsed> run = new ArrayList<>();
        hasMore = fill(run);
        long first = rows + 1;
        rows += run.size();
        taken =
            CompletableFuture.supplyAsync(() -> checkAll(run, first))
                .thenAcceptBothAsync(taken, (checked, _) -> take(checked));
        underWay.add(taken);
      } else {
        await(underWay.removeFirst());
        onRows.accept(rows);
      }
    }
    spool.finish();
    ids.report(spool, bad);
    return new Contents(rows, HexFormat.of().formatHex(digest.digest(), 0, DIGEST_BYTES), bad);
  }

  private static void await(CompletableFuture<Void> taken) throws IOException {
    try {
      taken.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException spooling) {
        throw spooling.getCause();
      }
      throw e;
    }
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

  private List<Checked> checkAll(List<Source.Unparsed> run, long firstNumber) {
    List<Checked> checked = new ArrayList<>(run.size());
    MessageDigest hasher = sha256();
    for (Source.Unparsed row : run) {
      checked.add(check(row, firstNumber + checked.size(), hasher));
    }
    return checked;
  }

  private Checked check(Source.Unparsed row, long number, MessageDigest hasher) {
    try {
      Text.checkDecoded(row.cells());
      Source.Parsed parsed = source.parse(row.cells());
      parsed.destination().check();
      ValidRequest.check(parsed.task());
      return good(parsed.destination(), new Batch.Row(row.line(), number, parsed.task()), hasher);
    } catch (InvalidRequestException e) {
      return new Bad(row.line(), String.valueOf(e.getMessage()));
    }
  }

  private static Good good(Destination to, Batch.Row row, MessageDigest hasher) {
    byte[] encoded = row.encode();
    hasher.update((to.zone() + '\n' + to.queue() + '\n').getBytes(UTF_8));
    hasher.update(encoded, Batch.Row.HEAD_BYTES, encoded.length - Batch.Row.HEAD_BYTES);
    OptionalLong idHash =
        row.task().hasId()
            ? OptionalLong.of(RepeatedIds.hashOf(RepeatedIds.nameOf(to, row.task())))
            : OptionalLong.empty();
    return new Good(to, encoded, hasher.digest(), idHash);
  }

  private void take(List<Checked> run) {
    for (Checked row : run) {
      switch (row) {
        case Bad(long line, String problem) -> bad.add(line, problem);
        case Good good -> {
          digest.update(good.digest());
          good.idHash().ifPresent(ids::add);
          try {
            spool.add(good.destination(), good.row());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      }
    }
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
