package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;
import static io.viewq.dispatch.validation.InvalidRequestException.invalid;

import io.viewq.dispatch.validation.InvalidRequestException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** The rows of a table that are tasks. Its {@link Columns} say what their cells mean. */
final class Csv implements Source {
  private static final Pattern TOTAL =
      Pattern.compile(
          "(?iu)((grand |sub-? ?|sous-)?(totals?|totaal|totale)|sum|(zwischen|gesamt)?summe|gesamt(ergebnis)?)"
              + "( général| general)?( ?:.*)?|\\(\\d+ rows?( affected)?\\)");

  private static final Pattern UNIT =
      Pattern.compile("(?i)|-|[(\\[][^\\d]+[)\\]]|ms|s|kg|g|lbs?|[cm]?m|pcs|units?|%|[€$]|eur|usd");

  /** Database shells and Markdown draw such a line under the header. */
  private static final Pattern RULE = Pattern.compile("[-:+=]*");

  private final JsonParser parser;
  private final Values values;
  private final char delimiter;
  private final long linesSkipped;
  private final List<String> header;
  private final Set<String> headings = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Columns columns;
  private @Nullable Unparsed last;

  Csv(BufferedReader text, TableOptions options, Values values, Destination defaults)
      throws IOException {
    int skipped = 0;
    while (skipped + 1 < options.headerLine.orElse(1) && text.readLine() != null) {
      skipped++;
    }
    Header top = new Header(text, skipped, options::isKnown);
    boolean mustFindHeader = options.headerLine.isEmpty() && options.names.isEmpty();
    if (mustFindHeader) {
      top.checkNothingAbove();
    }
    if (top.declaresDelimiter() && text.readLine() != null) {
      skipped++;
    }
    this.values = values;
    this.linesSkipped = skipped;
    this.delimiter = options.delimiter().orElseGet(top::delimiter);
    this.parser =
        new CsvMapper()
            .reader(CsvSchema.emptySchema().withColumnSeparator(delimiter))
            .with(CsvReadFeature.TRIM_SPACES)
            .createParser(text);
    Unparsed first = new Unparsed(skipped + 1, options.names);
    if (options.names.isEmpty() || options.headerLine.isPresent()) {
      first = nextFilled();
    }
    if (first == null) {
      throw usage("the file is empty; its first row must name the columns");
    }
    if (mustFindHeader) {
      top.checkIsHeader(first, delimiter);
    }
    this.header = first.cells().stream().map(Spelling::visible).toList();
    headings.addAll(header);
    this.columns =
        new Columns(
            first.line(), options.names.isEmpty() ? header : options.names, options, defaults);
  }

  /** Passes over a repeated header, which joining files leaves behind. */
  @Override
  public @Nullable Unparsed next() {
    Unparsed row = nextFilled();
    while (row != null && (isHeader(row.cells()) || isRule(row.cells()))) {
      row = nextFilled();
    }
    if (row == null && last != null && isTotal(last.cells())) {
      throw usage(
          "line %d looks like a total, not a task. %s"
              .formatted(last.line(), removeOrKeep(last.cells())));
    }
    if (row != null && last == null && isUnits(row.cells())) {
      throw usage(
          "line %d looks like units, not a task. %s"
              .formatted(row.line(), removeOrKeep(row.cells())));
    }
    last = row;
    return row;
  }

  @Override
  public Parsed parse(List<String> cells) throws InvalidRequestException {
    if (cells.contains("") && isTotal(cells)) {
      throw invalid("It looks like a total, not a task. " + removeOrKeep(cells));
    }
    if (repeatsHeadings(cells)) {
      throw invalid(
          "It looks like another header, unlike the first. Import each table by itself. "
              + removeOrKeep(cells));
    }
    return columns.parse(cells, values);
  }

  @Override
  public void checkDestinations(List<Summary.Queue> queues) {
    columns.checkDestinations(queues);
  }

  @Override
  public List<String> notes() {
    List<String> notes = new ArrayList<>();
    if (delimiter != ',') {
      notes.add("Read with --delimiter " + (delimiter == '\t' ? "tab" : "'" + delimiter + "'"));
    }
    if (!columns.payloadFields().isEmpty()) {
      notes.add("Columns in each payload: " + String.join(", ", columns.payloadFields()));
    }
    return notes;
  }

  private boolean isHeader(List<String> cells) {
    boolean isSame = cells.size() == header.size();
    for (int i = 0; isSame && i < cells.size(); i++) {
      isSame = Spelling.visible(cells.get(i)).equalsIgnoreCase(header.get(i));
    }
    return isSame;
  }

  private boolean repeatsHeadings(List<String> cells) {
    int repeated = 0;
    for (String cell : cells) {
      repeated += !cell.isEmpty() && headings.contains(cell) ? 1 : 0;
    }
    return repeated > 1 && 2 * repeated > cells.size() && !values.isLiteral(label(cells));
  }

  private static boolean isRule(List<String> cells) {
    return label(cells).contains("--") && cells.stream().allMatch(RULE.asMatchPredicate());
  }

  private boolean isTotal(List<String> cells) {
    return TOTAL.matcher(label(cells)).matches() && !values.isLiteral(label(cells));
  }

  private boolean isUnits(List<String> cells) {
    return cells.size() > 1
        && cells.stream().allMatch(UNIT.asMatchPredicate())
        && !values.isLiteral(label(cells));
  }

  private static String removeOrKeep(List<String> cells) {
    return "Remove it, or give --literal '%s' if it is a task.".formatted(label(cells));
  }

  /** Returns the first cell in which something can be seen, or an empty one. */
  private static String label(List<String> cells) {
    for (String cell : cells) {
      if (!Spelling.visible(cell).isEmpty()) {
        return cell;
      }
    }
    return "";
  }

  private @Nullable Unparsed nextFilled() {
    long line = linesSkipped + 1;
    try {
      while (parser.nextToken() != null) {
        line = linesSkipped + parser.currentLocation().getLineNr();
        List<String> cells = new ArrayList<>();
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          cells.add(parser.getString().strip());
        }
        if (!label(cells).isEmpty()) {
          return new Unparsed(line, cells);
        }
      }
      return null;
    } catch (JacksonIOException e) {
      throw new UncheckedIOException(e.getCause());
    } catch (JacksonException e) {
      throw usage(
          "line %d: %s. Check its quotes, and --delimiter."
              .formatted(line, e.getOriginalMessage()));
    }
  }
}
