package io.viewq.node.relay;

import io.viewq.api.backend.RoutingRefusals;
import io.viewq.group.Clock;
import io.viewq.loop.Scheduler;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Call;
import io.viewq.service.Caller;
import io.viewq.service.Dispatcher;
import io.viewq.service.ForwardingCaller;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request to its zone's new owner, if the group that this node's map named has given the
 * zone up. It runs where the request entered the cluster, so each copy still makes one hop at most.
 */
public final class Rerouter {
  private static final int SWEEP_MILLIS = 20;

  /** A node that hears of no other owner by then is cut off, or the new site is not running. */
  private static final int PATIENCE_MILLIS = 300;

  /** The group that a split makes is sure to come, unless nodes fail. */
  private static final int SPLIT_PATIENCE_MILLIS = 2_000;

  /** So long it waits for the new group's replica here, which starts when the others do. */
  private static final int OWN_REPLICA_MILLIS = 150;

  /**
   * A copy that finds no replica has been offered to each node twice, and thousands may be waiting.
   */
  private static final int RETRY_MILLIS = 200;

  private static final long MOST_WAITING_BYTES = 32 << 20;

  private final Router router;
  private final Clock clock;
  private final Scheduler loop;
  private final SharedBudget budget = new SharedBudget(MOST_WAITING_BYTES);
  private final List<Rerouted> rerouted = new ArrayList<>();
  private final Call.Detour detour = this::reroute;

  public Rerouter(Router router, Clock clock, Scheduler loop) {
    this.router = router;
    this.clock = clock;
    this.loop = loop;
    loop.every(SWEEP_MILLIS, () -> rerouted.removeIf(Rerouted::advance));
  }

  /** Takes a request for one zone. For any thread. */
  public void submit(ValidRequest request, Caller caller) {
    int group = router.groupOf(request);
    Call call = Call.of(request, caller);
    call.setDetour(detour, group, clock.monotonicMillis());
    router.submitTo(group, request, call);
  }

  private void reroute(Call call, Reply refusal) {
    Rerouted next = new Rerouted(call, refusal);
    if (budget.tryTake(RelayedRequest.bytesOf(call.request()))) {
      loop.execute(() -> rerouted.add(next));
    } else {
      next.answer(refusal);
    }
  }

  /** A request that has been refused once. It has one copy under way at most. */
  private final class Rerouted implements ForwardingCaller {
    private final Call first;
    private final boolean isAfterSplit;
    private final long waitEndMillis;
    private final AtomicBoolean isAnswered = new AtomicBoolean();
    private int group;
    private long sentMillis;

    /**
     * When a group last said that it does not own the zone. A waiting claim may hear that often.
     */
    private volatile long refusedMillis = clock.monotonicMillis();

    /** The answer to the last copy, or null while that is under way. */
    private volatile @Nullable Reply refusal;

    Rerouted(Call first, Reply refusal) {
      this.first = first;
      this.group = first.routedGroup();
      this.refusal = refusal;
      this.isAfterSplit = Dispatcher.isSplitOffZone(refusal);
      this.waitEndMillis = first.routedMillis() + first.request().waitMillis();
    }

    @Override
    public void reply(Reply reply) {
      boolean isTooEarly = isAfterSplit && reply.getFailure().getCode() == ErrorCode.NO_QUORUM;
      if (Dispatcher.isForeignZone(reply)) {
        refusedMillis = clock.monotonicMillis();
        refusal = reply;
      } else if (isTooEarly) {
        refusal = reply;
      } else {
        answer(reply);
      }
    }

    @Override
    public Caller caller() {
      return first;
    }

    @Override
    public boolean isGone() {
      return isAnswered.get() || caller().isGone();
    }

    /** Returns whether it is over. */
    boolean advance() {
      long nowMillis = clock.monotonicMillis();
      Reply last = refusal;
      long giveUpMillis =
          Math.min(refusedMillis, waitEndMillis)
              + (isAfterSplit ? SPLIT_PATIENCE_MILLIS : PATIENCE_MILLIS);
      if (last != null && nowMillis >= giveUpMillis) {
        answer(last);
      } else if (nowMillis > waitEndMillis + RelayedRequest.PATIENCE_MILLIS) {
        // The new owner keeps its own deadline, but knows nothing of the time spent before.
        answer(mayChangeState() ? RoutingRefusals.OUTCOME_UNKNOWN : RoutingRefusals.NO_QUORUM);
      } else if (last != null && !isGone()) {
        sendOn(last, nowMillis);
      }
      boolean isOver = isGone();
      if (isOver) {
        budget.giveBack(RelayedRequest.bytesOf(first.request()));
      }
      return isOver;
    }

    private void sendOn(Reply last, long nowMillis) {
      boolean isDisowned = Dispatcher.isForeignZone(last);
      int next = isDisowned ? nextOwner() : group;
      if (isDisowned ? next == group || awaitsOwnReplica(next, nowMillis) : isResting(nowMillis)) {
        return;
      }
      group = next;
      refusal = null;
      sentMillis = nowMillis;
      long waitedMillis = waitedMillis() + Math.max(0, nowMillis - waitEndMillis);
      router.submitTo(
          group,
          waitEndMillis > first.routedMillis()
              ? first.request().waitingUntil(waitEndMillis, nowMillis)
              : first.request(),
          DelayedCaller.of(this, waitedMillis));
    }

    private boolean awaitsOwnReplica(int child, long nowMillis) {
      return nowMillis < refusedMillis + OWN_REPLICA_MILLIS && router.awaitsFoundingOf(child);
    }

    private boolean isResting(long nowMillis) {
      return nowMillis < sentMillis + RETRY_MILLIS && !router.servesHere(group);
    }

    private int nextOwner() {
      ZoneTable zones = router.zones();
      String zone = first.request().zone();
      return zones.nextOwner(zone, group).orElseGet(() -> zones.groupOf(zone));
    }

    /**
     * The parent may have begun an operation that takes many entries, so "not applied" may be
     * false.
     */
    void answer(Reply reply) {
      if (isAnswered.compareAndSet(false, true)) {
        boolean isInDoubt =
            isAfterSplit && mayChangeState() && Replies.asksForRetry(reply.getFailure().getCode());
        caller().reply(isInDoubt ? RoutingRefusals.OUTCOME_UNKNOWN : reply);
      }
    }

    private boolean mayChangeState() {
      return first.request().mayChangeState();
    }
  }
}
