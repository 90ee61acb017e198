package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.rows.Key;
import org.jspecify.annotations.Nullable;

/** Checks the links between rows. */
final class Linked {
  private Linked() {}

  /** Returns what was found under a key that another row refers to, and so must exist. */
  static <V> V row(@Nullable V found, Key key) {
    if (found == null) {
      throw new Invariant.Violation("the task board refers to the missing row " + key);
    }
    return found;
  }
}
