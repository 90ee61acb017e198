package io.viewq.importer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows in which an unquoted delimiter may have moved the cells along. If the last cell
 * was empty, only the number of cells shows it.
 */
final class Widths {
  private final int headerWidth;
  private final boolean mayAllBeShifted;
  private int firstWidth;
  private long firstLine;

  /**
   * Begins a table.
   *
   * @param mayAllBeShifted whether rows that are all too wide could each have such a delimiter
   */
  Widths(int headerWidth, boolean mayAllBeShifted) {
    this.headerWidth = headerWidth;
    this.mayAllBeShifted = mayAllBeShifted;
  }

  /** Takes each row in turn, and returns what is wrong with its width, if anything. */
  @Nullable String problemOf(Source.Unparsed row) {
    List<String> cells = row.cells();
    if (firstLine == 0) {
      firstWidth = cells.size();
      firstLine = row.line();
    }
    boolean isWide = cells.size() > headerWidth;
    if (isWide && !cells.getLast().isEmpty()) {
      return null; // Its columns refuse it, for a cell that has no name.
    }
    if (cells.size() != firstWidth && (isWide || firstWidth > headerWidth)) {
      String problem =
          "It has %d cells, line %d has %d, and the header %d. Quote cells that hold the delimiter, and give all rows as many."
              .formatted(cells.size(), firstLine, firstWidth, headerWidth);
      if (!isWide) {
        // The first row is the odd one, and one complaint about it is enough.
        firstWidth = cells.size();
        firstLine = row.line();
      }
      return problem;
    }
    return isWide && mayAllBeShifted
        ? "It has %d cells, and the header %d. Quote cells that hold the delimiter. If each row ends with one, end the header with one too, or give --quotes csv."
            .formatted(cells.size(), headerWidth)
        : null;
  }
}
