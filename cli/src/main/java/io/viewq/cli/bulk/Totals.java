package io.viewq.cli.bulk;

import io.viewq.cli.bulk.ColumnSums.Amount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the rows with which a spreadsheet or a database shell sums up others. A word such as count
 * proves nothing within a longer cell, so the rows beside it must bear it out.
 */
final class Totals {
  private static final String TOTAL =
      "(grand |sub-? ?|sous-)?(totals?|totaal|totale)|sum|(zwischen|gesamt)?summe|gesamt(ergebnis)?";

  private static final String SUM = TOTAL + "|somme|result|résultat|resultado|risultato|ergebnis";
  private static final String FUNCTION = SUM + "|count|average";

  /** A database shell ends its output with such a line. */
  private static final Pattern FOOTER =
      Pattern.compile("(?i)\\(\\d+ rows?( affected)?\\)|\\d+ rows? selected\\.");

  private static final Pattern BARE =
      Pattern.compile(
          "(?iu)(%s|(grand|total) (%s))( général| general)?( ?:.*)?|%s"
              .formatted(TOTAL, FUNCTION, FOOTER.pattern()));

  /** Subtotals and pivot tables put such a word beside the value that they sum up. */
  private static final Pattern OF_A_VALUE =
      Pattern.compile(
          "(?iu)(?<before>.+?)( -)? (%1$s)|(%1$s)( of| for)? (?<after>.+)".formatted(FUNCTION));

  private static final Pattern NAMES_A_SUM =
      Pattern.compile("(?iu)(.* )?(%s)([ :].*)?".formatted(SUM));

  /** Some rows that a total could be of. */
  private static final class Range {
    final List<ColumnSums> columns = new ArrayList<>();
    long rows;

    ColumnSums column(int index) {
      while (columns.size() <= index) {
        columns.add(new ColumnSums());
      }
      return columns.get(index);
    }
  }

  private final Columns columns;
  private final Range whole = new Range();

  /** Since the last blank line or total. */
  private Range block = new Range();

  /** The columns in which a task has had nothing. */
  private final BitSet gaps = new BitSet();

  private List<String> previous = List.of();
  private long nextLine;
  private boolean mayEndWithTotal;

  Totals(Columns columns) {
    this.columns = columns;
  }

  /** Returns whether the row is only a database shell's count of rows. */
  static boolean isFooter(List<String> cells) {
    return cells.size() == 1 && FOOTER.matcher(cells.getFirst()).matches();
  }

  /** Returns whether the label is only a word such as Total. */
  static boolean isBare(String label) {
    return BARE.matcher(label).matches();
  }

  /**
   * Returns whether the first row is labelled as the subtotal of a value in the second. A task to
   * count a bin has such a label too, but that bin's cell is intact, or it has an id and no gap.
   */
  boolean isSubtotalOf(List<String> cells, List<String> neighbour) {
    String label = onlyWords(cells, neighbour);
    Matcher words = OF_A_VALUE.matcher(label);
    if (label.indexOf(' ') <= 0 || !words.matches()) {
      return false;
    }
    String value = words.group(words.group("before") != null ? "before" : "after");
    return neighbour.contains(value)
        && (!cells.contains(value) || standsAt(neighbour, cells.indexOf(label), value))
        && (!hasId(cells, label) || hasNewGap(cells, neighbour, _ -> true));
  }

  /** Returns whether the latest row may be a total if it is the last, though it adds nothing up. */
  boolean mayEndWithTotal() {
    return mayEndWithTotal;
  }

  /** Takes each row in turn, and returns whether it may be a total of those above. */
  boolean mayBeTotal(Source.Unparsed row) {
    List<String> cells = row.cells();
    List<@Nullable Amount> amounts = Arrays.asList(new Amount[cells.size()]);
    for (int i = 0; i < cells.size(); i++) {
      amounts.set(i, Amount.of(cells.get(i)));
    }
    String label = onlyWords(cells, previous);
    boolean isLabelled = NAMES_A_SUM.matcher(label).matches();
    boolean hasGap = hasNewGap(cells, previous, _ -> true);
    boolean mayBeSum = !hasId(cells, label) && (isLabelled || hasGap);
    // Beside a label and a gap, one sum is enough. Otherwise the row may hold nothing of its own.
    Predicate<String> isExcused =
        cell -> isVoid(cell) || (isLabelled && (hasGap || isBare(label) || hasLetter(cell)));
    boolean isTotal =
        (cells.contains("") && isBare(Records.label(cells)))
            || isSubtotalOf(cells, previous)
            || (mayBeSum
                && (sumsUp(whole, cells, amounts, isExcused)
                    || sumsUp(block, cells, amounts, isExcused)));
    mayEndWithTotal = mayBeSum && hasOnlyLargeAmounts(cells, label);
    if (isTotal || row.line() > nextLine) {
      block = new Range();
    }
    nextLine = row.line() + Records.linesOf(cells);
    if (!isTotal) {
      add(whole, amounts);
      add(block, amounts);
      previous = cells;
      IntStream.range(0, cells.size()).filter(i -> isVoid(cells.get(i))).forEach(gaps::set);
    }
    return isTotal;
  }

  /** Returns the row's one cell of words that its neighbour lacks, or else an empty one. */
  private static String onlyWords(List<String> cells, List<String> neighbour) {
    String words = "";
    for (int i = 0; i < cells.size(); i++) {
      String cell = cells.get(i);
      if (!repeats(cells, neighbour, i) && hasLetter(cell) && Amount.of(cell) == null) {
        if (!words.isEmpty()) {
          return "";
        }
        words = cell;
      }
    }
    return words;
  }

  /** A row that has one is no sum, though 3 is that of the ids 1 and 2. */
  private boolean hasId(List<String> cells, String label) {
    String id = columns.idOf(cells);
    return !isVoid(id) && !id.equals(label);
  }

  /**
   * Returns whether the row has a total's label or none, a first gap, and only what sums could be.
   */
  private boolean hasOnlyLargeAmounts(List<String> cells, String label) {
    String name = NAMES_A_SUM.matcher(label).matches() ? label : "";
    Predicate<String> isOwn = cell -> !isVoid(cell) && !cell.equals(name);
    int[] own = IntStream.range(0, cells.size()).filter(i -> isOwn.test(cells.get(i))).toArray();
    return own.length > 0
        && own[0] > 0
        && hasNewGap(cells, previous, i -> columns.isInPayload(i) && !gaps.get(i))
        && Arrays.stream(own)
            .allMatch(i -> whole.column(i).mayHaveAddedUpTo(Amount.of(cells.get(i))));
  }

  private static boolean hasNewGap(List<String> cells, List<String> neighbour, IntPredicate among) {
    for (int i = 0; i < Math.min(cells.size(), neighbour.size()); i++) {
      if (isVoid(cells.get(i)) && !isVoid(neighbour.get(i)) && among.test(i)) {
        return true;
      }
    }
    return false;
  }

  private boolean sumsUp(
      Range range,
      List<String> cells,
      List<@Nullable Amount> amounts,
      Predicate<String> isExcused) {
    boolean hasSum = false;
    for (int i = 0; i < cells.size(); i++) {
      Amount amount = amounts.get(i);
      ColumnSums column = range.column(i);
      if (amount != null && column.addUpTo(amount)) {
        hasSum = true;
      } else if (!isExcused.test(cells.get(i))
          && (amount == null
              || !column.fitsBesideASum(amount, repeats(cells, previous, i), range.rows))) {
        return false;
      }
    }
    return hasSum;
  }

  private static void add(Range range, List<@Nullable Amount> amounts) {
    for (int i = 0; i < amounts.size(); i++) {
      Amount amount = amounts.get(i);
      if (amount != null) {
        range.column(i).add(amount);
      }
    }
    range.rows++;
  }

  private static boolean repeats(List<String> cells, List<String> neighbour, int column) {
    return standsAt(neighbour, column, cells.get(column));
  }

  private static boolean standsAt(List<String> cells, int column, String value) {
    return column < cells.size() && cells.get(column).equals(value);
  }

  private static boolean hasLetter(String cell) {
    return cell.chars().anyMatch(Character::isLetter);
  }

  /** An accountant's zero is a dash. */
  private static boolean isVoid(String cell) {
    return cell.chars().noneMatch(Character::isLetterOrDigit);
  }
}
