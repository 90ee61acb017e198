package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;

import io.viewq.cli.bulk.PassedOver.Kind;
import io.viewq.cli.bulk.Source.Unparsed;
import io.viewq.cli.bulk.TableOptions.Quotes;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** Divides a table's text into rows of cells. */
final class Records {
  private static final Pattern LINE_END = Pattern.compile("\r\n|\r|\n");

  /** A quote after a letter is neither an inch mark nor a ditto mark. */
  private static final Pattern ENDS_IN_WORD = Pattern.compile("\\p{L}[.!?)]?\\z");

  private final JsonParser parser;
  private final char delimiter;

  /**
   * In running text a space follows the delimiter. Between cells none does, unless it is padded.
   */
  private final Pattern betweenCells;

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
        new CsvMapper()
            .reader(quotes.equals(Optional.of(Quotes.NONE)) ? schema.withoutQuoteChar() : schema)
            .with(CsvReadFeature.TRIM_SPACES)
            .createParser(new ControlShield(text, delimiter));
    this.delimiter = delimiter;
    this.betweenCells =
        Pattern.compile(
            Pattern.quote(String.valueOf(delimiter))
                + (isPadded || delimiter == '\t' ? "" : "(?! )"));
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
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          String cell = parser.getString();
          spansLines |= hasLineEnd(cell);
          cells.add(cell);
        }
        if (spansLines) {
          checkSpan(line, cells);
        }
        cells.replaceAll(cell -> ControlShield.restore(cell.strip()));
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

  /** Returns how many lines a row takes. */
  static long linesOf(List<String> cells) {
    long lines = 1;
    for (String cell : cells) {
      lines += hasLineEnd(cell) ? LINE_END.matcher(cell).results().count() : 0;
    }
    return lines;
  }

  private static boolean hasLineEnd(String cell) {
    return cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
  }

  /** In a file that quotes nothing, a stray quote swallows the rows up to the next inch mark. */
  private void checkSpan(long line, List<String> cells) {
    List<String> lines = List.of(LINE_END.split(String.join(String.valueOf(delimiter), cells), -1));
    if (!areQuotesSettled
        && cells.stream().anyMatch(cell -> mayHoldRows(cell, lines, cells.size()))) {
      throw usage(
          "line %d: A quote opens a cell that runs to line %d, but those lines could be rows of their own. Give --quotes none if they are, or --quotes csv if they are one row."
              .formatted(line, line + lines.size() - 1));
    }
    passedOver.add(Kind.WITHIN_CELL, line + 1, lines.size() - 1);
  }

  /**
   * Swallowed rows leave their delimiters in the cell. Text has commas too, so there a later line
   * must also be as wide as a row, and so must the first if the closing quote follows a word. A
   * quote within the cell was doubled, so its writer does quote.
   */
  private boolean mayHoldRows(String cell, List<String> lines, int width) {
    return hasLineEnd(cell)
        && cell.indexOf('"') < 0
        && (width == 1 || width(cell) > 1)
        && (delimiter == '\t'
            || (lines.stream().skip(1).anyMatch(each -> width(each) >= width)
                && (width(lines.getFirst()) >= width || !ENDS_IN_WORD.matcher(cell).find())));
  }

  private long width(String line) {
    return 1 + betweenCells.matcher(line).results().count();
  }
}
