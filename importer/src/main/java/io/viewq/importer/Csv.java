package io.viewq.importer;

import static io.viewq.admin.CommandException.usage;
import static io.viewq.importer.Records.label;
import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.viewq.importer.PassedOver.Kind;
import io.viewq.importer.TableFormat.Quotes;
import io.viewq.state.validation.InvalidRequestException;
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
public final class Csv implements Source {
  private static final Pattern UNIT =
      Pattern.compile("(?i)|-|[(\\[][^\\d]+[)\\]]|ms|s|kg|g|lbs?|[cm]?m|pcs|units?|%|[€$]|eur|usd");

  /** Database shells and Markdown draw such a line under the header. */
  private static final Pattern RULE = Pattern.compile("[-:+=| \\p{InBoxDrawing}]*");

  /** One dash is only a placeholder, unless a colon beside it aligns a column of Markdown. */
  private static final Pattern STROKE = Pattern.compile("--|==|:-|-:|[─═]");

  private final PassedOver passedOver = new PassedOver();
  private final Records records;
  private final Values values;
  private final char delimiter;
  private final List<String> header;
  private final Set<String> headings = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Columns columns;
  private final Widths widths;
  private final SparseRows sparseRows;
  private final boolean needsIds;
  private final boolean mayHaveTotals;
  private @Nullable Unparsed last;

  public Csv(
      BufferedReader text,
      TableFormat options,
      Values values,
      Destination defaults,
      boolean needsIds)
      throws IOException {
    Header top = new Header(text, options);
    long skipped = top.linesAbove();
    passedOver.add(Kind.ABOVE_HEADER, 1, skipped);
    this.values = values;
    this.delimiter = top.delimiter();
    this.records =
        new Records(text, delimiter, top.isPadded(), options.quotes(), skipped, passedOver);
    boolean hasHeader = options.names().isEmpty() || options.headerLine().isPresent();
    Unparsed first = hasHeader ? records.next() : new Unparsed(skipped + 1, options.names());
    if (first == null) {
      throw usage("the file is empty; its first row must name the columns");
    }
    Header.checkDecoded(first.line(), first.cells());
    if (hasHeader) {
      passedOver.add(Kind.HEADER, first.line(), 1);
    }
    this.header = first.cells().stream().map(Spelling::visible).toList();
    headings.addAll(header);
    List<String> names = options.names().isEmpty() ? header : options.names();
    this.columns = new Columns(first.line(), names, options, values, defaults);
    if (needsIds) {
      columns.requireId();
    }
    this.needsIds = needsIds;
    this.sparseRows = new SparseRows(columns, names.size(), Csv::removeTotal);
    this.mayHaveTotals = !options.hasNoTotals();
    boolean mayLeaveCommasBare =
        delimiter == ',' && !options.quotes().equals(Optional.of(Quotes.CSV));
    this.widths = new Widths(names.size(), mayLeaveCommasBare && top.mayAllRowsHaveStrayCommas());
  }

  @Override
  public @Nullable Unparsed next() {
    Unparsed row = records.next();
    // Joining files leaves repeated headers behind.
    while (row != null && Records.areAlike(row.cells(), header) && !isLiteral(row.cells())) {
      passedOver.add(Kind.REPEATED_HEADER, row.line(), 1);
      row = records.next();
    }
    if (row != null) {
      checkIsNoRule(row.line(), row.cells());
    }
    last = row == null ? null : new Unparsed(row.line(), row.cells(), problemOf(row));
    return last;
  }

  /** In a drawn table, the second line of a cell cannot be told from a row with empty cells. */
  static void checkIsNoRule(long line, List<String> cells) {
    if (!Spelling.hasLetterOrDigit(cells.getFirst())
        && cells.stream().allMatch(RULE.asMatchPredicate())
        && cells.stream().anyMatch(STROKE.asPredicate())) {
      throw usage(
          "line %d is a drawn rule. In a table that is drawn for reading, one task can take several lines. Export it as CSV, or remove the rules if each task has one line."
              .formatted(line));
    }
  }

  private @Nullable String problemOf(Unparsed row) {
    List<String> cells = row.cells();
    if (last == null && isUnits(cells)) {
      return "It looks like units, not a task. " + removeOrKeep(cells);
    }
    List<String> above = last == null ? List.of() : last.cells();
    if (mayHaveTotals && Totals.mayBeTotal(cells, above, columns) && !isLiteral(cells)) {
      return Totals.COMPLAINT + removeTotal(cells);
    }
    if (mayHaveTotals
        && last != null
        && last.problem() == null
        && Totals.isSubtotalOf(above, cells, columns)
        && !isLiteral(above)) {
      return "Line %d above it looks like a total, not a task. %s"
          .formatted(last.line(), removeTotal(above));
    }
    if (mayHaveTotals && (columns.hasId(cells) || !needsIds) && !isLiteral(cells)) {
      sparseRows.add(row.line(), cells);
    }
    return widths.problemOf(row);
  }

  @Override
  public Parsed parse(List<String> cells) throws InvalidRequestException {
    if (repeatsHeadings(cells)) {
      throw invalid(
          "It looks like another header, unlike the first. Import each table by itself. "
              + removeOrKeep(cells));
    }
    return columns.parse(cells);
  }

  @Override
  public void report(BadRows bad) {
    sparseRows.report(bad);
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

  private boolean repeatsHeadings(List<String> cells) {
    int repeated = 0;
    for (String cell : cells) {
      repeated += !cell.isEmpty() && headings.contains(cell) ? 1 : 0;
    }
    return repeated > 1 && 2 * repeated > cells.size() && !isLiteral(cells);
  }

  private boolean isUnits(List<String> cells) {
    return cells.size() > 1
        && cells.stream().allMatch(UNIT.asMatchPredicate())
        && !isLiteral(cells);
  }

  private boolean isLiteral(List<String> cells) {
    return values.isLiteral(label(cells));
  }

  private static String removeTotal(List<String> cells) {
    return removeOrKeep(cells) + " If every row is one, give --no-totals.";
  }

  private static String removeOrKeep(List<String> cells) {
    return "Remove it, or give --literal '%s' if it is a task.".formatted(label(cells));
  }
}
