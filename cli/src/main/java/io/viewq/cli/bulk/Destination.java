package io.viewq.cli.bulk;

import static io.viewq.dispatch.validation.InvalidRequestException.invalid;

import io.viewq.dispatch.validation.Fields;
import io.viewq.dispatch.validation.InvalidRequestException;
import org.jspecify.annotations.Nullable;

/** A queue of a zone. */
record Destination(String zone, String queue) {
  /** Returns this one with the names that a row gives in place of its own. */
  Destination unlessGiven(@Nullable String givenZone, @Nullable String givenQueue) {
    return new Destination(
        givenZone == null ? zone : givenZone, givenQueue == null ? queue : givenQueue);
  }

  void check() throws InvalidRequestException {
    check("zone", zone);
    check("queue", queue);
  }

  private static void check(String field, String name) throws InvalidRequestException {
    if (name.isEmpty()) {
      throw invalid("It has no `%1$s`. Give it one, or give --%1$s.".formatted(field));
    }
    Fields.name(field, name);
  }
}
