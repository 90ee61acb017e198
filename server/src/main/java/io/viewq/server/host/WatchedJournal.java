package io.viewq.server.host;

import io.viewq.group.Journal;
import io.viewq.server.loop.Agenda;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A journal whose callbacks get its replica drained, and no other. */
record WatchedJournal(Journal journal, Agenda.Item drain) implements Journal {
  @Override
  public void sync(Runnable synced) {
    journal.sync(
        () -> {
          synced.run();
          drain.markDue();
        });
  }

  @Override
  public void read(long fromIndex, long toIndex, int maxBytes, Consumer<List<byte[]>> entries) {
    journal.read(fromIndex, toIndex, maxBytes, entries.andThen(_ -> drain.markDue()));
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
  public void release(long savedIndex, long wantedIndex) {
    journal.release(savedIndex, wantedIndex);
  }
}
