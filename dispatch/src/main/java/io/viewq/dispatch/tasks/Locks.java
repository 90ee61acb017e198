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
 * Who holds each lock, and which of its waiting tasks are offered to claims.
 *
 * <p>At most the front task of a {@link Lane} is offered, so a lane costs a claim the same however
 * long it is. While the lock is held the lane is <em>parked</em>, and offers nothing.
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

  /** A lane with a notice shows the front that it had at this time, until it is next looked at. */
  private final Rows<Long> noticeTimes;

  private final Ledger ledger;
  private final Indexes indexes;
  private final Queues queues;
  private final Offers offers;

  Locks(RowCache cache, Indexes indexes, Queues queues, Offers offers, Ledger ledger) {
    this.holders = cache.countedRows(Table.ROWS, new HolderCodec(), Keys.HOLDER_CENSUS);
    this.noticeTimes = cache.countedRows(Table.ROWS, new TimeCodec(), Keys.NOTICE_CENSUS);
    this.ledger = ledger;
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
    private final String name;
    private final Key holder;
    private final Key lanes;
    private final Key parkedLanes;

    private Lock(String zone, String name) {
      this.zone = zone;
      this.name = name;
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
        show(queue);
      }
    }

    /** Withdraws the offer of the held lock's lane in that queue. */
    void park(TaskQueue queue) {
      hide(queue, Linked.row(shown(queue), lanes));
      markParked(queue);
    }

    /** Brings the offer of a lane whose notice has come due up to date. */
    void renewOffer(TaskQueue queue) {
      hide(queue, Linked.row(shown(queue), lanes));
      show(queue);
    }

    void addWaiting(TaskQueue queue, IndexEntry task) {
      Lane.Front shown = shown(queue);
      lane(queue).add(task);
      if (shown == null && holder() != null && hasFewParkedLanes()) {
        markParked(queue);
      }
      if (isParked(queue)) {
        offers.block(queue, task);
      } else if (shown == null) {
        offers.offer(queue, task);
      } else {
        offers.block(queue, task);
        replace(queue, shown);
      }
    }

    void removeWaiting(TaskQueue queue, IndexEntry task) {
      Lane.Front shown = isParked(queue) ? null : shown(queue);
      lane(queue).remove(task);
      if (shown == null) {
        offers.unblock(queue, task);
        if (lane(queue).isEmpty()) {
          indexes.remove(parkedLanes, Rank.ofTicket(queue.number));
        }
      } else if (task.equals(shown.task())) {
        offers.withdraw(queue, task);
        withdrawNotice(queue, shown);
        show(queue);
      } else {
        offers.unblock(queue, task);
        replace(queue, shown);
      }
    }

    /** Returns what the lane shows to claims, unless it is parked. */
    private Lane.@Nullable Front shown(TaskQueue queue) {
      Long millis = noticeTimes.count() == 0 ? null : noticeTimes.get(noticeTime(queue));
      return lane(queue).front(millis == null ? Long.MAX_VALUE : millis);
    }

    /** Follows a change to the lane that has left the offered task in it. */
    private void replace(TaskQueue queue, Lane.Front shown) {
      if (shown.notice() != null || !shown.equals(lane(queue).front(ledger.delaysEndedMillis))) {
        hide(queue, shown);
        show(queue);
      }
    }

    private void show(TaskQueue queue) {
      Lane.Front front = lane(queue).front(ledger.delaysEndedMillis);
      if (front == null) {
        return;
      }
      offers.unblock(queue, front.task());
      offers.offer(queue, front.task());
      if (front.notice() != null) {
        offers.giveNotice(queue, front.notice());
        noticeTimes.create(noticeTime(queue), ledger.delaysEndedMillis);
      }
    }

    private void hide(TaskQueue queue, Lane.Front shown) {
      offers.withdraw(queue, shown.task());
      offers.block(queue, shown.task());
      withdrawNotice(queue, shown);
    }

    private void withdrawNotice(TaskQueue queue, Lane.Front shown) {
      if (shown.notice() != null) {
        offers.withdrawNotice(queue, shown.notice());
        noticeTimes.delete(noticeTime(queue));
      }
    }

    private Lane lane(TaskQueue queue) {
      return new Lane(indexes, lanes, queue);
    }

    private Key noticeTime(TaskQueue queue) {
      return Keys.noticeTime(queue.number, name);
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

  private static final class TimeCodec implements RowCodec<Long> {
    @Override
    public void write(Long millis, RowWriter out) {
      out.unsigned(millis);
    }

    @Override
    public Long read(Key key, RowReader in) {
      return in.unsigned();
    }

    @Override
    public int heapBytes(Long millis) {
      return 16;
    }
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
