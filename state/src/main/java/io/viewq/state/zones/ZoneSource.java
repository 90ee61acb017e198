package io.viewq.state.zones;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Changes;
import java.util.Set;
import java.util.function.Consumer;

/** What a node's map says of one group's zones. It is for that group's dispatcher. */
public interface ZoneSource {
  /** Returns the share with which the group was founded, which no later map changes. */
  ZoneSet first();

  /**
   * Returns what tells the group's events from those of a forgotten group that had its number and
   * era, or 0 if there can be none. No later map changes it.
   */
  default long historyName() {
    return 0;
  }

  /** Returns the share that the map asks for: the same object until there is a newer map. */
  ZoneSet wanted();

  /** Has the node ask the directory, and returns a ticket for {@link #isAnswered}. */
  long ask();

  /** Whether {@link #wanted} now has all that the directory had when the ticket was drawn. */
  boolean isAnswered(long ticket);

  /**
   * Tries once to tell the directory what the group has done with that site's zones, and the
   * highest position or token that it has given out.
   */
  void report(String site, ZoneHandover cession, long lastNumber);

  /** Tries once to tell it of zones that have stayed outside the group's own site. */
  default void reportKeptByOthers(String site, Set<String> zones) {}

  /**
   * Clones the group at a checkpoint, to which the store is brought by its very next write.
   *
   * @param childRows turn the copy of that store into the child's. Run them within this call
   */
  void fork(int child, Checkpoint at, Consumer<Changes> childRows);

  /** Like {@link #fork}, for a child that has served. Only a recovery goes on from this clone. */
  void forkBackup(int child, Checkpoint at, Consumer<Changes> childRows);

  /**
   * Whether this group, which has lacked the split with that version and has last served in that
   * era, may have served the split's zones after it was made.
   */
  default boolean mayHaveServedAfter(long splitVersion, long servedEra) {
    return true;
  }

  /**
   * Makes a durable copy of tasks that the group gives up at a position. It blocks, and throws if
   * it cannot, so that the replica does not get past that entry.
   *
   * @param tasks gives each of them in turn to its argument
   */
  void saveTasks(long position, TaskState state, Consumer<Consumer<SurrenderedTask>> tasks);

  /** Does the same for the capacities of their locks. */
  void saveCapacities(long position, Consumer<Consumer<SurrenderedCapacity>> capacities);

  /** And for their queues' settings. */
  default void saveSettings(long position, Consumer<Consumer<SurrenderedQueue>> queues) {}

  /** And for their replies, which the other owner may have too, or make again. */
  default void saveReplies(long position, Consumer<Consumer<SurrenderedTask>> replies) {}

  /** Hears what this replica owns at a position, when it starts and whenever that changes. */
  void owned(long position, ZoneSet share);
}
