package io.viewq.group;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Memory that the replicas of one node share. It is for one thread at a time. Each has an {@link
 * Account}.
 *
 * <p>Half of the limit is assured to the accounts in equal parts, so a group with small entries
 * never waits for groups with large ones. For more than that, they wait in line. So the total stays
 * below one and a half times the limit, plus one request.
 */
public final class MemoryPool {
  private final long limitBytes;
  private final SequencedSet<Account> waiting = new LinkedHashSet<>();
  private long usedBytes;
  private int accounts;

  public MemoryPool(long limitBytes) {
    Invariant.check(limitBytes > 0, "a pool without memory would serve nobody");
    this.limitBytes = limitBytes;
  }

  /** Opens an account. The task must run later, and have the replica ask again for its memory. */
  public Account open(Runnable onTurn) {
    accounts++;
    return new Account(onTurn);
  }

  public long usedBytes() {
    return usedBytes;
  }

  private void giveTurns() {
    while (usedBytes < limitBytes && !waiting.isEmpty()) {
      waiting.removeFirst().beginTurn();
    }
  }

  /** One replica's use of the pool. */
  public final class Account {
    private final Runnable onTurn;
    private long heldBytes;
    private long wantedBytes;

    /** Set aside while it is this account's turn, so that no other takes it first. */
    private long reservedBytes;

    private boolean isClosed;

    private Account(Runnable onTurn) {
      this.onTurn = onTurn;
    }

    /** Whether the account may {@link #take} that much now. If not, it waits for its turn. */
    public boolean askFor(long bytes) {
      if (reservedBytes > 0 || heldBytes + bytes <= assuredBytes() || usedBytes < limitBytes) {
        return true;
      }
      wantedBytes = bytes;
      waiting.add(this);
      return false;
    }

    /** Counts memory whether or not there is room. It uses up the account's turn. */
    public void take(long bytes) {
      if (!isClosed) {
        heldBytes += bytes;
        usedBytes += bytes;
        endTurn();
      }
    }

    public void giveBack(long bytes) {
      if (!isClosed) {
        heldBytes -= bytes;
        usedBytes -= bytes;
        Invariant.check(heldBytes >= 0, "more memory was given back than was taken");
        giveTurns();
      }
    }

    /** Passes a turn on, if the account has one for which it no longer has any use. */
    public void endTurn() {
      if (reservedBytes > 0) {
        usedBytes -= reservedBytes;
        reservedBytes = 0;
        giveTurns();
      }
    }

    /** Whether the pool is over its limit, and this account holds more than is assured to it. */
    public boolean isOverdrawn() {
      return usedBytes > limitBytes && heldBytes > assuredBytes();
    }

    /** Gives everything back, for good. Reads that are still under way may never report back. */
    public void close() {
      if (!isClosed) {
        waiting.remove(this);
        endTurn();
        giveBack(heldBytes);
        isClosed = true;
        accounts--;
      }
    }

    private long assuredBytes() {
      return limitBytes / (2L * Math.max(1, accounts));
    }

    private void beginTurn() {
      reservedBytes = wantedBytes;
      usedBytes += reservedBytes;
      onTurn.run();
    }
  }
}
