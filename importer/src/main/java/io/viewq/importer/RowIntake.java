package io.viewq.importer;

import io.viewq.protocol.wire.NewTask;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks every row and spools the good ones. While this thread reads, runs of rows are parsed on
 * all cores, and taken one at a time in the file's order.
 */
public final class RowIntake {
  private static final int RUN_CHARS = 1 << 18;
  private static final int RUN_ROWS = 2_048;
  private static final int RUNS_AT_ONCE = 2 * Runtime.getRuntime().availableProcessors();

  static final String LABEL_ADVICE =
      "--label with a name for this file, such as its own with today's date, to have ids made up from it.";

  /**
   * A whole file.
   *
   * @param named the destinations as the rows give them
   * @param queues the same with the defaults filled in
   * @param level3Use the first row that a cluster below level 3 would refuse, if any
   */
  public record Contents(
      Summary.Counts counts,
      Set<Destination> named,
      Set<Destination> queues,
      BadRows bad,
      @Nullable FieldUse level3Use) {}

  public record FieldUse(long line, String field) {}

  private sealed interface Checked {}

  private record Good(
      Destination destination,
      long line,
      NewTask task,
      boolean hasPriority,
      boolean isLiteral,
      String level3Field,
      byte[] encoded,
      MadeUpIds.@Nullable RowHashes idHashes,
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
  private final MadeUpIds ids;
  private long rows;
  private @Nullable FieldUse level3Use;

  public RowIntake(Source source, Values values, Destination defaults, MadeUpIds ids, Spool spool) {
    this.ids = ids;
    this.source = source;
    this.values = values;
    this.defaults = defaults;
    this.clashes = new Clashes(values.trustsNames(), bad);
    this.wholeColumns = new WholeColumns(values);
    this.spool = spool;
  }

  /** Reads to the end. */
  public Contents readAll(LongConsumer onRows) throws IOException, InterruptedException {
    Deque<CompletableFuture<Void>> underWay = new ArrayDeque<>();
    CompletableFuture<Void> taken = CompletableFuture.completedFuture(null);
    boolean hasMore = true;
    while (hasMore || !underWay.isEmpty()) {
      if (hasMore && underWay.size() < RUNS_AT_ONCE) {
        List<Source.Unparsed> run = new ArrayList<>();
        hasMore = fill(run);
        rows += run.size();
        taken =
            CompletableFuture.supplyAsync(() -> run.stream().map(this::check).toList())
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
    source.report(bad);
    return new Contents(
        summary.counts(), destinations.keySet(), Set.copyOf(destinations.values()), bad, level3Use);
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

  private Checked check(Source.Unparsed row) {
    try {
      Text.checkDecoded(row.cells());
      if (row.problem() != null) {
        return new Bad(row.line(), row.problem());
      }
      Source.Parsed parsed = source.parse(row.cells());
      Destination named = values.destination(parsed);
      Destination to = checked(named);
      OptionalLong priority = values.integer(Field.PRIORITY, parsed.priority());
      NewTask task = values.task(parsed).setPriority(priority.orElse(0)).build();
      String level3Field = ValidRequest.check(task);
      if (!task.hasId() && !ids.hasLabel()) {
        return new Bad(
            row.line(),
            "It has no `id`. Give it one, remove it if it is no task, or give " + LABEL_ADVICE);
      }
      return new Good(
          to,
          row.line(),
          task,
          priority.isPresent(),
          parsed.isLiteral(),
          level3Field,
          Batch.Row.encode(row.line(), task),
          task.hasId() ? null : ids.hashesOf(named, to, task),
          parsed.isLiteral()
              ? Clashes.hashesOfLiteral(to.zone(), task)
              : clashes.hashesOf(to.zone(), task));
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

  private void take(List<Checked> run) {
    for (Checked row : run) {
      switch (row) {
        case Bad(long line, String problem) -> bad.add(line, problem);
        case Good good -> take(good);
      }
    }
  }

  private void take(Good good) {
    MadeUpIds.RowHashes idHashes = good.idHashes();
    if (idHashes != null) {
      Batch.Row.setCopy(good.encoded(), ids.count(idHashes, good.line()));
    }
    if (summary.add(good.destination(), good.task(), good.hasPriority()) && !good.isLiteral()) {
      clashes.add(good.destination(), good.line());
    }
    if (level3Use == null && !good.level3Field().isEmpty()) {
      level3Use = new FieldUse(good.line(), good.level3Field());
    }
    clashes.add(good.hashes());
    if (!good.isLiteral()) {
      clashes.addTag(good.destination().zone(), good.task(), good.line());
      wholeColumns.add(good.task(), good.line());
    }
    try {
      spool.add(good.destination(), good.task(), good.encoded());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
