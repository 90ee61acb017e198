package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;
import static io.viewq.cli.bulk.Records.label;
import static io.viewq.dispatch.validation.InvalidRequestException.invalid;

import io.viewq.cli.bulk.PassedOver.Kind;
import io.viewq.cli.bulk.TableOptions.Quotes;
import io.viewq.dispatch.validation.InvalidRequestException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows of a table that are tasks. Its {@link Columns} say what their cells mean. */
final class Csv implements Source {
  private static final Pattern UNIT =
      Pattern.compile("(?i)|-|[(\\[][^\\d]+[)\\]]|ms|s|kg|g|lbs?|[cm]?m|pcs|units?|%|[€$]|eur|usd");

  /** Database shells and Markdown draw such a line under the header. */
  private static final Pattern RULE = Pattern.compile("[-:+=]*");

  /** In Markdown, one dash is enough beside a colon that aligns the column. */
  private static final Pattern ALIGNED_RULE = Pattern.compile(":-+:?|-+:");

  private static final Pattern SPACED_RULE = Pattern.compile("-+( +-+)+");

  private final PassedOver passedOver = new PassedOver();
  private final Records records;
  private final Values values;
  private final char delimiter;
  private final List<String> header;
  private final Set<String> headings = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Columns columns;
  private final Totals totals;
  private final Widths widths;
  private @Nullable Unparsed last;
  private boolean isDrawn;
  private boolean isMarkdown;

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
    passedOver.add(Kind.ABOVE_HEADER, 1, skipped);
    this.values = values;
    this.delimiter = options.delimiter().orElseGet(top::delimiter);
    this.records =
        new Records(text, delimiter, top.pads(delimiter), options.quotes, skipped, passedOver);
    boolean hasHeader = options.names.isEmpty() || options.headerLine.isPresent();
    Unparsed first = hasHeader ? records.next() : new Unparsed(skipped + 1, options.names);
    if (first == null) {
      throw usage("the file is empty; its first row must name the columns");
    }
    if (mustFindHeader) {
      top.checkIsHeader(first, delimiter);
    }
    if (hasHeader) {
      passedOver.add(Kind.HEADER, first.line(), 1);
    }
    this.header = first.cells().stream().map(Spelling::visible).toList();
    headings.addAll(header);
    List<String> names = options.names.isEmpty() ? header : options.names;
    this.columns = new Columns(first.line(), names, options, defaults);
    this.totals = new Totals(columns);
    boolean mayLeaveCommasBare =
        delimiter == ',' && !options.quotes.equals(Optional.of(Quotes.CSV));
    this.widths = new Widths(names.size(), mayLeaveCommasBare && top.mayAllRowsHaveStrayCommas());
  }

  @Override
  public @Nullable Unparsed next() {
    Unparsed row = records.next();
    while (row != null && passesOver(row)) {
      row = records.next();
    }
    if (last != null
        && last.problem() == null
        && (row == null || Totals.isFooter(last.cells()))
        && isClosingTotal(last.cells())) {
      throw usage(
          "line %d looks like a total, not a task. %s"
              .formatted(last.line(), removeOrKeep(last.cells())));
    }
    if (row != null && last == null && isUnits(row.cells())) {
      throw usage(
          "line %d looks like units, not a task. %s"
              .formatted(row.line(), removeOrKeep(row.cells())));
    }
    if (row != null && last == null && isSpacedRule(row.cells())) {
      throw usage(
          "line %d looks like the rule over columns that are lined up with spaces. Export the table as CSV, or give --literal '%s' if it is a task."
              .formatted(row.line(), label(row.cells())));
    }
    last = row == null ? null : new Unparsed(row.line(), row.cells(), problemOf(row));
    return last;
  }

  /** Joining files leaves repeated headers behind. */
  private boolean passesOver(Unparsed row) {
    boolean isHeader = isHeader(row.cells());
    if ((!isHeader && !isRule(row.cells())) || values.isLiteral(label(row.cells()))) {
      return false;
    }
    isDrawn |= !isHeader && delimiter == '|';
    // The rules of psql and mysql have + between the columns, and so are one cell.
    isMarkdown |= !isHeader && filled(row.cells()) > 1;
    passedOver.add(isHeader ? Kind.REPEATED_HEADER : Kind.RULE, row.line(), 1);
    return true;
  }

  private @Nullable String problemOf(Unparsed row) {
    List<String> cells = row.cells();
    if (totals.mayBeTotal(row) && !values.isLiteral(label(cells))) {
      return "It looks like a total, not a task. " + removeOrKeep(cells);
    }
    if (last != null
        && last.problem() == null
        && totals.isSubtotalOf(last.cells(), cells)
        && !values.isLiteral(label(last.cells()))) {
      return "Line %d above it looks like a total, not a task. %s"
          .formatted(last.line(), removeOrKeep(last.cells()));
    }
    if (last != null && mayContinue(last.cells(), cells) && !values.isLiteral(label(cells))) {
      return "It may be the rest of a cell of the row above. Export the table as CSV, or give"
          + " --literal '%s' if it is a task.".formatted(label(cells));
    }
    return widths.problemOf(row);
  }

  /** A database shell draws a cell's further lines as rows whose other cells are empty. */
  private boolean mayContinue(List<String> above, List<String> cells) {
    return isDrawn
        && (cells.indexOf(label(cells)) > above.indexOf(label(above))
            || 2 * filled(cells) < filled(above)
            || (filled(cells) == 1 && filled(above) > 1 && mayHaveMoreLines(label(above))));
  }

  /** Markdown gives no sign that a cell goes on, whereas psql ends the line with a plus. */
  private boolean mayHaveMoreLines(String cell) {
    return isMarkdown || cell.endsWith("+");
  }

  private static long filled(List<String> cells) {
    return cells.stream().filter(cell -> !cell.isEmpty()).count();
  }

  @Override
  public Parsed parse(List<String> cells) throws InvalidRequestException {
    if (repeatsHeadings(cells)) {
      throw invalid(
          "It looks like another header, unlike the first. Import each table by itself. "
              + removeOrKeep(cells));
    }
    return columns.parse(cells, values);
  }

  @Override
  public void checkDestinations(Set<Destination> named) {
    columns.checkDestinations(named);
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
    notes.addAll(passedOver.notes());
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

  private boolean isRule(List<String> cells) {
    return (label(cells).contains("--")
            || (delimiter == '|' && cells.stream().anyMatch(ALIGNED_RULE.asMatchPredicate())))
        && cells.stream().allMatch(RULE.asMatchPredicate());
  }

  private boolean isSpacedRule(List<String> cells) {
    return cells.size() == 1
        && SPACED_RULE.matcher(label(cells)).matches()
        && !values.isLiteral(label(cells));
  }

  private boolean isClosingTotal(List<String> cells) {
    return (Totals.isBare(label(cells)) || totals.mayEndWithTotal())
        && !values.isLiteral(label(cells));
  }

  private boolean isUnits(List<String> cells) {
    return cells.size() > 1
        && cells.stream().allMatch(UNIT.asMatchPredicate())
        && !values.isLiteral(label(cells));
  }

  private static String removeOrKeep(List<String> cells) {
    return "Remove it, or give --literal '%s' if it is a task.".formatted(label(cells));
  }
}
