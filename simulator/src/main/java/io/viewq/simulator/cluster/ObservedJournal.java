package io.viewq.simulator.cluster;

import io.viewq.group.Decoder;
import io.viewq.group.ForwardingJournal;
import io.viewq.group.Journal;
import io.viewq.group.log.Entry;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation.Logged;
import io.viewq.simulator.observe.Observation.Recovered;
import io.viewq.simulator.observe.Observation.StateSynced;
import io.viewq.simulator.observe.Observation.Synced;
import io.viewq.simulator.observe.Observation.Tenured;
import io.viewq.simulator.observe.Observation.ViewLogged;
import io.viewq.simulator.observe.ReplicaId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports what a replica writes to the real log, and when the log calls it durable. */
final class ObservedJournal extends ForwardingJournal {
  private static final int STATE_VERSION = 3;

  private final World world;
  private final ReplicaId id;

  private final List<Logged> unsynced = new ArrayList<>();
  private @Nullable StateSynced unsyncedState;
  private boolean isTenureKnown;

  ObservedJournal(World world, ReplicaId id, Journal journal) {
    super(journal);
    this.world = world;
    this.id = id;

    journal.recoveredState().map(this::describe).ifPresent(world::report);
    if (journal.firstIndex() <= journal.lastIndex()) {
      long index = journal.firstIndex();
      for (Iterator<byte[]> recovered = journal.replay(index); recovered.hasNext(); index++) {
        world.report(new Synced(log(index, recovered.next())));
      }
    }
    world.report(new Recovered(id, journal.lastIndex()));
  }

  private Logged log(long index, byte[] entry) {
    Logged logged = new Logged(id, index, Arrays.hashCode(entry));
    world.report(logged);
    return logged;
  }

  private StateSynced describe(byte[] state) {
    Decoder in = new Decoder(state).version(STATE_VERSION, "a replica's state");
    StateSynced described = new StateSynced(id, in.epoch(), in.incarnation());
    if (!isTenureKnown) {
      isTenureKnown = true;
      world.report(new Tenured(id, tenureIn(in)));
    }
    return described;
  }

  /** Passes over the last stable view, and the note of a divergence. */
  private static long tenureIn(Decoder rest) {
    var _ = List.of(rest.epoch(), rest.number(), rest.text());
    return rest.number();
  }

  @Override
  public void append(long index, byte[] entry) {
    if (index <= lastIndex()) {
      world.trace().reach("log tail discarded");
      world.trace().print(id, () -> "discards its log from " + index);
    }
    unsynced.add(log(index, entry));
    if (Entry.decode(entry) instanceof Entry.ViewChange change) {
      world.report(new ViewLogged(id, change.view()));
    }
    super.append(index, entry);
  }

  @Override
  public void saveState(byte[] state) {
    unsyncedState = describe(state);
    super.saveState(state);
  }

  @Override
  public void sync(Runnable synced) {
    List<Logged> covered = List.copyOf(unsynced);
    Optional<StateSynced> state = Optional.ofNullable(unsyncedState);
    unsynced.clear();
    unsyncedState = null;
    super.sync(
        () -> {
          covered.forEach(entry -> world.report(new Synced(entry)));
          state.ifPresent(world::report);
          synced.run();
        });
  }

  @Override
  public void read(long fromIndex, long toIndex, int maxBytes, Consumer<List<byte[]>> entries) {
    world.trace().reach("log read from disk");
    super.read(fromIndex, toIndex, maxBytes, entries);
  }
}
