package io.viewq.client.engine;

import io.viewq.client.engine.Exchange.State;
import io.viewq.client.io.EventLoop;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when and where an exchange's next copy goes. Copies are harmless, since the cluster
 * applies an operation once, so every doubt is settled by sending another.
 */
final class Sender {
  // A node that is late but not silent is probably waiting out a view change, as any other would.
  private static final int LIVE_NODE_PATIENCE = 4;

  // In hedge delays, before a handshake with a further node: how long every connection must have
  // ignored a ping, and how long an answer may take from nodes that still talk.
  private static final int SILENT_PATIENCE = 5;
  private static final int TALKING_PATIENCE = 40;

  // An overload is mostly the group's, but one that lasts may be that of one node's memory or disk.
  private static final int REFUSALS_BY_ONE_NODE = 3;

  // More than a minority. Their pauses are then made up for, or large batches would fill the link.
  private static final int LOW_DISKS_PER_ROUND = 3;

  private static final int MAX_DOUBLINGS = 4;
  private static final long BLOCKED_PAUSE_MILLIS = 25;
  private static final long LONGEST_BLOCKED_PAUSE_MILLIS = 250;
  private static final int BLOCKED_PAUSE_DIVISOR = 12;
  // Between pings to a node that a whole fleet is returning to.
  private static final long CROWDED_PAUSE_MILLIS = 1_000;
  // A large answer is made before its first byte shows, and a second would be as large.
  private static final long MILLIS_PER_TASK = 1;
  // How fast an upload is taken to be where buffers hide its progress.
  private static final int UPLOAD_BYTES_PER_MILLI = 1_024;

  private final EventLoop loop;
  private final Router router;
  private final SessionOrder order;
  private final HedgeDelay hedgeDelay;
  private final Alarm alarm;
  private final Prober prober;
  private final IntSupplier pending;
  private final long pingIntervalMillis;
  private final RetryBudget budget = new RetryBudget();

  Sender(
      EventLoop loop,
      Settings settings,
      Router router,
      SessionOrder order,
      HedgeDelay hedgeDelay,
      Alarm alarm,
      IntSupplier pending) {
    this.loop = loop;
    this.pingIntervalMillis = settings.pingIntervalMillis;
    this.router = router;
    this.order = order;
    this.hedgeDelay = hedgeDelay;
    this.alarm = alarm;
    this.pending = pending;
    this.prober = new Prober(loop, hedgeDelay, () -> pending.getAsInt() > 0);
  }

  void onReached(Link link) {
    prober.onReached(link);
  }

  /** Sends a copy if it can, and then those that were held behind it. */
  void send(Exchange exchange) {
    send(exchange, null);
  }

  private void send(Exchange exchange, @Nullable Link chosen) {
    Exchange next = exchange;
    Link link = chosen;
    while (sendOne(next, link) && next.successor != null && next.successor.state == State.HELD) {
      // On another connection it could arrive first, and would only be refused.
      link = Objects.requireNonNull(next.copy).link;
      next = next.successor;
    }
  }

  /** Does what is due for the exchange, and sets the alarm for when more may be. */
  void review(Exchange exchange) {
    Copy copy = exchange.copy;
    if (exchange.state == State.RESTING) {
      if (loop.polledAt() >= exchange.restUntil && (exchange.refusals == 0 || withinBudget())) {
        if (copy != null && !exchange.isTurnedAway && exchange.refusals >= REFUSALS_BY_ONE_NODE) {
          copy.route.turnFrom(copy.link);
        }
        send(exchange);
      } else {
        alarm.ringBy(exchange.restUntil);
      }
    } else if (exchange.state == State.SENT && copy != null) {
      if (copy.isLost()) {
        send(exchange);
      } else {
        hedgeIfLate(exchange, copy);
      }
    }
  }

  /** The latest copy got an answer that leaves the request undecided. */
  void onRefusal(Exchange exchange, Copy copy, Failure failure) {
    ErrorCode code = failure.getCode();
    if (code == ErrorCode.OUT_OF_ORDER && copy.request.getWrite().getAfter() != 0) {
      // Its predecessor is sure to be either sent again or answered, and either lets this one go.
      exchange.state = State.HELD;
      if (exchange.predecessor == null) {
        send(exchange);
      }
      return;
    }
    exchange.refusals++;
    order.onRefusal(exchange);
    exchange.lastRefusal = failure.getMessage();
    // A node speaks for its own disk alone.
    boolean othersMayServe =
        code == ErrorCode.NO_QUORUM
            || code == ErrorCode.OUTCOME_UNKNOWN
            || code == ErrorCode.DISK_FULL;
    exchange.isTurnedAway = othersMayServe;
    if (othersMayServe) {
      copy.route.turnFrom(copy.link);
    }
    long askedMillis = Integer.toUnsignedLong(failure.getRetryAfterMs());
    if (code == ErrorCode.DISK_FULL && exchange.refusals % LOW_DISKS_PER_ROUND == 0) {
      rest(exchange, Backoff.millis(exchange.refusals, LOW_DISKS_PER_ROUND * askedMillis));
    } else if (othersMayServe && copy.route.hasPromisingNode()) {
      rest(exchange, 0);
    } else {
      rest(exchange, Backoff.millis(exchange.refusals, askedMillis));
    }
  }

  private boolean sendOne(Exchange exchange, @Nullable Link chosen) {
    boolean isEarly = order.isEarlyResolve(exchange);
    if (order.isBehindUnsent(exchange) || (isEarly && exchange.predecessor != null)) {
      exchange.state = State.HELD;
      return false;
    }
    Route route = router.routeTo(exchange.request().getZone());
    Link link = isEarly ? null : chosen != null ? chosen : choose(route, exchange);
    // Nodes that refuse show that the network is there.
    if (link == null ? route.millisUntilDial() == 0 : link.isOutOfReach()) {
      prober.watch(route);
    }
    if (link == null) {
      rest(exchange, Math.max(route.millisUntilDial(), Backoff.millis(1, BLOCKED_PAUSE_MILLIS)));
      return false;
    }
    if (router.mayServeOldSide(link, exchange.request())) {
      passOver(exchange, route, link);
      return false;
    }
    exchange.abandonLatestCopy();
    Copy copy = Copy.send(exchange.nextCopy(), route, link);
    exchange.setCopy(copy);
    exchange.isTurnedAway = false;
    exchange.state = State.SENT;
    alarm.ringBy(copy.sentAt + hedgeDelay.millisUntilWatch());
    return true;
  }

  /** Asks the node for its map, and sends it nothing else until that has the promotion. */
  private void passOver(Exchange exchange, Route route, Link link) {
    link.want();
    if (link.isEstablished()) {
      link.pingUnlessWithin(CROWDED_PAUSE_MILLIS);
      exchange.lastRefusal = "a node has not heard of the site's promotion";
      exchange.isTurnedAway = true;
      route.turnFrom(link);
    } else {
      link.hurry();
      link.leaveSilentAddress();
    }
    long waitedMillis = loop.polledAt() - exchange.startedAt();
    rest(exchange, blockedPauseMillis(waitedMillis));
  }

  private @Nullable Link choose(Route route, Exchange exchange) {
    Link ready =
        exchange.isOrdered()
            ? route.chooseReadyFor(exchange.request().getWrite().getSession(), loop.polledAt())
            : route.chooseReady();
    if (ready != null) {
      return ready;
    }
    return isTimeForHandshake(exchange, route) && route.mayDial()
        ? route.chooseAny()
        : route.chooseOpen();
  }

  private void hedgeIfLate(Exchange exchange, Copy copy) {
    long patientUntil = copy.route.patientUntil();
    if (loop.polledAt() < patientUntil) {
      copy.link.watch(CROWDED_PAUSE_MILLIS);
      alarm.ringBy(Math.min(patientUntil, loop.polledAt() + CROWDED_PAUSE_MILLIS));
      return;
    }
    long patience =
        (hedgeDelay.millis() << Math.min(exchange.hedges, MAX_DOUBLINGS))
            + copy.bytes / UPLOAD_BYTES_PER_MILLI;
    long suspectAt = copy.sentAt + patience;
    if (loop.polledAt() < suspectAt && !(copy.link.isSilent() && copy.route.hasReadyNode())) {
      long watchAt = copy.sentAt + hedgeDelay.millisUntilWatch();
      if (loop.polledAt() < watchAt) {
        alarm.ringBy(watchAt);
      } else {
        watchFromElsewhere(copy);
        // Only an unanswered ping leads to a further node, so it does not wait for the next hedge.
        if (copy.link.isSilent()) {
          copy.route.pingSilent();
        }
        alarm.ringBy(suspectAt);
      }
      return;
    }
    long overdueAt =
        Math.max(copy.sentAt + copy.waitMillis(), copy.link.transfers().movedAt())
            + LIVE_NODE_PATIENCE * patience
            + MILLIS_PER_TASK * copy.extraTasks();
    boolean waiting = loop.polledAt() < copy.sentAt + copy.waitMillis();
    long quietMillis = waiting ? pingIntervalFor(copy) : 2 * hedgeDelay.millis();
    if (!copy.link.isSilent() && loop.polledAt() < overdueAt) {
      if (waiting) {
        watchFromElsewhere(copy);
      }
      alarm.ringBy(Math.min(overdueAt, copy.link.watch(quietMillis)));
    } else if (exchange.links().anyMatch(Link::isTransferring)) {
      // That may well be this very request, or its answer.
      copy.link.watch(quietMillis);
      alarm.ringBy(loop.polledAt() + blockedPauseMillis(copy));
    } else {
      hedge(exchange, copy);
    }
  }

  /**
   * Most claims that may wait find a task at once. If the node fails between its pong and that
   * answer, and the standby fails too, only the next ping shows it. So that one comes early.
   */
  private long pingIntervalFor(Copy waiting) {
    return waiting.link.heardAt() > waiting.sentAt + hedgeDelay.millis()
        ? pingIntervalMillis
        : Math.min(pingIntervalMillis, 2 * hedgeDelay.millis());
  }

  private void watchFromElsewhere(Copy copy) {
    // A transfer outlasts any word, which would be asked for again and again.
    if (!copy.link.isTransferring()) {
      copy.route.watchFromElsewhere(copy.link);
    }
  }

  private void hedge(Exchange exchange, Copy late) {
    Route route = router.routeTo(exchange.request().getZone());
    route.avoid(late.link);
    router.doubtStandbys();
    Link other = choose(route, exchange);
    boolean isWorthIt = other != null && !other.equals(late.link) && !other.isSilent();
    // Leaving a silent node adds no load to the cluster, so it needs no budget.
    if (isWorthIt && (late.link.isSilent() || withinBudget())) {
      exchange.onHedgeFrom(late);
      send(exchange, other);
    } else {
      prober.watch(route);
      route.pingSilent();
      late.link.leaveSilentAddress();
      alarm.ringBy(loop.polledAt() + blockedPauseMillis(late));
    }
  }

  /** Thousands of clients that all look often would take the cores that their handshakes need. */
  private long blockedPauseMillis(Copy late) {
    return blockedPauseMillis(loop.polledAt() - late.sentAt - late.waitMillis());
  }

  private static long blockedPauseMillis(long lateMillis) {
    return Math.max(
        BLOCKED_PAUSE_MILLIS,
        Math.min(LONGEST_BLOCKED_PAUSE_MILLIS, lateMillis / BLOCKED_PAUSE_DIVISOR));
  }

  /**
   * Late nodes are more often busy than dead, and a whole fleet's handshakes would make that last
   * for seconds. So a new connection waits, and each one after the third four times as long.
   */
  private boolean isTimeForHandshake(Exchange exchange, Route route) {
    int open = route.openLinks();
    if (open == 0 || exchange.isTurnedAway || route.looksBeyond()) {
      return true;
    }
    if (loop.polledAt() < route.patientUntil()) {
      return false;
    }
    long delay = hedgeDelay.millis() << (2 * Math.min(Math.max(0, open - 2), 2));
    long dueAt = exchange.startedAt() + Requests.waitMillis(exchange.request());
    // While one handshake waits for this process, another would only join the same line.
    long waitedMillis = loop.polledAt() - Math.max(dueAt, route.heldUpUntil());
    // A client that has lost its standby is about to dial anyway.
    int silentPatience = route.lacksStandby() ? 1 : SILENT_PATIENCE;
    return route.isUnheardFor(delay * silentPatience) || waitedMillis >= delay * TALKING_PATIENCE;
  }

  private void rest(Exchange exchange, long millis) {
    exchange.state = State.RESTING;
    exchange.restUntil = EventLoop.now() + millis;
    alarm.ringBy(exchange.restUntil);
  }

  private boolean withinBudget() {
    return budget.trySpend(loop.polledAt(), pending.getAsInt());
  }
}
