package io.viewq.simulator.cluster;

import io.viewq.group.log.Mark;
import io.viewq.rows.MemoryStore;
import io.viewq.storage.SavedState;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.store.LogStarts;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A node's stores, each with the last durable state to which a crash takes it back. */
final class Stores implements SavedState {

  private List<MemoryStore> live = new ArrayList<>();

  /** Empty while no store has been created. Its elements are never changed, only replaced. */
  private List<MemoryStore> durable = new ArrayList<>();

  /** A real store flushes all groups at once. These keep the part of that on which forks rely. */
  private final List<Fork> forks = new ArrayList<>();

  private record Fork(int parent, long position, Runnable makeDurable) {}

  @Override
  public void open(LogStarts log) throws DamageException {
    if (durable.isEmpty()) {
      throw new DamageException("the store is missing");
    }
    log.requireReached(
        group -> group < durable.size() ? durable.get(group).checkpoint().index() : 0);
    live = new ArrayList<>(durable.stream().map(MemoryStore::copy).toList());
  }

  @Override
  public void create() throws DamageException {
    putBack(List.of(new MemoryStore()));
    open(LogStarts.NONE);
  }

  long savedIndex(int group) {
    return of(group).checkpoint().index();
  }

  List<Integer> savedGroups() {
    return IntStream.range(0, live.size()).filter(group -> savedIndex(group) > 0).boxed().toList();
  }

  @Override
  public void close() {
    live.clear();
    forks.clear();
  }

  MemoryStore of(int group) {
    makeRoomFor(group);
    return live.get(group);
  }

  /** Begins to make a store durable as it is now, and returns the step that finishes that. */
  Runnable beginFlush(int group) {
    MemoryStore store = of(group);
    MemoryStore frozen = store.copy();
    return () -> {
      // The store may have been erased meanwhile, or a snapshot installed.
      if (store.equals(of(group))
          && !Mark.of(durable.get(group).checkpoint()).isAfter(Mark.of(frozen.checkpoint()))) {
        durable.set(group, frozen);
        flushForksOf(group, frozen.checkpoint().position());
      }
    };
  }

  /** The child is durable as soon as the parent is, from that position on. */
  void fork(int parent, int child, MemoryStore rows) {
    makeRoomFor(child);
    live.set(child, rows);
    forks.add(new Fork(parent, rows.checkpoint().position(), beginFlush(child)));
  }

  private void flushForksOf(int parent, long position) {
    List<Fork> due =
        forks.stream().filter(it -> it.parent == parent && it.position <= position).toList();
    forks.removeAll(due);
    due.forEach(fork -> fork.makeDurable.run());
  }

  private void makeRoomFor(int group) {
    while (live.size() <= group) {
      live.add(new MemoryStore());
      durable.add(new MemoryStore());
    }
  }

  void erase(int group) {
    makeRoomFor(group);
    flushForksOf(group, Long.MAX_VALUE);
    live.set(group, new MemoryStore());
    durable.set(group, new MemoryStore());
  }

  /** Returns what a running process has, or else what the next would find. */
  List<MemoryStore> present() {
    return List.copyOf(live.isEmpty() ? durable : live);
  }

  List<MemoryStore> image() {
    return List.copyOf(durable);
  }

  void putBack(List<MemoryStore> image) {
    durable = new ArrayList<>(image);
  }
}
