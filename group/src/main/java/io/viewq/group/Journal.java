package io.viewq.group;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One replica's durable memory: a run of numbered entries and one small state record, both opaque.
 *
 * <p>Writes return at once and reach the disk in order: a crash keeps some prefix of them, which
 * includes all that were synced. Calls and callbacks are on the replica's thread, and a callback
 * never runs inside the call that asked for it. Arrays are never changed once handed over.
 */
public interface Journal {
  /** Returns the oldest index that can be read: 1 at first, {@code lastIndex() + 1} if empty. */
  long firstIndex();

  /** Returns the newest index written, synced or not; 0 at first. */
  long lastIndex();

  /** Returns roughly how much room the synced entries take. */
  long sizeBytes();

  /** Returns the state record that was found at start-up. */
  Optional<byte[]> recoveredState();

  /** Reads the entries from that index on, blocking. Used only at start-up, before any write. */
  Iterator<byte[]> replay(long fromIndex);

  /** Writes an entry at {@code lastIndex() + 1} or before, discarding any from its index on. */
  void append(long index, byte[] entry);

  /** Discards all entries. The next one will have this index. */
  void restartAt(long nextIndex);

  /** Replaces the state record, which is never trimmed away. */
  void saveState(byte[] state);

  /** Calls back once all writes so far are durable. Callbacks run in the order of their calls. */
  void sync(Runnable synced);

  /**
   * Reads synced entries from an index on, until they reach {@code maxBytes} or {@code toIndex}. It
   * gives at least one, or none if the first has been trimmed or discarded.
   */
  void read(long fromIndex, long toIndex, int maxBytes, Consumer<List<byte[]>> entries);

  /**
   * Allows trimming.
   *
   * @param savedIndex entries after this must be kept
   * @param wantedIndex entries after this would spare another replica a state transfer, so they
   *     should be kept while there is room
   */
  void release(long savedIndex, long wantedIndex);
}
