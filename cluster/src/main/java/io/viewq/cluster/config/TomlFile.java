package io.viewq.cluster.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.dataformat.toml.TomlMapper;

/** Reads a configuration file, and names the line of any mistake in it. */
public final class TomlFile {
  static final TomlMapper TOML =
      TomlMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private static final Pattern SUBJECT = Pattern.compile("'([^']*)'|([^ ]*)");
  private static final Pattern NOT_PLAIN = Pattern.compile("[^\t -~]");
  private static final Pattern FOREIGN_NUMBER =
      Pattern.compile("(?m)(?<=^[a-z]{1,16} = )[\\p{Nd}&&[^0-9]]{1,9}$");
  private static final int SHOWN_CHARACTERS = 60;

  private TomlFile() {}

  /**
   * Returns what the parser makes of the file's text. The TOML library knows the lines of syntax
   * errors only. So each {@link ConfigException} from the parser opens with the setting or the
   * value at fault, and that is looked up in the text.
   */
  public static <T> T read(Path file, Function<String, T> parser) throws IOException {
    String text = textOf(file);
    try {
      return parser.apply(text);
    } catch (StreamReadException e) {
      int line = e.getLocation().getLineNr();
      String problem =
          "this is not TOML: %s, in: %s".formatted(e.getOriginalMessage(), shown(line, text));
      throw mistake(file, line, problem, e);
    } catch (JacksonException e) {
      String problem = describe(e);
      throw mistake(file, lineOf(problem, text), problem, e);
    } catch (ConfigException e) {
      String problem = String.valueOf(e.getMessage());
      throw mistake(file, lineOf(problem, text), problem, e);
    }
  }

  /** Reads the settings that are given, and refuses any that the record does not have. */
  public static <T> T given(String text, Class<T> settings) {
    return TOML.readerFor(settings)
        .withoutFeatures(
            DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
            DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .readValue(withAsciiDigits(text));
  }

  /** Earlier releases wrote numbers in the digits of the locale, such as Arabic ones. */
  static String withAsciiDigits(String text) {
    return FOREIGN_NUMBER
        .matcher(text)
        .replaceAll(number -> Integer.toString(Integer.parseInt(number.group())));
  }

  public static void requireVersion(int found, int known) {
    if (found != known) {
      throw new ConfigException(
          "version is %d, but this viewq reads version %d".formatted(found, known));
    }
  }

  /** Reads a file that a person may have saved, without its byte-order mark. */
  public static String textOf(Path file) throws IOException {
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + " is not UTF-8; save it in that encoding", e);
    }
  }

  /** Spells out what an editor would hide, such as a no-break space from a pasted web page. */
  private static String shown(int line, String text) {
    String[] lines = text.split("\r?\n", -1);
    String whole = lines[Math.clamp(line - 1L, 0, lines.length - 1)];
    return NOT_PLAIN
        .matcher(whole.substring(0, Math.min(whole.length(), SHOWN_CHARACTERS)))
        .replaceAll(odd -> "<U+%04X>".formatted(odd.group().codePointAt(0)));
  }

  private static String describe(JacksonException e) {
    if (e instanceof UnrecognizedPropertyException unknown) {
      return "'%s' is not a setting".formatted(unknown.getPropertyName());
    }
    return e.getPath().isEmpty()
        ? e.getOriginalMessage()
        : "'%s' is missing or has the wrong type"
            .formatted(e.getPath().getFirst().getPropertyName());
  }

  /** Returns the line with the problem's subject, or 0 if none has it. */
  private static int lineOf(String problem, String text) {
    MatchResult opening = SUBJECT.matcher(problem).results().findFirst().orElseThrow();
    String subject = Pattern.quote(Objects.requireNonNullElse(opening.group(1), opening.group(2)));
    Matcher found =
        Pattern.compile(
                "(?m)^[ \\t\\[]*%1$s[ \\t]*[=.\\]]|^[^#\\n]*[\"']%1$s[\"']".formatted(subject))
            .matcher(text);
    return found.find() ? (int) text.substring(0, found.end()).lines().count() : 0;
  }

  private static ConfigException mistake(Path file, int line, String problem, Exception cause) {
    return new ConfigException(file + (line > 0 ? ", line " + line : "") + ": " + problem, cause);
  }
}
