package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that say how to read a file of tasks. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class InputOptions {
  private static final Pattern TABLE = Pattern.compile("(?i).*[.](csv|tsv)");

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
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "Between cells, such as ';' or tab (default: a comma, or a tab for .tsv).")
  private Optional<String> delimiter;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Such as windows-1252 or UTF-16 (default: UTF-8).")
  private Charset encoding = UTF_8;

  InputStream open() {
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

  Source rowsOf(InputStream input) throws IOException {
    BufferedReader text = Text.of(input, encoding);
    Destination defaults = new Destination(zone, queue);
    boolean isTable = delimiter.isPresent() || TABLE.matcher(file).matches();
    return switch (format.orElse(isTable ? Format.CSV : Format.JSONL)) {
      case JSONL -> new JsonLines(text, defaults, /* onlyPayloads= */ false);
      case PAYLOADS -> new JsonLines(text, defaults, /* onlyPayloads= */ true);
      case CSV -> new Csv(text, delimiter(), defaults);
    };
  }

  private char delimiter() {
    String given = delimiter.orElse(file.toLowerCase(Locale.ROOT).endsWith(".tsv") ? "tab" : ",");
    if (given.equals("tab")) {
      return '\t';
    }
    if (given.length() != 1) {
      throw usage("--delimiter is one character, or the word tab");
    }
    return given.charAt(0);
  }
}
