package io.viewq.importer;

import static io.viewq.admin.CommandException.usage;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What the user has said of how a table is laid out, and of what its columns are for. */
public record TableFormat(
    Optional<String> typedDelimiter,
    Optional<Quotes> quotes,
    Optional<Integer> headerLine,
    List<String> names,
    Map<String, Field> mapped,
    List<String> kept,
    List<String> ignored,
    boolean hasNoTotals) {
  public enum Quotes {
    CSV,
    NONE
  }

  public boolean anyGiven() {
    return typedDelimiter.isPresent()
        || hasNoTotals
        || quotes.isPresent()
        || headerLine.isPresent()
        || !names.isEmpty()
        || columnsMentioned().findAny().isPresent();
  }

  private Stream<String> columnsMentioned() {
    return Stream.of(mapped.keySet(), kept, ignored).flatMap(columns -> columns.stream());
  }

  /** Returns whether an option gives this heading, and not just a column's number. */
  boolean mentions(String heading) {
    return !Spelling.isDigits(heading)
        && columnsMentioned()
            .map(Spelling::visible)
            .anyMatch(Spelling.visible(heading)::equalsIgnoreCase);
  }

  boolean isKnown(String heading) {
    return Field.namedBy(heading).isPresent() || mentions(heading);
  }

  /** Returns whether this heading alone shows its line to be the header. */
  boolean marksHeader(String heading) {
    return mentions(heading) || Field.namedBy(heading).filter(Field::marksHeader).isPresent();
  }

  Optional<Character> delimiter() {
    return typedDelimiter.map(
        given -> {
          if (given.equals("tab") || given.equals("\\t")) {
            return '\t';
          }
          if (given.length() != 1) {
            throw usage("--delimiter is one character, or the word tab");
          }
          return given.charAt(0);
        });
  }
}
