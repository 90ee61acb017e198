package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;
import io.viewq.dispatch.store.RowCodec;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.dispatch.store.Rows;
import io.viewq.dispatch.store.Table;
import io.viewq.group.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * Who holds each lock, and which of its ready tasks are offered to claims.
 *
 * <p>A <em>lane</em> is the ready tasks of one lock in one queue. At most its front task is
 * offered, so a lane costs a claim the same however long it is. While the lock is held the lane is
 * <em>parked</em>, and offers nothing.
 *
 * <p>Parking every lane would make taking a lock as slow as the lock is spread over queues. Parking
 * only when a claim trips over a lane would leave one claim to park those of every held lock. So a
 * few lanes are parked at once, which is all that nearly any lock has, and the rest by the claims
 * that meet them. Freeing a lock reopens only the lanes that were parked.
 */
final class Locks {
  static final int LANES_PARKED_AT_ONCE = 8;

  private record Holder(String worker, String task) {}

  private final Rows<Holder> holders;
  private final Indexes indexes;
  private final Queues queues;
  private final Offers offers;

  Locks(RowCache cache, Indexes indexes, Queues queues, Offers offers) {
    this.holders = cache.countedRows(Table.ROWS, new HolderCodec(), Keys.HOLDER_CENSUS);
    this.indexes = indexes;
    this.queues = queues;
    this.offers = offers;
  }

  /** Returns a handle on the lock, which is valid for one operation. */
  Lock named(String zone, String name) {
    return new Lock(zone, name);
  }

  /** One lock. The entries that its methods take are ranked as in {@link Offers}. */
  final class Lock {
    private final String zone;
    private final Key holder;
    private final Key lanes;
    private final Key parkedLanes;

    private Lock(String zone, String name) {
      this.zone = zone;
      this.holder = Keys.lockHolder(zone, name);
      this.lanes = Keys.lanes(zone, name);
      this.parkedLanes = Keys.parkedLanes(zone, name);
    }

    @Nullable String holder() {
      Holder held = holders.get(holder);
      return held == null ? null : held.worker();
    }

    /** Returns the id of the task with which the lock is held. For reading only. */
    @Nullable String heldTask() {
      Holder held = holders.peek(holder);
      return held == null ? null : held.task();
    }

    void take(String worker, String task) {
      Invariant.check(holder() == null, "a lock is taken twice");
      holders.create(holder, new Holder(worker, task));
      IndexEntry front = indexes.first(lanes);
      for (int parked = 0; front != null && parked < LANES_PARKED_AT_ONCE; parked++) {
        long number = front.rank().queue();
        park(queues.numbered(zone, number));
        front = indexes.ceiling(lanes, Rank.startOfQueue(number + 1));
      }
    }

    void free() {
      Invariant.check(holder() != null, "a lock is freed twice");
      holders.delete(holder);
      if (indexes.first(lanes) == null) {
        return; // Spares the store a look-up, since only lanes with tasks are parked.
      }
      for (IndexEntry lane : indexes.all(parkedLanes)) {
        indexes.remove(parkedLanes, lane.rank());
        TaskQueue queue = queues.numbered(zone, lane.rank().ticket());
        promote(queue, Linked.row(front(queue), lanes));
      }
    }

    /** Withdraws the offer of the held lock's lane in that queue. */
    void park(TaskQueue queue) {
      demote(queue, Linked.row(front(queue), lanes));
      markParked(queue);
    }

    void addReady(TaskQueue queue, IndexEntry task) {
      IndexEntry front = front(queue);
      indexes.add(lanes, task.rank().inQueue(queue.number), task.target());
      if (front == null && holder() != null && hasFewParkedLanes()) {
        markParked(queue);
      }
      if (isParked(queue) || (front != null && front.rank().compareTo(task.rank()) < 0)) {
        offers.block(queue, task);
        return;
      }
      if (front != null) {
        demote(queue, front);
      }
      offers.offer(queue, task);
    }

    void removeReady(TaskQueue queue, IndexEntry task) {
      boolean parked = isParked(queue);
      boolean offered = !parked && task.equals(front(queue));
      indexes.remove(lanes, task.rank().inQueue(queue.number));
      IndexEntry front = front(queue);
      if (offered) {
        offers.withdraw(queue, task);
        if (front != null) {
          promote(queue, front);
        }
      } else {
        offers.unblock(queue, task);
        if (parked && front == null) {
          indexes.remove(parkedLanes, Rank.ofTicket(queue.number));
        }
      }
    }

    private @Nullable IndexEntry front(TaskQueue queue) {
      IndexEntry entry = indexes.ceiling(lanes, Rank.startOfQueue(queue.number));
      return entry == null || entry.rank().queue() != queue.number
          ? null
          : new IndexEntry(entry.rank().inQueue(0), entry.target());
    }

    private boolean isParked(TaskQueue queue) {
      return holder() != null && indexes.contains(parkedLanes, Rank.ofTicket(queue.number));
    }

    private boolean hasFewParkedLanes() {
      return indexes.list(parkedLanes, Rank.LOWEST, LANES_PARKED_AT_ONCE).size()
          < LANES_PARKED_AT_ONCE;
    }

    private void markParked(TaskQueue queue) {
      indexes.add(parkedLanes, Rank.ofTicket(queue.number), queue.key);
    }
  }

  private void promote(TaskQueue queue, IndexEntry task) {
    offers.unblock(queue, task);
    offers.offer(queue, task);
  }

  private void demote(TaskQueue queue, IndexEntry task) {
    offers.withdraw(queue, task);
    offers.block(queue, task);
  }

  private static final class HolderCodec implements RowCodec<Holder> {
    @Override
    public void write(Holder holder, RowWriter out) {
      out.text(holder.worker()).text(holder.task());
    }

    @Override
    public Holder read(Key key, RowReader in) {
      return new Holder(in.text(), in.text());
    }

    @Override
    public int heapBytes(Holder holder) {
      return 112 + holder.worker().length() + holder.task().length();
    }
  }
}
