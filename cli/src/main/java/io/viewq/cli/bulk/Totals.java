package io.viewq.cli.bulk;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells the rows with which a spreadsheet or a database shell sums up those above them. */
final class Totals {
  private static final String TOTAL =
      "(grand |sub-? ?|sous-)?(totals?|totaal|totale)|sum|(zwischen|gesamt)?summe|gesamt(ergebnis)?";

  private static final Pattern BARE =
      Pattern.compile(
          "(?iu)(%s)( général| general)?( ?:.*)?|\\(\\d+ rows?( affected)?\\)".formatted(TOTAL));

  /** Subtotals and pivot tables put such a word beside the value that they sum up. */
  private static final Pattern OF_A_VALUE =
      Pattern.compile(
          "(?iu)(?<before>.+) (%1$s|ergebnis|count|average)|(%1$s|somme)( of| for)? (?<after>.+)"
              .formatted(TOTAL));

  /** A sum is shown rounded to two places or so. */
  private static final double ROUNDING = 0.0051;

  /** A column's sums from the first row, and from the last gap or total. */
  private static final class Sums {
    double whole;
    double block;
  }

  private final List<Sums> sums = new ArrayList<>();
  private List<String> previous = List.of();
  private long previousLine;
  private long rows;
  private long blockRows;

  /** Returns whether the label is only a word such as Total. */
  static boolean isBare(String label) {
    return BARE.matcher(label).matches();
  }

  /**
   * Takes each row in turn, and returns whether it may be a total.
   *
   * @param hasId a row with an id is no bare sum, though 3 is that of the ids 1 and 2
   */
  boolean mayBeTotal(Source.Unparsed row, boolean hasId) {
    List<String> cells = row.cells();
    String label = Records.label(cells);
    while (sums.size() < cells.size()) {
      sums.add(new Sums());
    }
    boolean isTotal =
        (cells.contains("") && isBare(label))
            || sumsUpAValue(label, cells)
            || (!hasId && hasNewGap(cells) && hasOnlySums(cells));
    if (isTotal || row.line() > previousLine + 1) {
      sums.forEach(column -> column.block = 0);
      blockRows = 0;
    }
    previousLine = row.line();
    if (!isTotal) {
      add(cells);
    }
    return isTotal;
  }

  private boolean sumsUpAValue(String label, List<String> cells) {
    if (label.indexOf(' ') < 0) {
      return false;
    }
    Matcher words = OF_A_VALUE.matcher(label);
    if (!words.matches()) {
      return false;
    }
    String value = words.group("before") != null ? words.group("before") : words.group("after");
    return previous.contains(value)
        || ((previous.isEmpty() ? cells.contains("") : hasNewGap(cells))
            && cells.stream().allMatch(cell -> cell.equals(label) || isNumberOrEmpty(cell)));
  }

  private boolean hasNewGap(List<String> cells) {
    for (int i = 0; i < Math.min(cells.size(), previous.size()); i++) {
      if (cells.get(i).isEmpty() && !previous.get(i).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Without a first cell, one sum is enough, since an average may stand beside it. */
  private boolean hasOnlySums(List<String> cells) {
    int filled = 0;
    int summing = 0;
    for (int i = 0; i < cells.size(); i++) {
      String cell = cells.get(i);
      if (!isNumberOrEmpty(cell)) {
        return false;
      }
      filled += cell.isEmpty() ? 0 : 1;
      Sums column = sums.get(i);
      if ((rows > 1 && shows(cell, column.whole)) || (blockRows > 1 && shows(cell, column.block))) {
        summing++;
      }
    }
    return summing == filled || (summing > 0 && cells.getFirst().isEmpty());
  }

  private void add(List<String> cells) {
    for (int i = 0; i < cells.size(); i++) {
      double number = numberOf(cells.get(i));
      if (!Double.isNaN(number)) {
        sums.get(i).whole += number;
        sums.get(i).block += number;
      }
    }
    previous = cells;
    rows++;
    blockRows++;
  }

  /** A sum may be the first number of its column that has a mark for thousands. */
  private static boolean shows(String cell, double sum) {
    return Math.abs(numberOf(cell) - sum) < ROUNDING
        || Math.abs(numberOf(cell.replaceAll("[.,' \u00A0](?=\\d{3}\\b)", "")) - sum) < ROUNDING;
  }

  private static boolean isNumberOrEmpty(String cell) {
    return cell.chars().noneMatch(Character::isLetter);
  }

  /** Reads digits with at most one point or comma, and returns NaN for anything else. */
  private static double numberOf(String cell) {
    int digits = 0;
    int marks = 0;
    for (int i = cell.startsWith("-") ? 1 : 0; i < cell.length(); i++) {
      char next = cell.charAt(i);
      if (next >= '0' && next <= '9') {
        digits++;
      } else if ((next != '.' && next != ',') || ++marks > 1) {
        return Double.NaN;
      }
    }
    return digits == 0 ? Double.NaN : Double.parseDouble(cell.replace(',', '.'));
  }
}
