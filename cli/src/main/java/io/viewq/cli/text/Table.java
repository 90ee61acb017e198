package io.viewq.cli.text;

import io.viewq.admin.text.Terminal;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Aligned columns, whose cells are escaped. An empty cell is shown as a dash. */
public final class Table {
  private static final int GAP = 2;
  private static final String EMPTY = "-";

  /** The padding would hide it, and two different names would look alike. */
  private static final Pattern OUTER_SPACE = Pattern.compile("^ | $");

  private final List<List<String>> rows = new ArrayList<>();

  /** Starts a table, with a row of headings if any are given. */
  public Table(String... headings) {
    if (headings.length > 0) {
      rows.add(List.of(headings));
    }
  }

  public Table row(Object... cells) {
    rows.add(Stream.of(cells).map(Table::textOf).toList());
    return this;
  }

  /** Drops the column with that heading if no row has anything in it. */
  public Table withoutEmpty(String heading) {
    int column = rows.getFirst().indexOf(heading);
    if (rows.stream().skip(1).allMatch(row -> row.get(column).equals(EMPTY))) {
      rows.replaceAll(
          row ->
              Stream.concat(row.stream().limit(column), row.stream().skip(column + 1L)).toList());
    }
    return this;
  }

  public void print(PrintWriter out) {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], width(row.get(column)));
      }
    }
    for (List<String> row : rows) {
      for (int column = 0; column < row.size() - 1; column++) {
        String cell = row.get(column);
        out.print(cell + " ".repeat(widths[column] - width(cell) + GAP));
      }
      out.println(row.getLast());
    }
  }

  private static String textOf(Object cell) {
    String text =
        switch (cell) {
          case Enum<?> constant -> Terminal.word(constant);
          case Boolean flag -> flag ? "yes" : "no";
          default -> OUTER_SPACE.matcher(Terminal.escape(cell.toString())).replaceAll("\\\\u0020");
        };
    return text.isEmpty() ? EMPTY : text;
  }

  private static int width(String cell) {
    return cell.codePointCount(0, cell.length());
  }
}
