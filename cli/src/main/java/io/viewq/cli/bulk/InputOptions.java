package io.viewq.cli.bulk;

import static io.viewq.admin.CommandException.usage;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.importer.Csv;
import io.viewq.importer.Destination;
import io.viewq.importer.JsonLines;
import io.viewq.importer.Source;
import io.viewq.importer.Spelling;
import io.viewq.importer.TableFormat;
import io.viewq.importer.Text;
import io.viewq.importer.Values;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.Optional;
import java.util.regex.Pattern;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that say how to read a file of tasks. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class InputOptions {
  private static final Pattern TABLE = Pattern.compile("(?i).*[.](csv|tsv)");
  private static final Pattern WORKBOOK = Pattern.compile("(?i).*[.](xls[xmb]?|ods|numbers)");

  enum Format {
    JSONL,
    CSV,
    PAYLOADS
  }

  @Parameters(paramLabel = "FILE", description = "The tasks, or - for standard input.")
  private String file;

  @Option(names = "--zone", paramLabel = "ZONE", description = "For the rows that name none.")
  private String zone = "";

  @Option(names = "--queue", paramLabel = "QUEUE", description = "For the rows that name none.")
  private String queue = "";

  @Option(
      names = "--format",
      paramLabel = "jsonl|csv|payloads",
      description =
          "A task on each line, a table, or a payload on each line. Default: csv for a name that ends in .csv or .tsv, else jsonl.")
  private Optional<Format> format;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Such as windows-1252 or UTF-16 (default: UTF-8).")
  private Charset encoding = UTF_8;

  @Mixin private TableOptions tableOptions;

  InputStream open() {
    if (WORKBOOK.matcher(file).matches()) {
      throw usage("cannot read a spreadsheet's own format; save the sheet as CSV UTF-8");
    }
    try {
      return file.equals("-") ? System.in : new FileInputStream(file);
    } catch (IOException e) {
      throw usage("cannot read " + e.getMessage());
    }
  }

  /** Returns the share of the input that has been read, or NaN for a pipe. */
  static double shareRead(InputStream input) {
    try {
      return input instanceof FileInputStream opened
          ? (double) opened.getChannel().position() / (double) opened.getChannel().size()
          : Double.NaN;
    } catch (IOException notSeekable) {
      return Double.NaN;
    }
  }

  /** Returns where the rows go that do not say. */
  Destination defaults() {
    return new Destination(Spelling.visible(zone), Spelling.visible(queue));
  }

  Source rowsOf(InputStream input, Values values, boolean needsIds) throws IOException {
    BufferedReader text = Text.of(input, encoding);
    TableFormat table = tableOptions.format();
    boolean isTable = table.anyGiven() || TABLE.matcher(file).matches();
    Format chosen = format.orElse(isTable ? Format.CSV : Format.JSONL);
    if (chosen == Format.CSV) {
      return new Csv(text, table, values, defaults(), needsIds);
    }
    if (table.anyGiven()) {
      throw usage(
          "the options for delimiters, quotes, headers and columns are only for --format csv");
    }
    return new JsonLines(text, /* onlyPayloads= */ chosen == Format.PAYLOADS, values);
  }
}
