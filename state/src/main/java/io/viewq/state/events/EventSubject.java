package io.viewq.state.events;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an event tells of its task. It is copied from the task's row straight into the block. */
public interface EventSubject {
  /** Returns a key whose second text is the task's id. */
  Key key();

  Name zone();

  Name queue();

  int attempt();

  @Nullable Name holder();

  @Nullable Name lock();

  /** Is empty unless the task was given a list, which then begins with its {@link #lock}. */
  List<Name> listedLocks();

  @Nullable Name tag();

  /** Returns the number of the task's event before this one, or 0. */
  long lastEvent();
}
