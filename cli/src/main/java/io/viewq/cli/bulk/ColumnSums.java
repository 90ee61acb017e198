package io.viewq.cli.bulk;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Currency;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the amounts in one column. Nothing says whether 1,200 is a little over one or over a
 * thousand, so it does that once for each decimal mark.
 */
final class ColumnSums {
  /** Such as 1.300,75, -$2.50, (4), CHF 1'200 or 5 kg. */
  private static final Pattern AMOUNT =
      Pattern.compile(
          "[-−(]?((?<code>[A-Z]{3})\\h?|[A-Z]{0,2}\\p{Sc}\\h*)?[-−(]?"
              + "(?<digits>[.,]?\\d[\\d.,'’\\h]{0,40}(?<=\\d))"
              + "\\)?(\\h?[\\p{Sc}%]|\\h\\p{L}{1,3}\\.?|\\p{Ll}{1,3})?");

  private static final Set<String> CURRENCIES =
      Currency.getAvailableCurrencies().stream()
          .map(Currency::getCurrencyCode)
          .collect(toUnmodifiableSet());

  private static final String DECIMAL_MARKS = ".,";

  /** A spreadsheet shows rounded fractions, but adds the exact ones. */
  private static final double ROUNDING = 0.001;

  /**
   * A cell's number.
   *
   * @param digits with their marks
   */
  record Amount(boolean isNegative, String digits) {
    static @Nullable Amount of(String cell) {
      Matcher parts = AMOUNT.matcher(cell);
      if (!parts.matches()
          || (parts.group("code") != null && !CURRENCIES.contains(parts.group("code")))) {
        return null;
      }
      boolean isNegative =
          cell.chars().limit(parts.start("digits")).anyMatch(each -> "-−(".indexOf(each) >= 0);
      // In PEN-1 the dash is part of a code.
      return isNegative && parts.end("code") == parts.start("digits") - 1
          ? null
          : new Amount(isNegative, parts.group("digits"));
    }

    /** Returns what its last digit is worth. */
    private double step(char decimalMark) {
      int at = digits.indexOf(decimalMark);
      boolean hasFraction = at >= 0 && Spelling.isDigits(digits.substring(at + 1));
      return hasFraction ? Math.pow(10, at + 1 - digits.length()) : 1;
    }

    private double value(char decimalMark) {
      double whole = 0;
      for (int i = 0; i < digits.length(); i++) {
        int digit = Character.digit(digits.charAt(i), 10);
        whole = digit < 0 ? whole : whole * 10 + digit;
      }
      return (isNegative ? -whole : whole) * step(decimalMark);
    }
  }

  private final double[] sums = new double[DECIMAL_MARKS.length()];
  private final double[] largest = new double[DECIMAL_MARKS.length()];
  private long count;

  void add(Amount amount) {
    for (int i = 0; i < sums.length; i++) {
      double value = amount.value(DECIMAL_MARKS.charAt(i));
      sums[i] += value;
      largest[i] = Math.max(largest[i], value);
    }
    count++;
  }

  /** Zeros add up by themselves, and so does a single amount, so neither shows a total. */
  boolean addUpTo(Amount amount) {
    return count > 1 && isSum(amount);
  }

  /**
   * Returns whether it is the column's one amount, or more than each of several, as their sum still
   * is after rows have been removed.
   */
  boolean mayHaveAddedUpTo(@Nullable Amount amount) {
    if (amount == null || count <= 1) {
      return amount != null && count == 1 && isSum(amount);
    }
    return IntStream.range(0, largest.length)
        .anyMatch(i -> amount.value(DECIMAL_MARKS.charAt(i)) > largest[i]);
  }

  private boolean isSum(Amount amount) {
    for (int i = 0; i < sums.length; i++) {
      double value = amount.value(DECIMAL_MARKS.charAt(i));
      double step = amount.step(DECIMAL_MARKS.charAt(i));
      double slack = step < 1 ? Math.max(step / 2, Math.abs(value) * ROUNDING) : ROUNDING;
      if (value != 0 && Math.abs(value - sums[i]) < slack) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether it could stand beside a sum: as a sum of zero, the average or the number of
   * rows. A whole number that only repeats the column's one value is more likely an article's.
   */
  boolean fitsBesideASum(Amount amount, boolean repeatsCellAbove, long rows) {
    for (int i = 0; i < sums.length; i++) {
      double value = amount.value(DECIMAL_MARKS.charAt(i));
      double step = amount.step(DECIMAL_MARKS.charAt(i));
      boolean isAverage = count > 0 && Math.abs(value - sums[i] / (double) count) <= step / 2;
      if ((value == 0 && Math.abs(sums[i]) < ROUNDING)
          || value == (double) rows
          || (isAverage && (step < 1 || !repeatsCellAbove))) {
        return true;
      }
    }
    return false;
  }
}
