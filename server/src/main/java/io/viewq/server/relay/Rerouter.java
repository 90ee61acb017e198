package io.viewq.server.relay;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.Dispatcher;
import io.viewq.dispatch.ForwardingCaller;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Clock;
import io.viewq.protocol.Requests;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Reply;
import io.viewq.server.loop.Budget;
import io.viewq.server.loop.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Takes a request to its zone's new owner, if the group that this node's map named has given the
 * zone up. It runs where the request entered the cluster, so each copy still makes one hop at most.
 */
public final class Rerouter {
  private static final int SWEEP_MILLIS = 20;

  /** A node that hears of no other owner by then is cut off, or the new site is not running. */
  private static final int PATIENCE_MILLIS = 300;

  private static final long MOST_WAITING_BYTES = 8 << 20;

  private final Supplier<ZoneTable> zones;
  private final BiConsumer<ValidRequest, Caller> router;
  private final Clock clock;
  private final Scheduler loop;
  private final Budget budget = new Budget(MOST_WAITING_BYTES);
  private final List<Attempt> awaitingMap = new ArrayList<>();

  public Rerouter(
      Supplier<ZoneTable> zones,
      BiConsumer<ValidRequest, Caller> router,
      Clock clock,
      Scheduler loop) {
    this.zones = zones;
    this.router = router;
    this.clock = clock;
    this.loop = loop;
    loop.every(SWEEP_MILLIS, () -> awaitingMap.removeIf(Attempt::endWaitIfDue));
  }

  /** Takes a request for one zone. For any thread. */
  public void submit(ValidRequest request, Caller caller) {
    router.accept(request, new Attempt(request, caller));
  }

  private final class Attempt implements ForwardingCaller {
    private final ValidRequest request;
    private final Caller caller;
    private final ZoneTable routedBy = zones.get();
    private final long begunMillis = clock.monotonicMillis();
    private Reply refusal = Refusals.NO_QUORUM;
    private long dueMillis;

    Attempt(ValidRequest request, Caller caller) {
      this.request = request;
      this.caller = caller;
    }

    @Override
    public void reply(Reply reply) {
      if (Dispatcher.isForeignZone(reply) && budget.tryTake(Errand.bytesOf(request))) {
        refusal = reply;
        // The new owner needs the rest of the time within which the API promises an answer.
        dueMillis = Math.min(clock.monotonicMillis(), waitEndMillis()) + PATIENCE_MILLIS;
        loop.execute(() -> awaitingMap.add(this));
      } else {
        caller.reply(reply);
      }
    }

    @Override
    public Caller caller() {
      return caller;
    }

    boolean endWaitIfDue() {
      long nowMillis = clock.monotonicMillis();
      String zone = request.request().getZone();
      if (nowMillis >= dueMillis) {
        caller.reply(refusal);
      } else if (zones.get().groupOf(zone) != routedBy.groupOf(zone)) {
        long waitedMillis = caller.waitedMillis() + Math.max(0, nowMillis - waitEndMillis());
        router.accept(
            waitEndMillis() > begunMillis
                ? request.waitingUntil(waitEndMillis(), nowMillis)
                : request,
            DelayedCaller.of(caller, waitedMillis));
      } else {
        return false;
      }
      budget.giveBack(Errand.bytesOf(request));
      return true;
    }

    private long waitEndMillis() {
      return begunMillis + Requests.waitMillis(request.request());
    }
  }
}
