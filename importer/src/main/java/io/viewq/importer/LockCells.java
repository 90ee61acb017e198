package io.viewq.importer;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.viewq.api.http.TaskLine;
import io.viewq.state.validation.InvalidRequestException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Reads the cells of {@code lock} and {@code locks}, and a JSON line's {@code lock}. A list that
 * was taken for one name would lock nothing that other tasks need, so whatever may be a list must
 * be a JSON array.
 */
record LockCells(Values values) {
  static final Pattern JSON_ARRAY = Pattern.compile("(?s)\\s*\\[\\s*[\"\\]].*");

  /** What people and programs put between a list's names. */
  private static final String SEPARATORS = ",;|\t\r\n，；、";

  /** How databases and languages enclose one, as in {a}, ['a'], (a), ARRAY[a] and c("a"). */
  private static final Pattern ENCLOSED =
      Pattern.compile("(?is)[\\[{].*|\\(.*\\)|<.*>|(array|list|set|frozenset|tuple|c) ?[\\[(<{].*");

  private static final Pattern JOINED = Pattern.compile("(?i) ([+&/]|and) ");

  /** A column that is named {@code locks} is more likely to join names than to hold such a one. */
  private static final Pattern LOOSELY_JOINED = Pattern.compile("[ +&]");

  /** Returns the name in a cell of {@code lock}. */
  String one(String cell) throws InvalidRequestException {
    String seen = Spelling.visible(cell);
    if (JSON_ARRAY.matcher(seen).matches()) {
      throw invalid(
          "`lock` is the list %s, but takes one name. Give --map 'COLUMN=locks'.".formatted(cell));
    }
    requireOneName(cell, "and give --map 'COLUMN=locks'");
    return cell;
  }

  /** A line that was made from a table has that table's cell as a string, even if it is a list. */
  void checkInJsonLine(String lock) throws InvalidRequestException {
    requireOneName(lock, "in `locks`");
  }

  private void requireOneName(String lock, String whereListsGo) throws InvalidRequestException {
    String seen = Spelling.visible(lock);
    if (!values.trustsNames() && mayBeList(seen) && !isSettled(lock, seen)) {
      throw invalid(
          "`lock` is '%s', which may be one name or several. Write a list as a JSON array, such as [\"a\", \"b\"], %s, %s"
              .formatted(lock, whereListsGo, Values.UNLESS_TRUSTED));
    }
  }

  /**
   * Returns the names in a cell of {@code locks}.
   *
   * @param isOnlyColumn where each lock has a column of its own, a space is part of a name, as in
   *     "Aisle 3"
   */
  List<String> several(String cell, boolean isOnlyColumn) throws InvalidRequestException {
    String seen = Spelling.visible(cell);
    if (JSON_ARRAY.matcher(seen).matches()) {
      return TaskLine.readLocks(JSON_ARRAY.matcher(cell).matches() ? cell : seen);
    } else if ((mayBeList(seen) || (isOnlyColumn && LOOSELY_JOINED.matcher(seen).find()))
        && !isSettled(cell, seen)) {
      throw invalid(
          "`locks` is '%s', which may be one name or several. Write it as a JSON array, such as [\"a\", \"b\"], or give %s."
              .formatted(
                  cell,
                  isOnlyColumn
                      ? "--map 'COLUMN=lock' if each cell is one name"
                      : "it to --literal"));
    }
    return cell.isEmpty() ? List.of() : List.of(cell);
  }

  private static boolean mayBeList(String cell) {
    String text = Values.withoutFormula(cell);
    boolean isPlain = true; // This spares most names the patterns.
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (SEPARATORS.indexOf(next) >= 0) {
        return true;
      }
      isPlain &= "[{(< ".indexOf(next) < 0;
    }
    return !isPlain && (ENCLOSED.matcher(text).matches() || JOINED.matcher(text).find());
  }

  private boolean isSettled(String cell, String seen) {
    return values.isLiteral(cell) || values.meansNone(seen);
  }
}
