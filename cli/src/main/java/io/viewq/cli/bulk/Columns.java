package io.viewq.cli.bulk;

import static io.viewq.dispatch.validation.InvalidRequestException.invalid;

import com.google.protobuf.ByteString;
import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.protocol.wire.NewTask;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * What a table's columns mean. Those named after a task's fields fill them. The payload is the JSON
 * in the column of that name, or else an object of the other columns. Their cells stay strings,
 * since only a guess could tell the barcode 007 from a number.
 */
final class Columns {
  private static final List<String> TASK_FIELDS =
      List.of("zone", "queue", "id", "payload", "priority", "delay_ms", "lock", "reply_to");
  private static final Pattern OTHER_DELIMITER = Pattern.compile("[,;|\t]");

  /** What a spreadsheet makes of a long barcode. */
  private static final Pattern ROUNDED = Pattern.compile("[0-9]([.,][0-9]+)?E\\+[0-9]{2}");

  private final List<String> header;
  private final Map<String, Integer> taskFields = new HashMap<>();
  private final Map<String, Integer> payloadFields = new LinkedHashMap<>();

  Columns(List<String> header, Destination defaults) throws InvalidRequestException {
    this.header = header;
    Text.checkDecoded(header);
    if (header.size() == 1 && OTHER_DELIMITER.matcher(header.getFirst()).find()) {
      throw invalid(
          "The header is one column. If another character divides it, give --delimiter, such as ';' or tab.");
    }
    for (int column = 0; column < header.size(); column++) {
      name(column);
    }
    if (taskFields.containsKey("payload") && !payloadFields.isEmpty()) {
      throw invalid(
          "Beside `payload`, the columns %s would be lost. Remove it or them."
              .formatted(payloadFields.keySet()));
    }
    requireNamed("zone", defaults.zone());
    requireNamed("queue", defaults.queue());
  }

  List<String> payloadFields() {
    return List.copyOf(payloadFields.keySet());
  }

  Source.Parsed parse(List<String> cells, Destination defaults) throws InvalidRequestException {
    checkWidth(cells);
    NewTask.Builder task =
        NewTask.newBuilder()
            .setPayload(ByteString.copyFromUtf8(payload(cells)))
            .setPriority(integer("priority", cells))
            .setDelayMs(integer("delay_ms", cells));
    barcode("id", cells).ifPresent(task::setId);
    barcode("lock", cells).ifPresent(task::setLock);
    Optional.ofNullable(cell("reply_to", cells)).ifPresent(task::setReplyTo);
    return new Source.Parsed(
        defaults.unlessGiven(cell("zone", cells), cell("queue", cells)), task.build());
  }

  private void name(int column) throws InvalidRequestException {
    String name = header.get(column);
    String field = name.toLowerCase(Locale.ROOT).replaceAll("[ -]+", "_");
    boolean isOfTask = TASK_FIELDS.contains(field);
    if (!name.isEmpty()
        && (isOfTask ? taskFields.put(field, column) : payloadFields.put(name, column)) != null) {
      throw invalid("Two columns are named `" + name + "`. Rename one.");
    }
  }

  private void requireNamed(String field, String byDefault) throws InvalidRequestException {
    if (byDefault.isEmpty() && !taskFields.containsKey(field)) {
      throw invalid(
          "The first row must name the columns, and none is `%1$s`. Add it, or give --%1$s."
              .formatted(field));
    }
  }

  /** A short row is refused because that is how a file that was cut off ends. */
  private void checkWidth(List<String> cells) throws InvalidRequestException {
    for (int column = 0; column < Math.max(cells.size(), header.size()); column++) {
      boolean isNamed = column < header.size() && !header.get(column).isEmpty();
      if (isNamed && column >= cells.size()) {
        throw invalid("It ends before the column `" + header.get(column) + "`. Give every cell.");
      }
      if (!isNamed && column < cells.size() && !cells.get(column).isEmpty()) {
        throw invalid(
            "Its cell %d has no name in the first row. Remove any title above the header, and quote cells that hold the delimiter."
                .formatted(column + 1));
      }
    }
  }

  private String payload(List<String> cells) {
    if (taskFields.containsKey("payload")) {
      return Objects.requireNonNullElse(cell("payload", cells), "");
    }
    StringBuilder json = new StringBuilder("{");
    payloadFields.forEach(
        (name, column) -> {
          quote(name, json.length() == 1 ? json : json.append(','));
          quote(cells.get(column), json.append(':'));
        });
    return json.append('}').toString();
  }

  private static void quote(String text, StringBuilder json) {
    JsonStringEncoder.getInstance().quoteAsString(text, json.append('"'));
    json.append('"');
  }

  private long integer(String field, List<String> cells) throws InvalidRequestException {
    String digits = cell(field, cells);
    if (digits == null) {
      return 0;
    }
    try {
      // Data frames write 1.0 in a column that has gaps. 1.000 might be a thousand.
      return Long.parseLong(digits, 0, digits.length() - (digits.endsWith(".0") ? 2 : 0), 10);
    } catch (NumberFormatException e) {
      throw invalid(
          "`%s` is '%.40s'. Give a whole number, in digits only.".formatted(field, digits));
    }
  }

  private Optional<String> barcode(String field, List<String> cells)
      throws InvalidRequestException {
    String name = cell(field, cells);
    if (name != null && name.contains("E+") && ROUNDED.matcher(name).matches()) {
      throw invalid(
          "`%s` is %s: a spreadsheet has rounded it. Format the column as text, and export it again."
              .formatted(field, name));
    }
    return Optional.ofNullable(name);
  }

  private @Nullable String cell(String field, List<String> cells) {
    Integer column = taskFields.get(field);
    return column == null || cells.get(column).isEmpty() ? null : cells.get(column);
  }
}
