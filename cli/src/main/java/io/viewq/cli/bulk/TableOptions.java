package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options that say how a table is laid out, and what its columns are for. */
final class TableOptions {
  enum Quotes {
    CSV,
    NONE
  }

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "Between cells, such as ';' or tab (default: the one in the header).")
  private Optional<String> delimiter = Optional.empty();

  @Option(
      names = "--quotes",
      paramLabel = "csv|none",
      description = "Whether double quotes enclose cells, or are text like any other.")
  Optional<Quotes> quotes = Optional.empty();

  @Option(
      names = "--header-line",
      paramLabel = "NUMBER",
      description = "The line that names the columns. Those above it are passed over.")
  Optional<Integer> headerLine = Optional.empty();

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      description = "The columns' names, for a table that has no header.")
  List<String> names = List.of();

  @Option(
      names = "--map",
      paramLabel = "COLUMN=FIELD",
      description = "Fill a task's field from a column, such as 'Order ID=id'. Repeatable.")
  Map<String, Field> mapped = Map.of();

  @Option(
      names = "--keep",
      paramLabel = "COLUMN",
      description = "Put a column in the payload, though it is named like a field. Repeatable.")
  List<String> kept = List.of();

  @Option(names = "--ignore", paramLabel = "COLUMN", description = "Leave it out. Repeatable.")
  List<String> ignored = List.of();

  boolean anyGiven() {
    return delimiter.isPresent()
        || quotes.isPresent()
        || headerLine.isPresent()
        || !names.isEmpty()
        || columnsMentioned().findAny().isPresent();
  }

  Stream<String> columnsMentioned() {
    return Stream.of(mapped.keySet(), kept, ignored).flatMap(columns -> columns.stream());
  }

  boolean isKnown(String heading) {
    return Field.namedBy(heading).isPresent()
        || columnsMentioned().anyMatch(heading.strip()::equalsIgnoreCase);
  }

  Optional<Character> delimiter() {
    return delimiter.map(
        given -> {
          if (given.equals("tab") || given.equals("\\t")) {
            return '\t';
          }
          if (given.length() != 1) {
            throw usage("--delimiter is one character, or the word tab");
          }
          return given.charAt(0);
        });
  }
}
