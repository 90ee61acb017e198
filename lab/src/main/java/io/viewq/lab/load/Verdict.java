package io.viewq.lab.load;

import io.viewq.lab.check.Violation;
import io.viewq.lab.link.Counts;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the checks found over a fleet's whole life.
 *
 * @param examples the first few violations
 * @param unsent operations that were due, but were dropped because the cluster never caught up
 * @param tasks what became of the tasks, by the fleet's own records
 */
public record Verdict(long violations, List<Violation> examples, long unsent, Counts tasks) {
  public static final Verdict NONE = new Verdict(0, List.of(), 0, Counts.ZERO);

  public Verdict plus(Verdict other) {
    return new Verdict(
        violations + other.violations,
        Stream.concat(examples.stream(), other.examples.stream()).toList(),
        unsent + other.unsent,
        tasks.plus(other.tasks));
  }

  public boolean passed() {
    return violations == 0 && unsent == 0;
  }

  /** Says what went wrong, a line for each thing. */
  public List<String> complaints() {
    List<String> lines = new ArrayList<>();
    examples.forEach(example -> lines.add(example.kind() + ": " + example.detail()));
    if (violations > examples.size()) {
      lines.add("and %,d more violations".formatted(violations - examples.size()));
    }
    if (unsent > 0) {
      lines.add("the rate was not held: %,d operations were never sent".formatted(unsent));
    }
    return lines;
  }
}
