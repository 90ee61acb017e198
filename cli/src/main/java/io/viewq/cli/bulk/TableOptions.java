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
      description =
          "The line that names the columns (default: the first with `id`, or with a column that an option names). Those above it are passed over.")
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

  @Option(
      names = "--no-totals",
      description = "Take rows that look like totals, headings or footers for tasks.")
  boolean hasNoTotals;

  boolean anyGiven() {
    return delimiter.isPresent()
        || hasNoTotals
        || quotes.isPresent()
        || headerLine.isPresent()
        || !names.isEmpty()
        || columnsMentioned().findAny().isPresent();
  }

  private Stream<String> columnsMentioned() {
    return Stream.of(mapped.keySet(), kept, ignored).flatMap(columns -> columns.stream());
  }

  /** Returns whether an option gives this heading, and not just a column's number. */
  boolean mentions(String heading) {
    return !Spelling.isDigits(heading)
        && columnsMentioned()
            .map(Spelling::visible)
            .anyMatch(Spelling.visible(heading)::equalsIgnoreCase);
  }

  boolean isKnown(String heading) {
    return Field.namedBy(heading).isPresent() || mentions(heading);
  }

  /** Returns whether this heading alone shows its line to be the header. */
  boolean marksHeader(String heading) {
    return mentions(heading) || Field.namedBy(heading).filter(Field::marksHeader).isPresent();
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
