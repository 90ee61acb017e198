package io.viewq.node.standby;

import io.viewq.group.copy.Copy;
import io.viewq.group.copy.CopySource;
import io.viewq.storage.disk.CopyRoom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A copy that this node runs, with what its host adds. */
public interface KeptCopy {
  int group();

  Copy copy();

  /** Counts the splits that it and its ancestors have applied. */
  int splits();

  /** Returns what other copies may take from it, unless that is nothing. */
  Optional<CopySource> asSource();

  /** Says what keeps it from taking anything, until an operator acts. */
  Optional<String> obstacle();

  /** Whether it should take nothing for a while, so that the node's own groups do not suffer. */
  boolean shouldWait();

  /** Returns where a snapshot for it gets its room. */
  CopyRoom room();

  /** Makes a durable copy of its state, which it keeps, and says in the node's log why. */
  CompletableFuture<Void> setAside(String why);
}
