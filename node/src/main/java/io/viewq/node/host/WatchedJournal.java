package io.viewq.node.host;

import io.viewq.group.ForwardingJournal;
import io.viewq.group.Journal;
import io.viewq.loop.Agenda;
import java.util.List;
import java.util.function.Consumer;

/** A journal whose callbacks get its replica drained, and no other. */
final class WatchedJournal extends ForwardingJournal {
  // Not a lambda: under the node's compiler flags, making one is a call into the JVM.
  private record ThenDrain(Runnable synced, Agenda.Item drain) implements Runnable {
    @Override
    public void run() {
      synced.run();
      drain.markDue();
    }
  }

  private final Agenda.Item drain;

  WatchedJournal(Journal journal, Agenda.Item drain) {
    super(journal);
    this.drain = drain;
  }

  @Override
  public void sync(Runnable synced) {
    super.sync(new ThenDrain(synced, drain));
  }

  @Override
  public void read(long fromIndex, long toIndex, int maxBytes, Consumer<List<byte[]>> entries) {
    super.read(fromIndex, toIndex, maxBytes, entries.andThen(_ -> drain.markDue()));
  }
}
