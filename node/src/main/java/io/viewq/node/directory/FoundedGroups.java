package io.viewq.node.directory;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The groups that a node has seen founded, on record outside its data directory. A node has a
 * {@link FoundingRecord}, and the simulator has its own. Any thread may call it.
 */
public interface FoundedGroups {
  /** Whether this node knows, or must assume, that the group has been founded. */
  boolean forbidsFounding(int group);

  /**
   * Says what a founding must wait for, if the record cannot be written. Such a node would be no
   * wiser after a founding than before, so it never begins one.
   */
  Optional<String> obstacle();

  /** Whether {@link #add} waits for the group's founding to be in the map. */
  default boolean awaitsDirectory(int group) {
    return false;
  }

  /** Adds a group. The future is complete once that is durable, or there is an obstacle. */
  CompletableFuture<Void> add(int group);

  /** Gives up a founding that {@link #awaitsDirectory}. */
  default void withdraw(int group) {}
}
