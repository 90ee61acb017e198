package io.viewq.cli.bulk;

import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file's rows. Splitting them off is quick and in order; parsing them may be done in parallel.
 */
interface Source {
  /** A task, and where it goes. Neither is checked yet. */
  record Parsed(Destination destination, NewTask task) {}

  /** A row's text, and the line on which it begins. */
  record Unparsed(long line, List<String> cells) {}

  /** Returns the next row that is not blank, or null at the end. */
  @Nullable Unparsed next() throws IOException;

  /** Any thread may call this. */
  Parsed parse(List<String> cells) throws InvalidRequestException;
}
