package io.viewq.group;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Passes every call on to another journal. A host overrides those that it wants to see. */
public abstract class ForwardingJournal implements Journal {
  private final Journal journal;

  protected ForwardingJournal(Journal journal) {
    this.journal = journal;
  }

  @Override
  public long firstIndex() {
    return journal.firstIndex();
  }

  @Override
  public long lastIndex() {
    return journal.lastIndex();
  }

  @Override
  public long sizeBytes() {
    return journal.sizeBytes();
  }

  @Override
  public Optional<byte[]> recoveredState() {
    return journal.recoveredState();
  }

  @Override
  public Iterator<byte[]> replay(long fromIndex) {
    return journal.replay(fromIndex);
  }

  @Override
  public void append(long index, byte[] entry) {
    journal.append(index, entry);
  }

  @Override
  public void restartAt(long nextIndex) {
    journal.restartAt(nextIndex);
  }

  @Override
  public void saveState(byte[] state) {
    journal.saveState(state);
  }

  @Override
  public void sync(Runnable synced) {
    journal.sync(synced);
  }

  @Override
  public void read(long fromIndex, long toIndex, int maxBytes, Consumer<List<byte[]>> entries) {
    journal.read(fromIndex, toIndex, maxBytes, entries);
  }

  @Override
  public void release(long savedIndex, long wantedIndex) {
    journal.release(savedIndex, wantedIndex);
  }
}
