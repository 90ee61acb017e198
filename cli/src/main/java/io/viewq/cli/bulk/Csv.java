package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;

import io.viewq.dispatch.validation.InvalidRequestException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** A table whose first row names its {@link Columns}. */
final class Csv implements Source {
  private static final Pattern TOTAL = Pattern.compile("(?i)(grand )?totals?:?");

  private final JsonParser parser;
  private final Destination defaults;
  private final List<String> header;
  private final Columns columns;
  private Unparsed last;

  Csv(Reader text, char delimiter, Destination defaults) {
    this.parser =
        new CsvMapper()
            .reader(CsvSchema.emptySchema().withColumnSeparator(delimiter))
            .createParser(text);
    this.defaults = defaults;
    Unparsed first = nextFilled(parser);
    if (first == null) {
      throw usage("the file is empty; its first row must name the columns");
    }
    this.header = first.cells();
    this.last = first;
    try {
      this.columns = new Columns(header, defaults);
    } catch (InvalidRequestException e) {
      throw usage("line %d: %s".formatted(first.line(), e.getMessage()));
    }
  }

  List<String> payloadFields() {
    return columns.payloadFields();
  }

  /** Passes over a repeated header, which joining files leaves behind. */
  @Override
  public @Nullable Unparsed next() {
    Unparsed row = nextFilled(parser);
    while (row != null && row.cells().equals(header)) {
      row = nextFilled(parser);
    }
    if (row != null) {
      last = row;
    } else if (TOTAL.matcher(last.cells().getFirst()).matches() && !last.cells().equals(header)) {
      throw usage("line %d looks like a total, not a task; remove it".formatted(last.line()));
    }
    return row;
  }

  @Override
  public Parsed parse(List<String> cells) throws InvalidRequestException {
    return columns.parse(cells, defaults);
  }

  private static @Nullable Unparsed nextFilled(JsonParser parser) {
    long line = 1;
    try {
      while (parser.nextToken() != null) {
        line = parser.currentLocation().getLineNr();
        List<String> cells = cells(parser);
        if (!cells.stream().allMatch(String::isEmpty)) {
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

  private static List<String> cells(JsonParser parser) {
    List<String> cells = new ArrayList<>();
    while (parser.nextToken() == JsonToken.VALUE_STRING) {
      cells.add(parser.getString().strip());
    }
    return cells;
  }
}
