package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;

import io.viewq.dispatch.validation.InvalidRequestException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells from a table's first lines where it begins, how it is divided and if it has a header. */
final class Header {
  private static final int SAMPLE_CHARS = 1 << 16;
  private static final int SAMPLE_LINES = 30;
  private static final String DELIMITERS = "\t,;|";
  private static final Pattern DELIMITER = Pattern.compile("[" + DELIMITERS + "]");
  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"");

  /** A comma of running text, or a decimal one. */
  private static final Pattern COMMA_IN_TEXT = Pattern.compile(", \\S|(^|[, ])-?\\d+,\\d");

  /** Such as address1 or Week 52 (kg). */
  private static final Pattern NUMBERED_HEADING = Pattern.compile("\\p{L}\\D*\\d{1,4}( \\D*)?");

  /** A shorter heading may be as long as all its values by chance. */
  private static final int CODE_CHARS = 6;

  /** Excel reads the delimiter from such a first line. */
  private static final Pattern SEP = Pattern.compile("(?i)\"?sep=(.)\"?[,;\t ]*");

  private static final Pattern USUAL_HEADING =
      Pattern.compile(
          "sku|qty|quantity|item|product|article|name|notes?|comment|description|text|task"
              + "|location|from|to|source|destination|action|type|value|data"
              + "|status|category|colou?r|size|title|address|owner|user|job");

  /** These head columns of codes, but are as likely a task's word among other words. */
  private static final Pattern THING =
      Pattern.compile("bin|pallet|shelf|aisle|area|order|customer|message");

  private final int linesSkipped;
  private final List<String> lines;
  private final Predicate<String> isKnown;

  /**
   * Looks at the text without consuming it.
   *
   * @param isKnown whether a heading is a field's name, or one that an option gives
   */
  Header(BufferedReader text, int linesSkipped, Predicate<String> isKnown) throws IOException {
    CharBuffer sample = CharBuffer.allocate(SAMPLE_CHARS);
    text.mark(SAMPLE_CHARS + 1);
    while (sample.hasRemaining() && text.read(sample) >= 0) {}
    text.reset();
    this.isKnown = isKnown;
    this.linesSkipped = linesSkipped;
    this.lines = sample.flip().toString().lines().limit(SAMPLE_LINES).toList();
    try {
      Text.checkDecoded(filled().limit(1).toList());
    } catch (InvalidRequestException e) {
      throw usage("line %d: %s".formatted(linesSkipped + 1, e.getMessage()));
    }
  }

  /** Returns whether the first line only declares the delimiter. */
  boolean declaresDelimiter() {
    return !lines.isEmpty() && SEP.matcher(lines.getFirst()).matches();
  }

  /** Of several in the header, the delimiter is the one that sets the most known names apart. */
  char delimiter() {
    Matcher declared = SEP.matcher(lines.isEmpty() ? "" : lines.getFirst());
    if (declared.matches()) {
      return declared.group(1).charAt(0);
    }
    String header = filled().findFirst().orElse("");
    List<Character> found =
        delimitersOf(header)
            .sorted(Comparator.comparingLong(delimiter -> -count(header, delimiter, isKnown)))
            .toList();
    if (found.size() > 1
        && found.getFirst() != '\t'
        && count(header, found.get(0), isKnown) == count(header, found.get(1), isKnown)) {
      throw usage(
          "line %d has both '%s' and '%s'. Give the one that divides cells as --delimiter, or --header-line if the header is further down."
              .formatted(numberOf(header), found.get(0), found.get(1)));
    }
    return found.isEmpty() ? ',' : found.getFirst();
  }

  /** Refuses a title, which would be taken for the header, and make a task of the real one. */
  void checkNothingAbove() {
    List<String> filled = filled().toList();
    if (filled.isEmpty()) {
      return;
    }
    long known = most(filled.getFirst(), isKnown);
    Predicate<String> isNear = isKnown.or(cell -> !Field.resembledBy(cell).isEmpty());
    long near = most(filled.getFirst(), isNear);
    Predicate<String> isLabel = isNear.or(Header::isUsual);
    long labels = most(filled.getFirst(), isLabel);
    for (String line : filled) {
      // A task may have a cell such as lock, but hardly two, or one and no digit anywhere.
      boolean namesMore =
          Spelling.hasDigit(line)
              ? most(line, isKnown) > Math.max(known, 1)
              : most(line, isKnown) > known
                  || (near == 0
                      && (most(line, isNear) > 1 || most(line, isLabel) > Math.max(labels, 1)));
      if (namesMore) {
        throw titleAbove(line);
      }
    }
    boolean isUndivided = filled.size() > 2 && delimitersOf(filled.getFirst()).findAny().isEmpty();
    if (isUndivided
        && filled.stream().skip(1).allMatch(line -> delimitersOf(line).findAny().isPresent())
        && known == 0) {
      throw titleAbove(filled.get(1));
    }
  }

  /** Refuses a first row that may be a task, which would be lost. */
  void checkIsHeader(Source.Unparsed first, char delimiter) {
    List<String> headings = first.cells();
    String headerLine = filled().findFirst().orElse("");
    List<List<String>> below =
        filled()
            .filter(line -> !line.equalsIgnoreCase(headerLine))
            .map(line -> cells(line, delimiter))
            .toList();
    long known = headings.stream().filter(isKnown).count();
    long likeValues = 0;
    // Where all is words, nothing but the headings' own sets them apart, and a task may have one.
    boolean mayTrustOneWord =
        below.isEmpty()
            || below.stream().flatMap(List::stream).anyMatch(Spelling::hasDigit)
            || 2 * headings.stream().filter(each -> isUsual(each) || isThing(each)).count()
                >= headings.stream().filter(each -> !each.isEmpty()).count();
    boolean hasLabel = known > 0 || headings.stream().allMatch(Header::isThing);
    for (int i = 0; i < headings.size(); i++) {
      int column = i;
      String heading = headings.get(column);
      List<String> values =
          below.stream()
              .filter(row -> row.size() > column)
              .map(row -> row.get(column).strip())
              .filter(value -> !value.isEmpty() && !Values.isPlaceholder(value))
              .toList();
      if (isLikeValues(heading, values)) {
        // A header may have years or weeks for names, but hardly in its first column.
        likeValues += column == 0 && Spelling.hasDigit(heading) ? 2 : 1;
      } else if (!heading.isEmpty()
          && !Spelling.hasDigit(heading)
          && !Values.isPlaceholder(heading)) {
        hasLabel |=
            (mayTrustOneWord && isUsual(heading))
                || !Field.resembledBy(heading).isEmpty()
                || (isThing(heading) && values.stream().allMatch(Spelling::hasDigit))
                || (areCodes(values) && !mayBeRandomCode(heading, values));
      }
    }
    if (likeValues > known || !hasLabel) {
      throw usage(
          "line %1$d may be a task, not a header that names the columns. Name them, such as with --columns id,priority,lock,sku, or give --header-line %1$d if it is the header, or the header's line if that is further down."
              .formatted(first.line()));
    }
  }

  /** Returns whether each line below the first has a comma that may be part of a cell. */
  boolean mayAllRowsHaveStrayCommas() {
    return filled()
        .skip(1)
        .allMatch(line -> COMMA_IN_TEXT.matcher(QUOTED.matcher(line).replaceAll("\"")).find());
  }

  /** Returns whether the header or the first row has a space after its first delimiter. */
  boolean pads(char delimiter) {
    return filled()
        .limit(2)
        .map(line -> QUOTED.matcher(line).replaceAll(""))
        .anyMatch(line -> line.startsWith(delimiter + " ", line.indexOf(delimiter)));
  }

  private static boolean isUsual(String heading) {
    return USUAL_HEADING.matcher(Spelling.letters(heading)).matches();
  }

  private static boolean isThing(String heading) {
    return THING.matcher(Spelling.letters(heading)).matches();
  }

  private boolean isLikeValues(String heading, List<String> values) {
    if (!Spelling.hasDigit(heading)) {
      return !isKnown.test(heading) && values.contains(heading);
    }
    return heading.chars().noneMatch(Character::isLetter)
        || isAsLong(heading, values)
        || values.stream().anyMatch(value -> form(value).equals(form(heading)))
        || (!NUMBERED_HEADING.matcher(heading).matches() && areCodes(values));
  }

  /** A short random code may lack digits by chance, so such a word proves nothing either way. */
  private static boolean mayBeRandomCode(String heading, List<String> values) {
    return isAsLong(heading, values) && values.stream().map(Header::form).distinct().count() > 2;
  }

  private static boolean isAsLong(String heading, List<String> values) {
    return heading.length() >= CODE_CHARS
        && values.stream().allMatch(value -> value.length() == heading.length())
        && values.stream().anyMatch(Spelling::hasDigit);
  }

  /** Returns whether they are all numbers, or all alike and with digits, as free text is not. */
  private static boolean areCodes(List<String> values) {
    if (values.isEmpty() || !values.stream().allMatch(Spelling::hasDigit)) {
      return false;
    }
    return values.stream().allMatch(value -> value.chars().noneMatch(Character::isLetter))
        || values.stream().noneMatch(value -> value.contains(" "))
        || (values.size() > 1 && values.stream().map(Header::form).distinct().count() == 1);
  }

  /** Returns the same for A-17 and BC-2. */
  private static String form(String value) {
    return value.strip().replaceAll("\\p{L}+", "a").replaceAll("\\d+", "0");
  }

  /** Lines that are as full as the supposed header may be the real one, and tasks. */
  private RuntimeException titleAbove(String header) {
    String first = filled().findFirst().orElseThrow();
    Predicate<String> isFilled = cell -> !cell.isBlank();
    if (most(first, isFilled) >= most(header, isFilled)) {
      return usage(
          "line %1$d looks like the header, but may be a task. Give --header-line %2$d if it is a task, or --header-line %1$d if it is the header and no line above it is a task."
              .formatted(numberOf(header), numberOf(first)));
    }
    return usage(
        "line %1$d looks like the header, with a title above it. Give --header-line %1$d, or the line that the header is on."
            .formatted(numberOf(header)));
  }

  private int numberOf(String line) {
    return linesSkipped + lines.indexOf(line) + 1;
  }

  private Stream<String> filled() {
    return lines.stream()
        .skip(declaresDelimiter() ? 1 : 0)
        .filter(line -> !Spelling.visible(line.replaceAll("[\"" + DELIMITERS + "]", "")).isEmpty());
  }

  /** Counts a line's cells of a kind, with the delimiter that gives the most. */
  private static long most(String line, Predicate<String> kind) {
    return DELIMITERS.chars().mapToLong(each -> count(line, (char) each, kind)).max().orElseThrow();
  }

  private static long count(String line, char delimiter, Predicate<String> kind) {
    return cells(line, delimiter).stream()
        .filter(cell -> !DELIMITER.matcher(cell.strip()).find() && kind.test(cell))
        .count();
  }

  private static Stream<Character> delimitersOf(String line) {
    return IntStream.range(0, DELIMITERS.length())
        .mapToObj(DELIMITERS::charAt)
        .filter(delimiter -> cells(line, delimiter).size() > 1);
  }

  /** This is rougher than the CSV parser, which would fail on a line of another delimiter. */
  private static List<String> cells(String line, char delimiter) {
    String unquoted =
        QUOTED
            .matcher(line)
            .replaceAll(
                cell ->
                    Matcher.quoteReplacement(
                        cell.group().replaceAll("[\"" + DELIMITERS + "]", "")));
    return List.of(unquoted.split(Pattern.quote(String.valueOf(delimiter)), -1));
  }
}
