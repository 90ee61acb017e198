package io.viewq.importer;

import static io.viewq.admin.CommandException.usage;

import io.viewq.importer.PassedOver.Kind;
import io.viewq.importer.Source.Unparsed;
import io.viewq.importer.TableFormat.Quotes;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.dataformat.csv.CsvSchema;

/** Divides a table's text into rows of cells. */
final class Records {
  private static final Pattern LINE_END = Pattern.compile("\r\n|\r|\n");

  /** A quote after a letter is neither an inch mark nor a ditto mark. */
  private static final Pattern ENDS_IN_WORD = Pattern.compile("\\p{L}[.!?)]?\\z");

  private final CellParser parser;
  private final char delimiter;

  /**
   * In running text a space follows the delimiter. Between cells none does, unless it is padded.
   */
  private final Pattern betweenCells;

  /** One that is not a whole cell, as a ditto mark or an empty cell's quotes would be. */
  private final Pattern quoteInText;

  private final boolean areQuotesSettled;
  private final long linesSkipped;
  private final PassedOver passedOver;

  Records(
      Reader text,
      char delimiter,
      boolean isPadded,
      Optional<Quotes> quotes,
      long linesSkipped,
      PassedOver passedOver) {
    CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(delimiter);
    this.parser =
        new CellParser(
            new ControlCharacters(text, delimiter),
            quotes.equals(Optional.of(Quotes.NONE)) ? schema.withoutQuoteChar() : schema);
    this.delimiter = delimiter;
    this.betweenCells =
        Pattern.compile(
            Pattern.quote(String.valueOf(delimiter))
                + (isPadded || delimiter == '\t' ? "" : "(?! )"));
    this.quoteInText =
        Pattern.compile("%1$s\"|\"%1$s".formatted("[^\r\n\\x{%x}]".formatted((int) delimiter)));
    this.areQuotesSettled = quotes.isPresent();
    this.linesSkipped = linesSkipped;
    this.passedOver = passedOver;
  }

  /** Returns the next row in which something can be seen, or null at the end. */
  @Nullable Unparsed next() {
    long line = linesSkipped + 1;
    try {
      while (parser.nextToken() != null) {
        line = linesSkipped + parser.currentLocation().getLineNr();
        List<String> cells = new ArrayList<>();
        boolean spansLines = false;
        boolean quotesAll = true;
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          String cell = parser.getString();
          spansLines |= hasLineEnd(cell);
          quotesAll &= cell.isEmpty() || parser.wasQuoted();
          cells.add(cell);
        }
        if (spansLines) {
          checkSpan(line, cells, quotesAll);
        }
        cells.replaceAll(cell -> ControlCharacters.restore(cell.strip()));
        if (!label(cells).isEmpty()) {
          return new Unparsed(line, cells);
        }
        passedOver.add(Kind.BLANK, line, 1);
      }
      return null;
    } catch (JacksonIOException e) {
      throw new UncheckedIOException(e.getCause());
    } catch (JacksonException e) {
      throw usage(
          "line %d: %s. Check its quotes and --delimiter, or give --quotes none if the file quotes no cell."
              .formatted(line, e.getOriginalMessage()));
    }
  }

  /** Returns the first cell in which something can be seen, or an empty one. */
  static String label(List<String> cells) {
    for (String cell : cells) {
      if (!Spelling.visible(cell).isEmpty()) {
        return cell;
      }
    }
    return "";
  }

  /** Returns whether two rows differ only in letter case and in what cannot be seen. */
  static boolean areAlike(List<String> cells, List<String> others) {
    boolean isSame = cells.size() == others.size();
    for (int i = 0; isSame && i < cells.size(); i++) {
      isSame = Spelling.visible(cells.get(i)).equalsIgnoreCase(Spelling.visible(others.get(i)));
    }
    return isSame;
  }

  private static boolean hasLineEnd(String cell) {
    return cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
  }

  /** In a file that quotes nothing, a stray quote swallows the rows up to the next inch mark. */
  private void checkSpan(long line, List<String> cells, boolean quotesAll) {
    List<String> lines = List.of(LINE_END.split(String.join(String.valueOf(delimiter), cells), -1));
    boolean isByQuoter = quotesAll && cells.stream().filter(cell -> !cell.isEmpty()).count() > 1;
    if (!areQuotesSettled
        && cells.stream().anyMatch(cell -> mayHoldRows(cell, lines, cells.size(), isByQuoter))) {
      throw usage(
          "line %d: A quote opens a cell that runs to line %d, but those lines could be rows of their own. If they are, remove that quote or give --quotes none. Give --quotes csv if they are one row."
              .formatted(line, line + lines.size() - 1));
    }
    passedOver.add(Kind.WITHIN_CELL, line + 1, lines.size() - 1);
  }

  /**
   * Swallowed rows leave their delimiters in the cell. Text has commas too, so there a later line
   * must also be as wide as a row. If only one is, the row's other cells and its ends decide. A
   * quote within the cell's text was doubled, so its writer does quote.
   */
  private boolean mayHoldRows(String cell, List<String> lines, int width, boolean isByQuoter) {
    if (!hasLineEnd(cell) || quoteInText.matcher(cell).find() || (width > 1 && width(cell) == 1)) {
      return false;
    }
    long rows = lines.stream().skip(1).filter(each -> width(each) >= width).count();
    boolean endsInWord = ENDS_IN_WORD.matcher(cell).find();
    if (isByQuoter) {
      return rows > 1 && !endsInWord;
    }
    boolean hasEndsOfRows = width(lines.getFirst()) >= width || !endsInWord;
    return rows > 1 || delimiter == '\t' || (rows == 1 && hasEndsOfRows);
  }

  private long width(String line) {
    return 1 + betweenCells.matcher(line).results().count();
  }
}
