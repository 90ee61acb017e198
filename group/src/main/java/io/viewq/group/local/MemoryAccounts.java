package io.viewq.group.local;

import io.viewq.group.EntryMemory;
import io.viewq.group.MemoryPool.Account;

/** One replica's accounts in its node's {@link EntryMemory}. */
public record MemoryAccounts(Account tail, Account deliveries, Account peerReads) {
  static MemoryAccounts open(Environment environment) {
    // A drain follows each task.
    return open(environment.memory(), () -> environment.thread().execute(() -> {}));
  }

  /** See {@link io.viewq.group.MemoryPool#open} for the task. */
  public static MemoryAccounts open(EntryMemory memory, Runnable drain) {
    return new MemoryAccounts(
        memory.tails().open(drain),
        memory.deliveries().open(drain),
        memory.peerReads().open(drain));
  }

  /** For the end of a drain, in which the replica has taken all that it still wanted. */
  public void endTurns() {
    deliveries.endTurn();
    peerReads.endTurn();
  }

  public void close() {
    tail.close();
    deliveries.close();
    peerReads.close();
  }
}
