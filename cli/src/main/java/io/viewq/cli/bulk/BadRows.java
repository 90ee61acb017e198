package io.viewq.cli.bulk;

import java.util.ArrayList;
import java.util.List;

/** Counts the rows that cannot be imported, and keeps the first few complaints. */
final class BadRows {
  private static final int LISTED = 10;

  private final List<String> complaints = new ArrayList<>();
  private long count;

  void add(long line, String problem) {
    if (++count <= LISTED) {
      complaints.add("line %d: %s".formatted(line, problem));
    }
  }

  long count() {
    return count;
  }

  List<String> complaints() {
    return complaints;
  }
}
