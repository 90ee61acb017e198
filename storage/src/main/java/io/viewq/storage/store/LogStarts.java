package io.viewq.storage.store;

import io.viewq.storage.disk.DamageException;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * How far back a log reaches. The store must have all that came before.
 *
 * @param firstIndexes the oldest entry that the log still holds, by group
 */
public record LogStarts(Map<Integer, Long> firstIndexes) {
  /** For a store that has no log. */
  public static final LogStarts NONE = new LogStarts(Map.of());

  /** Takes the index of each group's checkpoint, which is 0 if it has none. */
  public void requireReached(IntToLongFunction savedIndexes) throws DamageException {
    for (Map.Entry<Integer, Long> first : firstIndexes.entrySet()) {
      long savedIndex = savedIndexes.applyAsLong(first.getKey());
      if (first.getValue() > savedIndex + 1) {
        throw new DamageException(
            "the store is old: it has group %d up to entry %d, but the log begins at %d"
                .formatted(first.getKey(), savedIndex, first.getValue()));
      }
    }
  }
}
