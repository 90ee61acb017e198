package io.viewq.lab.driver;

import io.viewq.lab.load.ZoneShare;
import java.util.List;

/**
 * One of several benches that carry out an order together, each with some of its zones.
 *
 * @param number counted from 1
 */
public record Part(int number, int count) {
  public static final Part WHOLE = new Part(1, 1);

  public Part {
    if (number < 1 || number > count) {
      throw new IllegalArgumentException("a part's number must be from 1 to their count");
    }
  }

  /** Reads the form {@code 2/5}. */
  public static Part parse(String text) {
    if (!text.matches("\\d{1,6}/\\d{1,6}")) {
      throw new IllegalArgumentException("expected a part and their count, such as 2/5");
    }
    String[] numbers = text.split("/", -1);
    return new Part(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  /** Returns this part of an order that has at least as many zones as there are parts. */
  public Order of(Order whole) {
    if (count == 1) {
      return whole;
    }
    List<List<ZoneShare>> parts = ZoneShare.deal(whole.assignment().shares(), count);
    return whole.ordersFor(parts, whole.access().threads()).get(number - 1);
  }
}
