package io.viewq.importer;

import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.TreeSet;

/** Counts the rows that cannot be imported, and keeps the complaints about the first few lines. */
public final class BadRows {
  private static final int LISTED = 10;

  private record Complaint(long line, String problem) {}

  private final TreeSet<Complaint> complaints =
      new TreeSet<>(comparingLong(Complaint::line).thenComparing(Complaint::problem));
  private long count;

  void add(long line, String problem) {
    count++;
    complaints.add(new Complaint(line, problem));
    if (complaints.size() > LISTED) {
      complaints.removeLast();
    }
  }

  void addAll(BadRows others) {
    others.complaints.forEach(each -> add(each.line, each.problem));
    count += others.count - others.complaints.size();
  }

  public long count() {
    return count;
  }

  public List<String> complaints() {
    return complaints.stream()
        .map(each -> "line %d: %s".formatted(each.line, each.problem))
        .toList();
  }
}
