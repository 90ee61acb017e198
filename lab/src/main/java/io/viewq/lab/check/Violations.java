package io.viewq.lab.check;

import java.util.ArrayList;
import java.util.List;

/** Counts all violations and keeps the first few, which are the ones that explain the rest. */
public final class Violations {
  private static final int MAX_KEPT = 20;

  private final List<Violation> first = new ArrayList<>();
  private long count;

  public synchronized void add(Violation.Kind kind, String detail) {
    if (count++ < MAX_KEPT) {
      first.add(new Violation(kind, detail));
    }
  }

  public synchronized long count() {
    return count;
  }

  public synchronized List<Violation> first() {
    return List.copyOf(first);
  }
}
