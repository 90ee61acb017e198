package io.viewq.importer;

import io.viewq.protocol.wire.NewTask;
import io.viewq.state.validation.InvalidRequestException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file's rows. Splitting them off is quick and in order; parsing them may be done in parallel.
 */
public interface Source {
  /**
   * A task and where it goes, with the names and numbers as they are written. Nothing is checked
   * yet.
   *
   * @param isLiteral whether its names are neither to be mended nor doubted
   */
  record Parsed(
      @Nullable String zone,
      @Nullable String queue,
      NewTask.Builder task,
      @Nullable String priority,
      @Nullable String delayMs,
      boolean isLiteral) {
    Parsed(
        @Nullable String zone,
        @Nullable String queue,
        NewTask.Builder task,
        @Nullable String priority,
        @Nullable String delayMs) {
      this(zone, queue, task, priority, delayMs, /* isLiteral= */ false);
    }
  }

  /**
   * A row's text, and the line on which it begins.
   *
   * @param problem what the rows before it show to be wrong with it
   */
  record Unparsed(long line, List<String> cells, @Nullable String problem) {
    Unparsed(long line, List<String> cells) {
      this(line, cells, null);
    }
  }

  /** Returns the next row that is not blank, or null at the end. */
  @Nullable Unparsed next() throws IOException;

  /** Any thread may call this. */
  Parsed parse(List<String> cells) throws InvalidRequestException;

  /** Adds the rows that only the whole file shows to be bad. */
  default void report(BadRows bad) {}

  /**
   * Refuses the file if where its tasks would go shows that it was misread.
   *
   * @param named by the rows themselves, with an empty name where a row gives none
   */
  default void checkDestinations(Set<Destination> named) {}

  /** Says what was decided about the file's layout. */
  List<String> notes();
}
