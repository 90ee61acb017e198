package io.viewq.importer;

import java.util.Arrays;
import java.util.List;

/**
 * Adds up the numbers in each column of some rows. Nothing says whether 1,200 is a little over one
 * or over a thousand, so it does that once for each reading.
 */
final class ColumnSums {
  private static final int READINGS = 2;
  private static final int LONGEST_NUMBER = 40;

  /** Both are by column, and then by reading. */
  private final double[] sums;

  private final double[] largest;
  private long rows;

  ColumnSums(int columns) {
    sums = new double[columns * READINGS];
    largest = new double[sums.length];
  }

  long rows() {
    return rows;
  }

  void clear() {
    Arrays.fill(sums, 0);
    Arrays.fill(largest, 0);
    rows = 0;
  }

  /** Returns a row's numbers in the form that the other methods take. A cell of words has 0. */
  double[] numbersOf(List<String> cells) {
    double[] numbers = new double[sums.length];
    for (int i = 0; i < Math.min(cells.size() * READINGS, numbers.length); i += READINGS) {
      read(cells.get(i / READINGS), numbers, i);
    }
    return numbers;
  }

  void add(double[] numbers) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] += numbers[i];
      largest[i] = Math.max(largest[i], Math.abs(numbers[i]));
    }
    rows++;
  }

  /**
   * Returns whether one of the numbers is nearer to its column's sum than to the largest in it, or
   * above both. A sum that was typed or pasted no longer adds up once its rows have been edited.
   */
  boolean mayAddUpTo(double[] numbers) {
    for (int i = 0; i < sums.length && rows > 1; i++) {
      double sum = Math.abs(sums[i]);
      double least = Math.min(sum, (sum + largest[i]) / 2);
      if (sum > 0 && (float) Math.abs(numbers[i]) >= (float) least) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a row has numbers, and each is its column's sum. */
  boolean addUpTo(double[] numbers) {
    boolean hasNumber = false;
    for (int i = 0; i < sums.length; i += READINGS) {
      boolean isSum =
          (float) sums[i] == (float) numbers[i] || (float) sums[i + 1] == (float) numbers[i + 1];
      if (numbers[i] != 0 && !isSum) {
        return false;
      }
      hasNumber |= numbers[i] != 0;
    }
    return hasNumber;
  }

  /** The last point or comma is the decimal one. Before three digits, it may instead group them. */
  private static void read(String cell, double[] numbers, int at) {
    double digits = 0;
    int sign = 1;
    int decimals = -1;
    for (int i = 0; i < cell.length() && cell.length() <= LONGEST_NUMBER; i++) {
      char next = cell.charAt(i);
      if (next >= '0' && next <= '9') {
        digits = digits * 10 + (next - '0');
        decimals += decimals < 0 ? 0 : 1;
      } else if (next == '.' || next == ',') {
        decimals = 0;
      } else if (digits == 0 && (next == '-' || next == '−' || next == '(')) {
        sign = -1;
      }
    }
    numbers[at] = sign * (decimals > 0 ? digits / Math.pow(10, decimals) : digits);
    numbers[at + 1] = decimals == 3 ? sign * digits : numbers[at];
  }
}
