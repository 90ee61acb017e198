package io.viewq.importer;

import static io.viewq.admin.CommandException.usage;
import static io.viewq.state.validation.InvalidRequestException.invalid;
import static java.util.function.Predicate.not;

import com.google.protobuf.ByteString;
import io.viewq.api.http.TaskLine;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.state.validation.InvalidRequestException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * What a table's columns mean. Those named after a task's fields fill them. The payload is the JSON
 * in the column of that name, or else an object of the other columns. Their cells stay strings,
 * since only a guess could tell the barcode 007 from a number.
 */
final class Columns {
  private static final Pattern OTHER_DELIMITER = Pattern.compile("[,;|\t]");

  private static final int USUAL_PAYLOAD_CHARS = 256;

  private final long headerLine;
  private final List<String> header;
  private final Destination defaults;
  private final LockCells lockCells;
  private final Map<Field, Integer> taskFields = new EnumMap<>(Field.class);
  private final SequencedMap<String, Integer> payloadFields = new LinkedHashMap<>();

  /** Unlike any other field, {@code locks} may be filled from several. */
  private final SortedSet<Integer> lockColumns = new TreeSet<>();

  /** The columns whose use an option has settled. */
  private final Set<Integer> settled = new HashSet<>();

  Columns(
      long headerLine,
      List<String> header,
      TableFormat options,
      Values values,
      Destination defaults) {
    this.lockCells = new LockCells(values);
    this.headerLine = headerLine;
    this.header = header;
    this.defaults = defaults;
    if (header.size() == 1 && OTHER_DELIMITER.matcher(header.getFirst()).find()) {
      throw refusal(
          "The header is one column. Give the --delimiter that divides it, and leave no quotes around whole lines.");
    }
    options.ignored().forEach(this::settle);
    options.kept().forEach(column -> keep(settle(column)));
    options.mapped().forEach((column, field) -> fill(field, settle(column)));
    for (int column = 0; column < header.size(); column++) {
      if (!settled.contains(column) && !header.get(column).isEmpty()) {
        Optional<Field> field = Field.namedBy(header.get(column));
        if (field.isPresent()) {
          fill(field.get(), column);
        } else {
          keep(column);
        }
      }
    }
    checkNoNearMiss();
    if (taskFields.containsKey(Field.PAYLOAD) && !payloadFields.isEmpty()) {
      throw refusal(
          "Beside `payload`, the columns %s would be lost. Give --ignore for each, or --keep payload to make it a string among them."
              .formatted(payloadFields()));
    }
    requireNamed(Field.ZONE, defaults.zone());
    requireNamed(Field.QUEUE, defaults.queue());
  }

  List<String> payloadFields() {
    return List.copyOf(payloadFields.keySet());
  }

  /** Returns whether the row has an id, other than the cell that may label it as a total. */
  boolean hasIdBeside(String label, List<String> cells) {
    String id = cell(Field.ID, cells);
    return id != null && !id.equals(label) && !Values.isPlaceholder(id);
  }

  boolean hasId(List<String> cells) {
    return hasIdBeside("", cells);
  }

  /** Returns which of the columns of the id and the payload have nothing in the row. */
  BitSet gapsIn(List<String> cells) {
    BitSet gaps = new BitSet(0);
    for (int column : payloadFields.values()) {
      if (column < cells.size() && !Spelling.hasLetterOrDigit(cells.get(column))) {
        gaps.set(column);
      }
    }
    Integer id = taskFields.get(Field.ID);
    if (id != null && !hasId(cells)) {
      gaps.set(id);
    }
    return gaps;
  }

  void requireId() {
    if (!taskFields.containsKey(Field.ID)) {
      throw refusal(
          "No column is named `id`. If one tells the tasks apart, give --map 'COLUMN=id'. Otherwise give "
              + RowIntake.LABEL_ADVICE);
    }
  }

  Source.Parsed parse(List<String> cells) throws InvalidRequestException {
    checkWidth(cells);
    NewTask.Builder task = NewTask.newBuilder().setPayload(ByteString.copyFromUtf8(payload(cells)));
    Optional.ofNullable(cell(Field.ID, cells)).ifPresent(task::setId);
    String lock = cell(Field.LOCK, cells);
    if (lock != null) {
      task.setLock(lockCells.one(lock));
    }
    Optional.ofNullable(cell(Field.REPLY_TO, cells)).ifPresent(task::setReplyTo);
    Optional.ofNullable(cell(Field.TAG, cells)).ifPresent(task::setTag);
    String after = cell(Field.AFTER, cells);
    if (after != null) {
      task.addAllAfter(
          LockCells.JSON_ARRAY.matcher(after).matches()
              ? TaskLine.readAfter(after)
              : List.of(after));
    }
    task.setOnCancelled(onCancelledIn(cell(Field.ON_CANCELLED, cells)));
    for (int column : lockColumns) {
      String cell = column < cells.size() ? cells.get(column) : "";
      task.addAllLocks(lockCells.several(cell, /* isOnlyColumn= */ lockColumns.size() == 1));
    }
    return new Source.Parsed(
        cell(Field.ZONE, cells),
        cell(Field.QUEUE, cells),
        task,
        cell(Field.PRIORITY, cells),
        cell(Field.DELAY_MS, cells));
  }

  private static OnCancelled onCancelledIn(@Nullable String cell) throws InvalidRequestException {
    String word = cell == null ? "" : Spelling.visible(cell);
    if (word.equalsIgnoreCase("continue")) {
      return OnCancelled.CONTINUE;
    } else if (word.isEmpty() || word.equalsIgnoreCase("cancel") || Values.isPlaceholder(word)) {
      return OnCancelled.CANCEL;
    }
    throw invalid("`on_cancelled` is '%.60s'. Write cancel or continue.".formatted(word));
  }

  /** A warehouse's own column Zone, of freezers and docks, would override all of --zone. */
  void checkDestinations(Set<Destination> named) {
    checkUsed(Field.ZONE, defaults.zone(), named.stream().map(Destination::zone));
    checkUsed(Field.QUEUE, defaults.queue(), named.stream().map(Destination::queue));
  }

  private void checkUsed(Field field, String given, Stream<String> cells) {
    List<String> used = cells.filter(not(String::isEmpty)).sorted().toList();
    Integer column = taskFields.get(field);
    if (column != null
        && !settled.contains(column)
        && !given.isEmpty()
        && !used.isEmpty()
        && !used.contains(given)) {
      throw refusal(
          "The column `%3$s` never names --%1$s %2$s, and would send rows to others, such as '%4$s'. Give --map '%3$s=%1$s' to follow the column, or --keep '%3$s' to put it in the payload."
              .formatted(field, given, header.get(column), used.getFirst()));
    }
  }

  /** Finds the column that an option gives by its heading or its number. */
  private int settle(String given) {
    String heading = Spelling.visible(given);
    int column =
        IntStream.concat(
                IntStream.range(0, header.size())
                    .filter(each -> header.get(each).equalsIgnoreCase(heading)),
                IntStream.range(0, header.size())
                    .filter(each -> heading.equals(String.valueOf(each + 1))))
            .findFirst()
            .orElseThrow(
                () -> refusal("No column is named `%s`. They are %s.".formatted(given, header)));
    if (!settled.add(column)) {
      throw usage(
          "give the column `%s` to only one of --map, --keep and --ignore".formatted(given));
    }
    return column;
  }

  private void fill(Field field, int column) {
    if (field == Field.LOCKS) {
      lockColumns.add(column);
    } else if (field == Field.LOCK && taskFields.containsKey(field)) {
      throw refusal(
          "Columns %d and %d are both `lock`. If a task needs both, give each to --map 'COLUMN=locks'. Otherwise rename one, or give its number to --ignore."
              .formatted(taskFields.get(field) + 1, column + 1));
    } else {
      checkOnly(field.toString(), taskFields.put(field, column), column);
    }
  }

  private void keep(int column) {
    String name = header.get(column).isEmpty() ? String.valueOf(column + 1) : header.get(column);
    checkOnly(name, payloadFields.put(name, column), column);
  }

  private void checkOnly(String name, @Nullable Integer other, int column) {
    if (other != null) {
      throw refusal(
          "Columns %d and %d are both `%s`. Rename one, or give its number to --ignore."
              .formatted(other + 1, column + 1, name));
    }
  }

  /** In the payload, a misnamed lock would lock nothing. */
  private void checkNoNearMiss() {
    List<String> doubts = new ArrayList<>();
    payloadFields.forEach(
        (name, column) -> {
          List<Field> fields =
              Field.resembledBy(name).stream().filter(not(taskFields::containsKey)).toList();
          if (settled.contains(column)) {
            return;
          }
          if (mayBeFurther(Field.AFTER, name)) {
            doubts.add(
                "`%s` looks like a second `after`: if it is, put a row's ids in one cell, as [\"a\", \"b\"]."
                    .formatted(name));
          } else if (mayBeFurther(Field.LOCK, name)) {
            doubts.add(
                "`%s` looks like a second lock: if it is, give it and each other lock's column to --map 'COLUMN=locks', by heading or number."
                    .formatted(name));
          } else if (!fields.isEmpty()) {
            // A lock's or a zone's ID is that lock or zone.
            Field likeliest =
                fields.stream()
                    .filter(not(Field.ID::equals))
                    .reduce((_, later) -> later)
                    .orElse(Field.ID);
            doubts.add(
                "`%1$s` looks like `%2$s`: if it is, give --map '%1$s=%2$s'%3$s."
                    .formatted(
                        name,
                        likeliest,
                        fields.size() > 1 ? ", or --delimiter if it is several columns" : ""));
          }
        });
    if (!doubts.isEmpty()) {
      throw refusal(
          String.join(" ", doubts)
              + " Otherwise give the column to --keep, for the payload, or to --ignore.");
    }
  }

  /** Whether the heading may be that of a second column for a field which has one already. */
  private boolean mayBeFurther(Field field, String heading) {
    Stream<Integer> others = field == Field.LOCK ? lockColumns.stream() : Stream.empty();
    return Stream.concat(Stream.ofNullable(taskFields.get(field)), others)
        .anyMatch(
            column ->
                withoutNumber(header.get(column)).equals(withoutNumber(heading))
                    || Field.resembledBy(heading).contains(field));
  }

  /** Pallet, Pallet 2 and pallet.1 head columns of one kind. A bare number says nothing of that. */
  private static String withoutNumber(String heading) {
    return Spelling.letters(heading).replaceFirst("(?<=\\D)\\d+$", "");
  }

  private void requireNamed(Field field, String byDefault) {
    if (byDefault.isEmpty() && !taskFields.containsKey(field)) {
      throw refusal("No column is named `%1$s`. Add one, or give --%1$s.".formatted(field));
    }
  }

  private RuntimeException refusal(String cause) {
    return usage("line %d: %s".formatted(headerLine, cause));
  }

  /** A short row is refused because that is how a file that was cut off ends. */
  private void checkWidth(List<String> cells) throws InvalidRequestException {
    for (int column = 0; column < Math.max(cells.size(), header.size()); column++) {
      boolean isNamed = column < header.size() && !header.get(column).isEmpty();
      if (isNamed && column >= cells.size()) {
        throw invalid("It ends before the column `" + header.get(column) + "`. Give every cell.");
      }
      if (!isNamed
          && column < cells.size()
          && !cells.get(column).isEmpty()
          && !settled.contains(column)) {
        throw invalid(
            "Its cell %d has no name on line %d. Quote cells that hold the delimiter, give --header-line if that is a title, or give the number of an unnamed column to --ignore."
                .formatted(column + 1, headerLine));
      }
    }
  }

  private String payload(List<String> cells) {
    if (taskFields.containsKey(Field.PAYLOAD)) {
      return Objects.requireNonNullElse(cell(Field.PAYLOAD, cells), "");
    }
    StringBuilder json = new StringBuilder(USUAL_PAYLOAD_CHARS).append('{');
    payloadFields.forEach(
        (name, column) -> {
          quote(name, json.length() == 1 ? json : json.append(','));
          quote(column < cells.size() ? cells.get(column) : "", json.append(':'));
        });
    return json.append('}').toString();
  }

  private static void quote(String text, StringBuilder json) {
    json.append('"');
    if (needsEscapes(text)) {
      JsonStringEncoder.getInstance().quoteAsString(text, json);
    } else {
      json.append(text); // The encoder would copy it one character at a time.
    }
    json.append('"');
  }

  private static boolean needsEscapes(String text) {
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next < ' ' || next == '"' || next == '\\') {
        return true;
      }
    }
    return false;
  }

  private @Nullable String cell(Field field, List<String> cells) {
    Integer column = taskFields.get(field);
    return column == null || column >= cells.size() || cells.get(column).isEmpty()
        ? null
        : cells.get(column);
  }
}
