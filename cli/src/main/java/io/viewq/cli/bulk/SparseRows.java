package io.viewq.cli.bulk;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Finds the sums, section headings and footers that no word gives away. An empty cell is ordinary,
 * so such a row is refused only if it leaves empty what every plain task in the file fills. That is
 * known at the file's end.
 */
final class SparseRows {
  /** Rows of further shapes are refused whatever the others fill. */
  private static final int MOST_SHAPES = 1_000;

  /**
   * What a doubtful row leaves empty.
   *
   * @param needed how many of those columns the tasks must all fill for it to be refused
   */
  private record Shape(BitSet gaps, int needed) {}

  private final Columns columns;
  private final Function<List<String>, String> advice;
  private final Sums all;
  private final Sums sinceLastTotal;
  private final BitSet optional = new BitSet();
  private final Map<Shape, BadRows> doubts = new HashMap<>();
  private long tasks;
  private long doubted;

  SparseRows(Columns columns, int width, Function<List<String>, String> advice) {
    this.columns = columns;
    this.advice = advice;
    this.all = new Sums(width);
    this.sinceLastTotal = new Sums(width);
  }

  /** Takes each row in turn. */
  void add(long line, List<String> cells) {
    BitSet gaps = columns.gapsIn(cells);
    double[] numbers = all.numbersOf(cells);
    boolean isBare =
        !gaps.isEmpty() && !columns.hasId(cells) && cells.stream().allMatch(Totals::isAmount);
    if (isBare && (sinceLastTotal.mayAddUpTo(numbers) || all.mayAddUpTo(numbers))) {
      doubt(new Shape(gaps, 1), line, Totals.COMPLAINT, cells);
    } else if (gaps.cardinality() > 1 && cells.stream().filter(it -> !it.isEmpty()).count() == 1) {
      String complaint = "It fills only one cell, like a section's heading or a footer. ";
      doubt(new Shape(gaps, 2), line, isBare ? Totals.COMPLAINT : complaint, cells);
    } else if (isBare && tasks > 0 && sinceLastTotal.rows() < 2) {
      // It passes for a task, but may be one row's subtotal or an average, and so excuses no other.
      doubted++;
      sinceLastTotal.clear();
    } else {
      tasks++;
      optional.or(gaps);
      all.add(numbers);
      sinceLastTotal.add(numbers);
    }
  }

  /** Call it after the last row. */
  void report(BadRows bad) {
    // A task has a heading and a subtotal at most, and a file a total and a footer.
    if (tasks == 0 || doubted > 2 * tasks + 2) {
      return;
    }
    doubts.forEach(
        (shape, rows) -> {
          if (shape.gaps().stream().filter(it -> !optional.get(it)).count() >= shape.needed()) {
            bad.addAll(rows);
          }
        });
  }

  private void doubt(Shape shape, long line, String complaint, List<String> cells) {
    boolean hasRoom = doubts.size() < MOST_SHAPES || doubts.containsKey(shape);
    doubts
        .computeIfAbsent(hasRoom ? shape : new Shape(new BitSet(), 0), _ -> new BadRows())
        .add(line, complaint + advice.apply(cells));
    doubted++;
    sinceLastTotal.clear();
  }
}
