package io.viewq.service;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of calls in flight, in which no two are alike. Every write enters and leaves such a set, so
 * it needs no object for an entry or a key, and looks at no other call unless their hashes agree.
 */
final class CallTable {
  private static final int LEAST_SLOTS = 16;

  private final BiPredicate<Call, Call> areAlike;

  // Open addressing, at most half full.
  private @Nullable Call[] calls = new Call[LEAST_SLOTS];
  private int[] hashes = new int[LEAST_SLOTS];
  private int size;

  /** Counts the removals since it was last more than an eighth full. */
  private int sparseRemovals;

  CallTable(BiPredicate<Call, Call> areAlike) {
    this.areAlike = areAlike;
  }

  @Nullable Call find(Call like, int hash) {
    return calls[slotOf(like, hash)];
  }

  /** Returns the call that is like it, or else adds it and returns null. */
  @Nullable Call addIfAbsent(Call call, int hash) {
    int slot = slotOf(call, hash);
    Call present = calls[slot];
    if (present == null) {
      calls[slot] = call;
      hashes[slot] = hash;
      if (2 * ++size > calls.length) {
        resize(2 * calls.length);
      }
    }
    return present;
  }

  /** Removes that very call, if it is here. */
  @SuppressWarnings("ReferenceEquality")
  void remove(Call call, int hash) {
    int mask = calls.length - 1;
    int gap = homeOf(hash);
    for (; calls[gap] != call; gap = (gap + 1) & mask) {
      if (calls[gap] == null) {
        return;
      }
    }
    for (int slot = (gap + 1) & mask; calls[slot] != null; slot = (slot + 1) & mask) {
      if (((slot - homeOf(hashes[slot])) & mask) >= ((slot - gap) & mask)) {
        calls[gap] = calls[slot];
        hashes[gap] = hashes[slot];
        gap = slot;
      }
    }
    calls[gap] = null;
    size--;
    // Each delivery may empty it, so only a long lull shows that the room is not needed.
    sparseRemovals = 8 * size > calls.length ? 0 : sparseRemovals + 1;
    if (sparseRemovals > 4 * calls.length && calls.length > LEAST_SLOTS) {
      resize(calls.length / 2);
    }
  }

  private int slotOf(Call like, int hash) {
    int slot = homeOf(hash);
    for (Call call; (call = calls[slot]) != null; slot = (slot + 1) & (calls.length - 1)) {
      if (hashes[slot] == hash && areAlike.test(call, like)) {
        break;
      }
    }
    return slot;
  }

  private int homeOf(int hash) {
    return (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(calls.length - 1);
  }

  private void resize(int slots) {
    @Nullable Call[] oldCalls = calls;
    int[] oldHashes = hashes;
    calls = new Call[slots];
    hashes = new int[slots];
    sparseRemovals = 0;
    for (int i = 0; i < oldCalls.length; i++) {
      if (oldCalls[i] != null) {
        int slot = homeOf(oldHashes[i]);
        while (calls[slot] != null) {
          slot = (slot + 1) & (slots - 1);
        }
        calls[slot] = oldCalls[i];
        hashes[slot] = oldHashes[i];
      }
    }
  }
}
