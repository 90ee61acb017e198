package io.viewq.importer;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.viewq.state.validation.Fields;
import io.viewq.state.validation.InvalidRequestException;

/** A queue of a zone. */
public record Destination(String zone, String queue) {
  /** Returns this one, with the defaults for the names that it lacks. */
  Destination orElse(Destination defaults) {
    return new Destination(
        zone.isEmpty() ? defaults.zone : zone, queue.isEmpty() ? defaults.queue : queue);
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
