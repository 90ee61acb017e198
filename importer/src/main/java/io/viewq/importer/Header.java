package io.viewq.importer;

import static io.viewq.admin.CommandException.usage;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import io.viewq.admin.CommandException;
import io.viewq.importer.Source.Unparsed;
import io.viewq.importer.TableFormat.Quotes;
import io.viewq.state.validation.InvalidRequestException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds where a table begins and how it is divided. A line is the header only if an option says so
 * or it names known columns, since nothing else tells a header from a task.
 */
final class Header {
  private static final int SAMPLE_CHARS = 1 << 16;
  private static final int SAMPLE_ROWS = 30;
  private static final List<Character> DELIMITERS = List.of('\t', ',', ';', '|');
  private static final Pattern DELIMITER = Pattern.compile("[\t,;|]");
  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"");

  /** A comma of running text, or a decimal one. */
  private static final Pattern COMMA_IN_TEXT = Pattern.compile(", \\S|(^|[, ])-?\\d+,\\d");

  /** Excel reads the delimiter from such a first line. */
  private static final Pattern SEP = Pattern.compile("(?i)\"?sep=(.)\"?[,;\t ]*");

  /** A row of the sample, as one delimiter divides it. */
  private record Reading(char delimiter, long line, List<String> cells) {
    long filled() {
      return cells.stream().filter(cell -> !cell.isEmpty()).count();
    }
  }

  private final TableFormat options;
  private final Reading first;

  /** The sample's lines from the table's first on, with their quoted cells emptied. */
  private final List<String> bareLines;

  /** Consumes the lines above the table. */
  Header(BufferedReader text, TableFormat options) throws IOException {
    this.options = options;
    long skipped = skip(text, options.headerLine().orElse(1) - 1);
    Matcher sep = SEP.matcher(peek(text).lines().findFirst().orElse(""));
    Optional<Character> declared =
        sep.matches() ? Optional.of(sep.group(1).charAt(0)) : Optional.empty();
    skipped += skip(text, declared.isPresent() ? 1 : 0);
    String sample = peek(text);
    Optional<Character> given = options.delimiter().or(() -> declared);
    List<Reading> rows = new ArrayList<>();
    for (char delimiter : given.map(List::of).orElse(DELIMITERS)) {
      rows.addAll(read(sample, delimiter, skipped));
    }
    rows.sort(comparingLong(Reading::line));
    boolean mustFind =
        options.headerLine().isEmpty() && options.names().isEmpty() && !rows.isEmpty();
    if (rows.isEmpty()) {
      first = new Reading(given.orElse(','), skipped + 1, List.of());
    } else {
      first = bestReading(rows, (mustFind ? find(rows) : rows.getFirst()).line(), given);
    }
    if (mustFind) {
      checkIsTheOnlyOne(rows);
    }
    // Ahead of any complaint about the headings, which would not help.
    rows.stream()
        .filter(row -> row.line() > first.line() && row.delimiter() == first.delimiter())
        .forEach(row -> Csv.checkIsNoRule(row.line(), row.cells()));
    if (mustFind) {
      checkIsNoTask(rows);
    }
    skip(text, first.line() - 1 - skipped);
    bareLines = QUOTED.matcher(peek(text)).replaceAll("\"").lines().limit(SAMPLE_ROWS).toList();
  }

  long linesAbove() {
    return first.line() - 1;
  }

  char delimiter() {
    return first.delimiter();
  }

  /** Returns whether each line below the first has a comma that may be part of a cell. */
  boolean mayAllRowsHaveStrayCommas() {
    return bareLines.stream()
        .skip(1)
        .allMatch(line -> !Spelling.hasLetterOrDigit(line) || COMMA_IN_TEXT.matcher(line).find());
  }

  /** Returns whether the header or the first row has a space after its first delimiter. */
  boolean isPadded() {
    return bareLines.stream()
        .limit(2)
        .anyMatch(line -> line.startsWith(delimiter() + " ", line.indexOf(delimiter())));
  }

  static void checkDecoded(long line, List<String> cells) {
    try {
      Text.checkDecoded(cells);
    } catch (InvalidRequestException e) {
      throw usage("line %d: %s".formatted(line, e.getMessage()));
    }
  }

  private Reading find(List<Reading> rows) {
    return rows.stream().filter(this::isHeader).findFirst().orElseThrow(() -> notFound(rows));
  }

  /** A task may have one cell such as lock or zone. */
  private boolean isHeader(Reading row) {
    return known(row) > 1 || headings(row).anyMatch(options::marksHeader);
  }

  private long known(Reading row) {
    return headings(row).filter(options::isKnown).count();
  }

  /** Names are compared without their punctuation, so an undivided {@code id;;} would be one. */
  private Stream<String> headings(Reading row) {
    return row.cells().stream()
        .filter(cell -> options.mentions(cell) || !DELIMITER.matcher(cell).find());
  }

  /** Of several delimiters in the line, takes the one that sets the most known names apart. */
  private Reading bestReading(List<Reading> rows, long line, Optional<Character> given) {
    List<Reading> found =
        rows.stream()
            .filter(row -> row.line() == line && row.cells().size() > 1)
            .sorted(comparingLong(row -> -known(row)))
            .toList();
    if (found.isEmpty()) {
      return rows.stream()
          .filter(row -> row.line() == line && row.delimiter() == given.orElse(','))
          .findFirst()
          .orElse(new Reading(given.orElse(','), line, List.of()));
    }
    Reading best = found.getFirst();
    if (found.size() > 1 && best.delimiter() != '\t' && known(best) == known(found.get(1))) {
      throw usage(
          "line %d has both '%s' and '%s'. Give the one that divides cells as --delimiter."
              .formatted(line, best.delimiter(), found.get(1).delimiter()));
    }
    return best;
  }

  /** A task may have the cell ID, which is also Idaho, and so may a title. */
  private void checkIsTheOnlyOne(List<Reading> rows) {
    for (Reading row : rows) {
      boolean isRival =
          row.line() < first.line()
              ? row.delimiter() == delimiter() && row.filled() > Math.max(1, first.filled() / 2)
              : row.line() > first.line() && namesAsMuch(row);
      if (isRival || (row.line() < first.line() && first.filled() == 1)) {
        throw usage(
            "line %1$d and line %2$d could each be the header. Give --header-line %1$d if it is, or --header-line %2$d if no line above that is a task, or --columns if there is no header."
                .formatted(Math.min(row.line(), first.line()), Math.max(row.line(), first.line())));
      }
    }
  }

  private void checkIsNoTask(List<Reading> rows) {
    List<List<String>> below =
        rows.stream()
            .filter(row -> row.line() > first.line() && row.delimiter() == delimiter())
            .map(Reading::cells)
            .toList();
    if (known(first) > 0
        && first.cells().stream().noneMatch(options::mentions)
        && !new HeaderEvidence(first.cells(), below).showsHeader()) {
      throw usage(
          "line %1$d may be the header or a task: it has `%2$s`, but reads like a row of values. Give --header-line %1$d if it is the header. A table without one needs --columns, such as --columns id,lock,sku."
              .formatted(
                  first.line(),
                  headings(first).filter(options::isKnown).collect(joining("` and `"))));
    }
  }

  private boolean namesAsMuch(Reading row) {
    boolean beginsAlike =
        options.isKnown(row.cells().getFirst())
            && first.cells().stream().limit(1).anyMatch(options::isKnown);
    return known(row) > Math.max(1, known(first))
        || (beginsAlike && isHeader(row) && !Records.areAlike(row.cells(), first.cells()));
  }

  private static CommandException notFound(List<Reading> rows) {
    for (Reading row : rows) {
      checkDecoded(row.line(), row.cells());
      Csv.checkIsNoRule(row.line(), row.cells());
    }
    String column =
        rows.stream()
            .flatMap(row -> row.cells().stream())
            .filter(cell -> !DELIMITER.matcher(cell).find())
            .filter(cell -> Field.resembledBy(cell).equals(List.of(Field.ID)))
            .findFirst()
            .orElse("COLUMN");
    return usage(
        "line %1$d may be the header, a title or a task, since no line names a column `id`. If a column tells the tasks apart, give --map '%2$s=id'. Otherwise give --label, and --header-line %1$d or the line that the header is on. A table without a header needs --columns, such as --columns id,lock,sku."
            .formatted(rows.getFirst().line(), column));
  }

  private List<Reading> read(String sample, char delimiter, long skipped) {
    Optional<Quotes> quotes = Optional.of(options.quotes().orElse(Quotes.CSV));
    Records records =
        new Records(new StringReader(sample), delimiter, false, quotes, skipped, new PassedOver());
    List<Reading> rows = new ArrayList<>();
    try {
      for (Unparsed row; rows.size() < SAMPLE_ROWS && (row = records.next()) != null; ) {
        rows.add(new Reading(delimiter, row.line(), row.cells()));
      }
    } catch (CommandException wrongDelimiterOrEndOfSample) {
      // If this delimiter is chosen, the table's own reading reports a fault with its line.
    }
    return rows;
  }

  private static String peek(BufferedReader text) throws IOException {
    CharBuffer sample = CharBuffer.allocate(SAMPLE_CHARS);
    text.mark(SAMPLE_CHARS + 1);
    while (sample.hasRemaining() && text.read(sample) >= 0) {}
    text.reset();
    return sample.flip().toString();
  }

  private static long skip(BufferedReader text, long lines) throws IOException {
    long skipped = 0;
    while (skipped < lines && text.readLine() != null) {
      skipped++;
    }
    return skipped;
  }
}
