package io.viewq.group.rehearsal;

import io.viewq.group.Journal;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A journal that starts empty, and trims as soon as it may. */
final class MemoryJournal implements Journal {
  private final NavigableMap<Long, byte[]> entries = new TreeMap<>();
  private final Executor later;
  private long lastIndex;
  private byte @Nullable [] state;

  MemoryJournal(Executor later) {
    this.later = later;
  }

  @Override
  public long firstIndex() {
    return entries.isEmpty() ? lastIndex + 1 : entries.firstKey();
  }

  @Override
  public long lastIndex() {
    return lastIndex;
  }

  @Override
  public long sizeBytes() {
    return entries.values().stream().mapToLong(entry -> entry.length).sum();
  }

  @Override
  public Optional<byte[]> recoveredState() {
    return Optional.ofNullable(state);
  }

  @Override
  public Iterator<byte[]> replay(long fromIndex) {
    return entries.tailMap(fromIndex).values().iterator();
  }

  @Override
  public void append(long index, byte[] entry) {
    entries.tailMap(index).clear();
    entries.put(index, entry);
    lastIndex = index;
  }

  @Override
  public void restartAt(long nextIndex) {
    entries.clear();
    lastIndex = nextIndex - 1;
  }

  @Override
  public void saveState(byte[] state) {
    this.state = state;
  }

  @Override
  public void sync(Runnable synced) {
    later.execute(synced);
  }

  @Override
  public void read(long fromIndex, long toIndex, int maxBytes, Consumer<List<byte[]>> result) {
    byte[] entry = entries.get(fromIndex);
    later.execute(() -> result.accept(entry == null ? List.of() : List.of(entry)));
  }

  @Override
  public void release(long savedIndex, long wantedIndex) {
    entries.headMap(Math.min(savedIndex, wantedIndex), true).clear();
  }
}
