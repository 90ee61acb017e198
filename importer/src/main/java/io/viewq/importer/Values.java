package io.viewq.importer;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static java.util.Objects.requireNonNullElse;

import io.viewq.protocol.wire.NewTask;
import io.viewq.state.validation.InvalidRequestException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the value of a task's field as its writer meant it, or refuses it. Any thread may call. */
public final class Values {
  static final String UNLESS_TRUSTED = "or give --trust-names if it is meant so.";

  /** What databases, data frames and people write for an empty cell. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          "(?iu)[(<\\[]?(null|\\\\n|nil|none|na[nt]?|undefined|n ?[./\\\\] ?[ad]\\.?|not (applicable|set)|no lock"
              + "|k\\. ?a\\.?|n\\.v\\.t\\.?)[)>\\]]?|[(<\\[](blank|empty|leer|vide)[)>\\]]|[\\p{Pd}−_./∅ ]+");

  /** These may mean no lock, a lock that is not known, or a lock of that name. */
  private static final Pattern VAGUE_LOCK =
      Pattern.compile(
          "(?iu)\\?+|tb[acd]|unknown|missing|empty|blank|(un)?locked|true|false|yes|no|-1"
              + "|wahr|falsch|ja|nein|leer|keine?|ohne|oui|non|aucun|néant|geen|ninguno|nessuno");

  /** People write these for "as above". */
  private static final Pattern DITTO_MARK =
      Pattern.compile("[\\p{Pd} ]*([\"“”„″〃＂]|''|’’|,,)[\\p{Pd} ]*");

  /** A spreadsheet shows this formula as the text between its quotes. */
  private static final Pattern TEXT_FORMULA = Pattern.compile("=\"([^\"]*)\"");

  private static final String MONTH = "(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)";

  private record Damage(Pattern form, String cause) {
    Damage(String form, String cause) {
      this(Pattern.compile(form), cause);
    }
  }

  private static final List<Damage> DAMAGE =
      List.of(
          new Damage("\\d([.,]\\d+[Ee]\\+?|[Ee]\\+)\\d+", "a spreadsheet has rounded it"),
          new Damage("\\d+[.,]00?|\\d{1,3}(,\\d{3})+", "it has been formatted as a number"),
          new Damage(
              "\\d\\d?[-. ]+%1$s(-\\d+)?|%1$s[- ]\\d\\d".formatted(MONTH),
              "a spreadsheet has made a date of it"),
          new Damage(
              "#(N/A|NV|N/D|#+|[\\p{Lu}¡¿/]+0?[!?])|Err:\\d+|=.*[(!].*",
              "that is a spreadsheet's error or formula"),
          new Damage("['\"‘“„].*['\"’”“]|'\\d+", "it has quotes of its own"));

  private final Set<String> nones;
  private final Set<String> literals;
  private final boolean trustsNames;

  /**
   * Reads values with these exceptions.
   *
   * @param nones further placeholders for an empty value
   * @param literals values to take as they are written
   * @param trustsNames whether to accept names that look alike or damaged
   */
  public Values(Set<String> nones, Set<String> literals, boolean trustsNames) {
    this.nones = nones;
    this.literals = literals;
    this.trustsNames = trustsNames;
  }

  /** What was done to a value that was not taken as written. */
  private record Change(Field field, boolean isPlaceholder) {
    String describe(long count) {
      return (isPlaceholder
              ? "Placeholders such as NULL in `%s`, read as empty: %d"
              : "Stray spaces, invisible characters or loose accents in `%s`, mended: %d")
          .formatted(field, count);
    }
  }

  private final Map<Change, LongAdder> changes = new ConcurrentHashMap<>();

  boolean trustsNames() {
    return trustsNames;
  }

  boolean isLiteral(String text) {
    return literals.contains(text);
  }

  /** Whether it stands for an empty cell. */
  boolean meansNone(String text) {
    return nones.contains(text) || isPlaceholder(text);
  }

  public List<String> changes() {
    return changes.entrySet().stream()
        .map(change -> change.getKey().describe(change.getValue().sum()))
        .sorted()
        .toList();
  }

  /** Returns where the row says that it goes. A name that it does not give is empty. */
  Destination destination(Source.Parsed row) throws InvalidRequestException {
    if (row.isLiteral()) {
      return new Destination(
          requireNonNullElse(row.zone(), ""), requireNonNullElse(row.queue(), ""));
    }
    return new Destination(
        requireNonNullElse(name(Field.ZONE, row.zone()), ""),
        requireNonNullElse(name(Field.QUEUE, row.queue()), ""));
  }

  /** Returns the row's task but for its priority, with its values as they were meant. */
  NewTask.Builder task(Source.Parsed row) throws InvalidRequestException {
    NewTask.Builder task = row.task();
    integer(Field.DELAY_MS, row.delayMs()).ifPresent(task::setDelayMs);
    if (row.isLiteral()) {
      return task;
    }
    if (task.hasId()) {
      Optional.ofNullable(name(Field.ID, task.getId())).ifPresentOrElse(task::setId, task::clearId);
    }
    if (task.hasLock()) {
      Optional.ofNullable(name(Field.LOCK, task.getLock()))
          .ifPresentOrElse(task::setLock, task::clearLock);
    }
    List<String> locks = List.copyOf(task.getLocksList());
    task.clearLocks();
    for (String lock : locks) {
      Optional.ofNullable(name(Field.LOCK, lock)).ifPresent(task::addLocks);
    }
    if (task.hasTag()) {
      Optional.ofNullable(name(Field.TAG, task.getTag()))
          .ifPresentOrElse(task::setTag, task::clearTag);
    }
    List<String> after = List.copyOf(task.getAfterList());
    task.clearAfter();
    for (String id : after) {
      Optional.ofNullable(name(Field.AFTER, id)).ifPresent(task::addAfter);
    }
    if (task.hasReplyTo()) {
      Optional.ofNullable(name(Field.REPLY_TO, task.getReplyTo()))
          .ifPresentOrElse(task::setReplyTo, task::clearReplyTo);
    }
    return task;
  }

  private @Nullable String name(Field field, @Nullable String written)
      throws InvalidRequestException {
    if (written == null || isLiteral(written)) {
      return written;
    }
    String name = filled(field, written);
    if (name != null && !trustsNames && !Spelling.isDigits(name)) {
      checkUndamaged(field, name);
    }
    if (name != null && isWord(DITTO_MARK, name)) {
      throw invalid(
          "`%s` is %s, which may be a ditto mark. Write the name out, or give the mark to --literal if it is the name."
              .formatted(field, name));
    }
    if (field == Field.LOCK && name != null && isWord(VAGUE_LOCK, name)) {
      throw invalid(vagueLock(name));
    }
    return name;
  }

  OptionalLong integer(Field field, @Nullable String written) throws InvalidRequestException {
    String number = written == null ? null : filled(field, written);
    if (number == null) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(WholeNumbers.parse(field, number));
  }

  static String vagueLock(String name) {
    return "`lock` is '%1$s', which all such rows would share. Give --none '%1$s' if it means no lock, or --literal '%1$s' if it names one."
        .formatted(name);
  }

  static boolean isPlaceholder(String text) {
    return isWord(PLACEHOLDER, text);
  }

  /** Most names end in a number, and are spared the pattern. */
  private static boolean isWord(Pattern words, String text) {
    boolean isNumbered = text.length() > 2 && Character.isDigit(text.charAt(text.length() - 1));
    return !isNumbered && !Spelling.isDigits(text) && words.matcher(text).matches();
  }

  private @Nullable String filled(Field field, String written) {
    String value = Spelling.visible(written);
    if (!value.equals(written)) {
      count(new Change(field, /* isPlaceholder= */ false));
    }
    value = withoutFormula(value);
    // NA is also a region.
    boolean isRegion =
        (field == Field.ZONE || field == Field.QUEUE) && value.equalsIgnoreCase("NA");
    if (nones.contains(value) || (isPlaceholder(value) && !isRegion)) {
      count(new Change(field, /* isPlaceholder= */ true));
      return null;
    }
    return value.isEmpty() ? null : value;
  }

  static String withoutFormula(String value) {
    if (!value.startsWith("=")) {
      return value;
    }
    Matcher formula = TEXT_FORMULA.matcher(value);
    return formula.matches() ? formula.group(1).strip() : value;
  }

  private static void checkUndamaged(Field field, String name) throws InvalidRequestException {
    // This spares most names the patterns: damage that begins with a letter is like Mar-01 or
    // Err:502.
    boolean isOrdinary =
        Character.isLetter(name.charAt(0))
            && (name.length() < 6 || "-: ".indexOf(name.charAt(3)) < 0);
    for (Damage damage : isOrdinary ? List.<Damage>of() : DAMAGE) {
      if (damage.form().matcher(name).matches()) {
        throw invalid(damaged(field, name, damage.cause()));
      }
    }
    if (Spelling.isAscii(name)) {
      return;
    }
    if (name.indexOf('\uFFFD') >= 0) {
      throw invalid(damaged(field, name, "a character of it has been lost"));
    }
    // A name whose letters are all Cyrillic or Greek is ordinary, though it may look Latin.
    String appearance = Spelling.appearance(name);
    boolean isForeign = !appearance.matches("\\P{L}*") && !name.matches(".*\\p{IsLatin}.*");
    if (Spelling.isAscii(appearance) && !isForeign) {
      throw invalid(
          "`%s` only looks like '%s': it has the character U+%04X. Type it again, %s"
              .formatted(field, appearance, name.codePoints().max().orElseThrow(), UNLESS_TRUSTED));
    }
  }

  static String damaged(Field field, String name, String cause) {
    return "`%s` is %.60s: %s. Export the column again as plain text, %s"
        .formatted(field, name, cause, UNLESS_TRUSTED);
  }

  private void count(Change change) {
    changes.computeIfAbsent(change, _ -> new LongAdder()).increment();
  }
}
