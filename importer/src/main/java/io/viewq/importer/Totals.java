package io.viewq.importer;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Knows the rows with which a spreadsheet or a database shell sums up others, by their words.
 * {@link SparseRows} finds those that have none.
 */
final class Totals {
  static final String COMPLAINT = "It looks like a total, not a task. ";

  private static final String TOTAL =
      "(grand |sub-? ?|sous-)?(totals?|totaal|totale)|sum|(zwischen|gesamt)?summe|gesamt(ergebnis)?";

  private static final String SUM = TOTAL + "|somme|result|résultat|resultado|risultato|ergebnis";
  private static final String FUNCTION = SUM + "|count|average";

  /** Such as Order total. Goods have such names too, so only the row's numbers can bear it out. */
  private static final Pattern NAMES_A_SUM =
      Pattern.compile("(?iu)(.* )?(%s)([ :].*)?".formatted(SUM));

  private static final Pattern BARE =
      Pattern.compile(
          "(?iu)(%s|(grand|total) (%s))( général| general)?( ?:.*)?".formatted(TOTAL, FUNCTION)
              + "|\\(\\d+ rows?( affected)?\\)|\\d+ rows? selected\\.");

  /** Such as Total kg. */
  private static final Pattern OF_A_COLUMN = Pattern.compile("(?iu)(%s) .+".formatted(TOTAL));

  /** Subtotals and pivot tables put such a word beside the value that they sum up. */
  private static final Pattern OF_A_VALUE =
      Pattern.compile(
          "(?iu)(?<before>.+?)( -)? (%1$s)|(%1$s)( of| for)? (?<after>.+)".formatted(FUNCTION));

  /** A number, perhaps with its currency or unit, or the dash that stands for none. */
  private static final Pattern AMOUNT =
      Pattern.compile("([A-Z]{3} )?\\P{L}*( ?(k?g|lbs?|pcs|[A-Z]{3}))?");

  private Totals() {}

  static boolean mayBeTotal(List<String> cells, List<String> above, Columns columns) {
    String label = Records.label(cells);
    if (BARE.matcher(label).matches() || isSubtotalOf(cells, above, columns)) {
      return true;
    }
    return OF_A_COLUMN.matcher(label).matches()
        && !columns.hasIdBeside(label, cells)
        && cells.stream().allMatch(cell -> isAmount(cell) || OF_A_COLUMN.matcher(cell).matches());
  }

  /** Returns whether a row has only numbers, beside a label with a word for a sum. */
  static boolean namesASum(List<String> cells, Columns columns) {
    String label = Records.label(cells);
    return !columns.hasIdBeside(label, cells)
        && NAMES_A_SUM.matcher(label).matches()
        && cells.stream().allMatch(cell -> isAmount(cell) || cell.equals(label));
  }

  /**
   * Returns whether a row is labelled as the subtotal of a value in its neighbour. A task to count
   * a bin has such a label too, but also that bin in another column, or an id and no gap.
   */
  static boolean isSubtotalOf(List<String> cells, List<String> neighbour, Columns columns) {
    for (int column = 0; column < cells.size(); column++) {
      String cell = cells.get(column);
      for (int i = 0; i < neighbour.size() && cell.indexOf(' ') > 0; i++) {
        if (labels(cell, neighbour.get(i))
            && (i == column || !cell.toLowerCase(Locale.ROOT).contains("count"))
            && (cells.contains("") || !columns.hasIdBeside(cell, cells))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean labels(String cell, String value) {
    boolean isPart = cell.startsWith(value) || cell.endsWith(value);
    if (!isPart || value.isEmpty() || value.length() == cell.length()) {
      return false; // This spares most cells the pattern.
    }
    Matcher words = OF_A_VALUE.matcher(cell);
    return words.matches()
        && (value.equals(words.group("before")) || value.equals(words.group("after")));
  }

  static boolean isAmount(String cell) {
    return !Spelling.hasLetterOrDigit(cell)
        || (Spelling.hasDigit(cell) && AMOUNT.matcher(cell).matches());
  }
}
