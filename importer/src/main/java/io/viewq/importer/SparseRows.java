package io.viewq.importer;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Finds the sums, section headings and footers that no word gives away. An empty cell is ordinary,
 * so such a row is refused only if it leaves empty what every plain task in the file fills, or has
 * only words where they all have codes. That is known at the file's end.
 */
final class SparseRows {
  /** Rows of further shapes are refused whatever the others fill. */
  private static final int MOST_SHAPES = 1_000;

  /**
   * What a doubtful row leaves empty.
   *
   * @param needed how many of those columns the tasks must all fill for it to be refused
   * @param words the column of its only cell, if that holds words
   */
  private record Shape(BitSet gaps, int needed, BitSet words) {
    static final Shape CERTAIN = new Shape(new BitSet(0), 0);

    Shape(BitSet gaps, int needed) {
      this(gaps, needed, new BitSet(0));
    }
  }

  private final Columns columns;
  private final Function<List<String>, String> advice;
  private final ColumnSums all;
  private final ColumnSums sinceLastTotal;
  private final BitSet optional = new BitSet();
  private final BitSet worded = new BitSet();
  private final Map<Shape, BadRows> doubts = new HashMap<>();
  private long tasks;
  private long doubted;

  /** A row that repeats one task's amount is a total only at the file's end. */
  private Runnable ifLast = () -> {};

  SparseRows(Columns columns, int width, Function<List<String>, String> advice) {
    this.columns = columns;
    this.advice = advice;
    this.all = new ColumnSums(width);
    this.sinceLastTotal = new ColumnSums(width);
  }

  /** Takes each row in turn. */
  void add(long line, List<String> cells) {
    ifLast = () -> {};
    BitSet gaps = columns.gapsIn(cells);
    double[] numbers = all.numbersOf(cells);
    boolean isBare =
        !gaps.isEmpty() && !columns.hasId(cells) && cells.stream().allMatch(Totals::isAmount);
    BitSet words = wordsIn(cells);
    boolean isLone = cells.size() > 1 && cells.stream().filter(it -> !it.isEmpty()).count() == 1;
    boolean mayBeSum = sinceLastTotal.mayAddUpTo(numbers) || all.mayAddUpTo(numbers);
    if (mayBeSum && (isBare || (!gaps.isEmpty() && Totals.namesASum(cells, columns)))) {
      doubt(new Shape(gaps, 1), line, Totals.COMPLAINT, cells);
    } else if (mayBeSum && Totals.namesASum(cells, columns) && addsUpExactly(cells)) {
      doubt(Shape.CERTAIN, line, Totals.COMPLAINT, cells);
    } else if (isLone && (gaps.cardinality() > 1 || !words.isEmpty())) {
      String complaint = "It fills only one cell, like a section's heading or a footer. ";
      doubt(new Shape(gaps, 2, words), line, isBare ? Totals.COMPLAINT : complaint, cells);
    } else if (isBare && tasks > 0 && sinceLastTotal.rows() < 2) {
      // It passes for a task, but may be one row's subtotal or an average, and so excuses no other.
      if (gaps.get(0) && all.addUpTo(numbers)) {
        ifLast = () -> doubt(new Shape(gaps, 1), line, Totals.COMPLAINT, cells);
      }
      doubted++;
      sinceLastTotal.clear();
    } else {
      tasks++;
      optional.or(gaps);
      worded.or(words);
      all.add(numbers);
      sinceLastTotal.add(numbers);
    }
  }

  /** Call it after the last row. */
  void report(BadRows bad) {
    ifLast.run();
    // A task has a heading and a subtotal at most, and a file a total and a footer.
    if (tasks == 0 || doubted > 2 * tasks + 2) {
      return;
    }
    doubts.forEach(
        (shape, rows) -> {
          if (shape.gaps().stream().filter(it -> !optional.get(it)).count() >= shape.needed()
              || shape.words().stream().anyMatch(it -> !worded.get(it))) {
            bad.addAll(rows);
          }
        });
  }

  private boolean addsUpExactly(List<String> cells) {
    double[] amounts =
        all.numbersOf(cells.stream().map(it -> Totals.isAmount(it) ? it : "").toList());
    return sinceLastTotal.addUpTo(amounts) || all.addUpTo(amounts);
  }

  /** Returns the columns that hold neither a number nor a code, which has a digit and no space. */
  private static BitSet wordsIn(List<String> cells) {
    BitSet words = new BitSet(0);
    for (int column = 0; column < cells.size(); column++) {
      String cell = cells.get(column);
      boolean isCode = Spelling.hasDigit(cell) && cell.indexOf(' ') < 0;
      words.set(column, !isCode && !Totals.isAmount(cell));
    }
    return words;
  }

  private void doubt(Shape shape, long line, String complaint, List<String> cells) {
    boolean hasRoom = doubts.size() < MOST_SHAPES || doubts.containsKey(shape);
    doubts
        .computeIfAbsent(hasRoom ? shape : Shape.CERTAIN, _ -> new BadRows())
        .add(line, complaint + advice.apply(cells));
    doubted++;
    sinceLastTotal.clear();
  }
}
