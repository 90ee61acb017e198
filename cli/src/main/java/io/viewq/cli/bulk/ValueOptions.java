package io.viewq.cli.bulk;

import io.viewq.importer.Values;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options that say how to read the values of tasks' fields. */
final class ValueOptions {
  @Option(
      names = "--none",
      paramLabel = "TEXT",
      description = "Read this value of a task's field as empty, as NULL and N/A are. Repeatable.")
  private Set<String> nones = Set.of();

  @Option(
      names = "--literal",
      paramLabel = "TEXT",
      description = "Take this value as it is written, such as a lock named NA. Repeatable.")
  private Set<String> literals = Set.of();

  @Option(
      names = "--trust-names",
      description = "Accept names that look like each other, or as if a spreadsheet changed them.")
  private boolean trustsNames;

  Values values() {
    return new Values(nones, literals, trustsNames);
  }
}
