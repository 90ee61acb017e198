package io.viewq.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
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
   * @param named the destinations as the rows give them
   */
  record Contents(Summary.Counts counts, String digest, Set<Destination> named, BadRows bad) {}

  private sealed interface Checked {}

  private record Good(
      Destination destination,
      Batch.Row row,
      boolean hasPriority,
      byte[] encoded,
      byte[] digest,
      Clashes.Hashes hashes)
      implements Checked {}

  private record Bad(long line, String problem) implements Checked {}

  private final Source source;
  private final Values values;
  private final Destination defaults;
  private final Spool spool;
  private final BadRows bad = new BadRows();
  private final Map<Destination, Destination> destinations = new ConcurrentHashMap<>();
  private final Summary summary = new Summary();
  private final Clashes clashes;
  private final WholeColumns wholeColumns;
  private final MessageDigest digest = sha256();
  private long rows;

  Intake(Source source, Values values, Destination defaults, Spool spool) {
    this.source = source;
    this.values = values;
    this.defaults = defaults;
    this.clashes = new Clashes(values.trustsNames(), bad);
    this.wholeColumns = new WholeColumns(values);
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
    clashes.report(spool);
    wholeColumns.report(bad);
    return new Contents(
        summary.counts(),
        HexFormat.of().formatHex(digest.digest(), 0, DIGEST_BYTES),
        destinations.keySet(),
        bad);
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
      if (row.problem() != null) {
        return new Bad(row.line(), row.problem());
      }
      Source.Parsed parsed = source.parse(row.cells());
      Destination to = checked(values.destination(parsed));
      NewTask task = values.task(parsed);
      ValidRequest.check(task);
      return good(to, new Batch.Row(row.line(), number, task), parsed.hasPriority(), hasher);
    } catch (InvalidRequestException e) {
      return new Bad(row.line(), String.valueOf(e.getMessage()));
    }
  }

  /** Rows share one instance, which the thread that takes them in order then finds in its cache. */
  private Destination checked(Destination named) throws InvalidRequestException {
    Destination known = destinations.get(named);
    if (known != null) {
      return known;
    }
    Destination destination = named.orElse(defaults);
    destination.check();
    destinations.put(named, destination);
    return destination;
  }

  private Good good(Destination to, Batch.Row row, boolean hasPriority, MessageDigest hasher) {
    byte[] encoded = row.encode();
    hasher.update((to.zone() + '\n' + to.queue() + '\n').getBytes(UTF_8));
    hasher.update(encoded, Batch.Row.HEAD_BYTES, encoded.length - Batch.Row.HEAD_BYTES);
    return new Good(
        to, row, hasPriority, encoded, hasher.digest(), clashes.hashesOf(to.zone(), row.task()));
  }

  private void take(List<Checked> run) {
    for (Checked row : run) {
      switch (row) {
        case Bad(long line, String problem) -> bad.add(line, problem);
        case Good good -> take(good);
      }
    }
  }

  private void take(Good good) {
    digest.update(good.digest());
    if (summary.add(good.destination(), good.row().task(), good.hasPriority())) {
      clashes.add(good.destination(), good.row().line());
    }
    clashes.add(good.hashes());
    wholeColumns.add(good.row().task(), good.row().line());
    try {
      spool.add(good.destination(), good.encoded());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
