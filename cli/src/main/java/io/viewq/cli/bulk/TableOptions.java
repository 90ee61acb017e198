package io.viewq.cli.bulk;

import io.viewq.importer.Field;
import io.viewq.importer.TableFormat;
import io.viewq.importer.TableFormat.Quotes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that say how a table is laid out, and what its columns are for. */
final class TableOptions {
  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "Between cells, such as ';' or tab (default: the one in the header).")
  private Optional<String> delimiter = Optional.empty();

  @Option(
      names = "--quotes",
      paramLabel = "csv|none",
      description = "Whether double quotes enclose cells, or are text like any other.")
  private Optional<Quotes> quotes = Optional.empty();

  @Option(
      names = "--header-line",
      paramLabel = "NUMBER",
      description =
          "The line that names the columns (default: the first with `id`, or with a column that an option names). Those above it are passed over.")
  private Optional<Integer> headerLine = Optional.empty();

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      description = "The columns' names, for a table that has no header.")
  private List<String> names = List.of();

  @Option(
      names = "--map",
      paramLabel = "COLUMN=FIELD",
      description = "Fill a task's field from a column, such as 'Order ID=id'. Repeatable.")
  private Map<String, Field> mapped = Map.of();

  @Option(
      names = "--keep",
      paramLabel = "COLUMN",
      description = "Put a column in the payload, though it is named like a field. Repeatable.")
  private List<String> kept = List.of();

  @Option(names = "--ignore", paramLabel = "COLUMN", description = "Leave it out. Repeatable.")
  private List<String> ignored = List.of();

  @Option(
      names = "--no-totals",
      description = "Take rows that look like totals, headings or footers for tasks.")
  private boolean hasNoTotals;

  TableFormat format() {
    return new TableFormat(
        delimiter, quotes, headerLine, names, mapped, kept, ignored, hasNoTotals);
  }
}
