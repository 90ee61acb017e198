package io.viewq.client.engine;

import io.viewq.client.engine.Exchange.State;
import io.viewq.client.io.EventLoop;
import io.viewq.protocol.Replies;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees each of a client's exchanges through to its end. No exchange has a timer: one alarm rings
 * when the first of them may need something, and then all are reviewed, oldest first.
 */
final class Courier implements Link.Listener {
  static final String CLOSED = "the client was closed";

  private static final long TIDY_INTERVAL_MILLIS = 4_000;
  private static final long PARTING_CHECK_MILLIS = 50;
  private static final long ANSWERS_CHECK_MILLIS = 100;
  // How long a refusal waits for the answers to hedged copies, which mostly are the same refusal.
  private static final long OTHER_COPIES_MILLIS = 2_000;
  // A copy that is answered this soon cannot have been applied, and forgotten since.
  private static final long PROMPT_MILLIS = 2_000;

  private final EventLoop loop;
  private final Runnable onFinished;
  private final Runnable stopHook = this::close;
  private final Map<Long, Exchange> pending = new LinkedHashMap<>();
  private final SessionOrder order = new SessionOrder();
  private final HedgeDelay hedgeDelay;
  private final Alarm alarm;
  private final Router router;
  private final Sender sender;
  private @Nullable Exchange lookUp;
  private long lastNumber;
  private boolean closed;

  Courier(EventLoop loop, Settings settings, Runnable onFinished) {
    this.loop = loop;
    this.onFinished = onFinished;
    this.hedgeDelay = new HedgeDelay(settings.minHedgeDelayMillis);
    this.alarm = new Alarm(loop, this::reviewAll);
    this.router = new Router(loop, settings, hedgeDelay, this);
    this.sender = new Sender(loop, settings, router, order, hedgeDelay, alarm, pending::size);
  }

  void open() {
    loop.addStopHook(stopHook);
    // Devices that start together would otherwise open their standbys together ever after.
    long phaseMillis = ThreadLocalRandom.current().nextLong(TIDY_INTERVAL_MILLIS);
    loop.schedule(EventLoop.now() + phaseMillis, this::tidy);
  }

  void start(Exchange exchange) {
    if (closed) {
      onFinished.run();
      exchange.reportNoAnswer(CLOSED);
    } else if (exchange.defect != null) {
      onFinished.run();
      exchange.report(exchange.defect);
    } else {
      begin(exchange);
    }
  }

  /** Tells the caller that there is no answer. */
  void giveUp(Exchange exchange, String cause) {
    if (!exchange.isReported()) {
      withdraw(exchange);
      exchange.reportNoAnswer(cause);
    }
  }

  void close() {
    closed = true;
    loop.removeStopHook(stopHook);
    router.close();
    alarm.cancel();
    for (Exchange exchange : pending.values()) {
      freeRoomOf(exchange);
      exchange.reportNoAnswer(CLOSED);
    }
    pending.clear();
  }

  @Override
  public void onReply(Link from, Reply reply) {
    if (reply.hasCluster()) {
      router.onMap(from, reply.getCluster());
    }
    Exchange exchange = pending.get(Exchange.numberOf(reply));
    Copy latest = exchange == null ? null : exchange.copy;
    if (exchange == null || latest == null || exchange.state == State.EXPIRED) {
      return;
    }
    if (router.mayServeOldSide(from, exchange.request())) {
      onReplyFromOldSide(exchange, latest, from, reply.getId());
      return;
    }
    if (exchange.canvass != null) {
      exchange.canvass.onReply(from, reply);
      reviewCanvass(exchange, exchange.canvass);
      return;
    }
    if (router.onSequencerHint(latest.route, reply.getSequencer())) {
      from.ping();
    }
    exchange.fate.onReply(reply);
    if (exchange.isNeedless()) {
      finish(exchange);
      return;
    }
    if (!exchange.isReported() && !reply.hasFailure() && exchange.isOutdated(reply)) {
      return; // It may be as late as the answer that is being checked.
    }
    boolean ofLatest = latest.id == reply.getId();
    if (exchange.yieldsAfter(reply)) {
      exchange.onDecided();
      exchange.abandonCopiesExcept(reply.getId());
      onAnswer(exchange, latest, from, Exchange.NAME_TAKEN);
    } else if (reply.getFailure().hasGeneration() && exchange.seeksGeneration()) {
      onGeneration(exchange, latest, from, reply.getFailure().getGeneration());
    } else if (ofLatest && hasExpiredUnused(exchange, latest, reply)) {
      exchange.state = State.EXPIRED;
      exchange.finalRefusal = reply;
      exchange.restUntil = EventLoop.now() + OTHER_COPIES_MILLIS;
      alarm.ringNow();
    } else if (!Replies.asksForRetry(reply.getFailure().getCode())) {
      onServed(latest.route, from, reply);
      boolean isDecided = !Fate.refusesOneCopy(exchange.request(), reply);
      if (isDecided) {
        exchange.onDecided();
      }
      exchange.abandonCopiesExcept(reply.getId());
      if (isDecided) {
        onAnswer(exchange, latest, from, reply);
      } else if (!exchange.isReported()) {
        onFinalRefusal(exchange, reply);
      } else if (ofLatest && latest.request.hasResolve()) {
        finish(exchange); // Only its own refusal ends a resolve, and not one of the operation's.
      }
    } else if (exchange.state == State.REFUSED) {
      reviewRefused(exchange);
    } else if (ofLatest && exchange.state == State.SENT) {
      sender.onRefusal(exchange, latest, reply.getFailure());
    }
  }

  /** The copy was sent before this client heard of the promotion, or by a {@link Canvass}. */
  private void onReplyFromOldSide(Exchange exchange, Copy latest, Link from, long id) {
    if (exchange.canvass != null) {
      exchange.canvass.onReply(from, Reply.newBuilder().setId(id).build());
    } else if (latest.id == id && exchange.state == State.SENT) {
      sender.send(exchange);
    }
  }

  /** A node that is left alone at a lost site still gives pages, which lack all its groups. */
  private static void onServed(Route route, Link from, Reply reply) {
    route.onServedBy(from);
    if (Canvass.isCalledFor(reply) || reply.getEvents().getUnavailableGroupsCount() > 0) {
      route.standbySite.onUnserved();
    } else {
      route.standbySite.onWholeAnswer();
    }
  }

  @Override
  public void onAccepted() {
    router.forgetRejections();
    reviewNow(); // Copies may be stuck on silent links.
  }

  @Override
  public void onReached(Link link) {
    sender.onReached(link);
  }

  @Override
  public void onUnauthenticated(Reply refusal) {
    Exchange exchange = pending.get(Exchange.numberOf(refusal));
    if (exchange != null) {
      exchange.fate.onReply(refusal);
    }
  }

  @Override
  public void onLinkLost() {
    router.doubtStandbys();
    reviewNow();
  }

  @Override
  public void onDoubt() {
    reviewNow();
  }

  private void reviewNow() {
    if (!pending.isEmpty()) {
      alarm.ringNow();
    }
  }

  @Override
  public void onLeaving(Link link) {
    loop.schedule(loop.polledAt(), () -> partFrom(link));
  }

  /** Hangs up once other nodes are connected, so that no request waits for their handshakes. */
  private void partFrom(Link link) {
    if (!link.isLeaving()) {
      return;
    }
    if (router.replace(link) && pending.values().stream().noneMatch(e -> e.isDueFrom(link))) {
      link.onLost("shutting down");
    } else {
      loop.schedule(EventLoop.now() + PARTING_CHECK_MILLIS, () -> partFrom(link));
    }
  }

  @Override
  public long lastExchangeNumber() {
    return lastNumber;
  }

  @Override
  public Request mapQuestion() {
    return router.mapQuestion();
  }

  private void begin(Exchange exchange) {
    exchange.begin(++lastNumber);
    pending.put(exchange.number(), exchange);
    order.add(exchange);
    alarm.ringBy(exchange.deadline);
    sendOnceMapped(exchange);
  }

  /**
   * A zone's first requests wait for the map. A seed would pass them on, but then a fleet that
   * starts at once would have every node dial almost every other.
   */
  private void sendOnceMapped(Exchange exchange) {
    if (!router.lacksMapFor(exchange.request().getZone())) {
      sender.send(exchange);
    } else if (lookUp == null) {
      Exchange question = new Exchange(router.mapQuestion(), new Fate(false), new LookUpEnd());
      question.deadline = exchange.deadline;
      lookUp = question;
      begin(question);
    }
  }

  private void forEachUnsent(Consumer<Exchange> action) {
    for (Exchange exchange : new ArrayList<>(pending.values())) {
      if (!closed && exchange.state == State.HELD && exchange.copy == null) {
        action.accept(exchange);
      }
    }
  }

  /** Only an exchange whose caller still waits gets here, and so can replace a newer session. */
  private void onGeneration(Exchange opening, Copy latest, Link from, long generation) {
    if (opening.state == State.REFUSED) {
      reviewRefused(opening);
    } else if (opening.replace(generation)) {
      latest.route.onServedBy(from);
      sender.send(opening);
    }
  }

  private void onAnswer(Exchange exchange, Copy latest, Link from, Reply received) {
    // One that was given up has turned into a resolve, and is as old as its caller was patient.
    if (!exchange.waits() && !exchange.isReported() && exchange.refusals == 0) {
      hedgeDelay.onAnswer(exchange.startedAt(), loop.polledAt());
    }
    long askedAt = latest.id == received.getId() ? latest.sentAt : exchange.askedAt();
    // A node that answers pings may be cut off from its group, or wait for another's answer.
    long ageMillis = EventLoop.now() - askedAt;
    Reply reply = exchange.answerFrom(received);
    boolean isCheckSmall = exchange.hasSmallCheck();
    if (reply == null) {
      exchange.askAgain();
      sender.send(exchange);
    } else if (!exchange.isReported()
        && exchange.lateGrants.needsCheck(
            exchange.request(), reply, ageMillis, hedgeDelay.millis(), isCheckSmall)) {
      exchange.beginCheck(reply);
      cutOffSpareTransfers(exchange, from);
      sender.send(exchange);
    } else if (Canvass.isCalledFor(reply)) {
      Canvass canvass = new Canvass(exchange, latest.route, from, reply);
      exchange.state = State.CANVASSING;
      exchange.canvass = canvass;
      reviewCanvass(exchange, canvass);
    } else {
      EventPage page = reply.getEvents();
      if (page.getUnavailableGroupsCount() > 0 && page.getEventsCount() == 0) {
        latest.route.lookBeyond(from); // It may be this node that is cut off, and not the groups.
      }
      finish(exchange);
      cutOffSpareTransfers(exchange, from);
      exchange.report(reply);
    }
  }

  /** Only hanging up takes a large copy, or its answer, off a link that later calls need. */
  private void cutOffSpareTransfers(Exchange answered, Link winner) {
    if (answered.wasHedged()) {
      answered
          .links()
          .filter(link -> !link.equals(winner) && link.isTransferring())
          .filter(
              link ->
                  pending.values().stream()
                      .filter(other -> !other.equals(answered))
                      .flatMap(Exchange::links)
                      .noneMatch(link::equals))
          .forEach(Link::close);
    }
  }

  private void reviewCanvass(Exchange exchange, Canvass canvass) {
    if (canvass.isOver(loop.polledAt())) {
      finish(exchange);
      exchange.report(canvass.conclude());
    } else {
      alarm.ringBy(Math.min(exchange.deadline, loop.polledAt() + ANSWERS_CHECK_MILLIS));
    }
  }

  /** A number expires with the first higher one, which a waiting claim may have used long ago. */
  private static boolean hasExpiredUnused(Exchange exchange, Copy latest, Reply reply) {
    return reply.getFailure().getCode() == ErrorCode.OPERATION_EXPIRED
        && exchange.state == State.SENT
        && exchange.isOrdered()
        && (exchange.refusals > 0 || exchange.wasHeld)
        && !exchange.fate.mayBeApplied()
        && EventLoop.now() - latest.sentAt < PROMPT_MILLIS;
  }

  private void reviewExpired(Exchange exchange) {
    if (exchange.predecessor != null || exchange.isReported()) {
      return;
    }
    boolean isInTurn = order.isStillInTurn(exchange);
    if (isInTurn && exchange.renumber()) {
      sender.send(exchange);
    } else if (!isInTurn && loop.polledAt() < exchange.restUntil) {
      alarm.ringBy(loop.polledAt() + ANSWERS_CHECK_MILLIS); // Its successors may be refused too.
    } else {
      refuse(exchange, Objects.requireNonNull(exchange.finalRefusal));
    }
  }

  private void onFinalRefusal(Exchange exchange, Reply refusal) {
    if (exchange.state != State.REFUSED) {
      exchange.state = State.REFUSED;
      exchange.finalRefusal = refusal;
      exchange.restUntil = EventLoop.now() + OTHER_COPIES_MILLIS;
    }
    reviewRefused(exchange);
  }

  private void reviewRefused(Exchange exchange) {
    if (exchange.fate.awaitsAnswers() && loop.polledAt() < exchange.restUntil) {
      alarm.ringBy(exchange.restUntil);
    } else {
      refuse(exchange, Objects.requireNonNull(exchange.finalRefusal));
    }
  }

  private void refuse(Exchange exchange, Reply refusal) {
    withdraw(exchange);
    exchange.report(refusal);
  }

  /**
   * Stops sending the request. An operation that may be on its way is resolved, in its place in the
   * session's order: merely dropped, it could be applied after its successors, or claim a task long
   * after the caller has gone.
   */
  private void withdraw(Exchange exchange) {
    if (Requests.isOperation(exchange.request())
        && exchange.copy != null
        && exchange.fate.mayBeApplied()) {
      exchange.abandonCopiesExcept(0);
      exchange.turnIntoResolve();
      sender.send(exchange);
    } else {
      finish(exchange);
    }
  }

  private void finish(Exchange exchange) {
    pending.remove(exchange.number());
    exchange.countOn(null);
    freeRoomOf(exchange);
    Exchange successor = order.remove(exchange);
    if (successor != null && successor.state == State.HELD) {
      sender.send(successor);
    } else if (successor != null && successor.state == State.EXPIRED) {
      alarm.ringNow();
    }
  }

  private void freeRoomOf(Exchange exchange) {
    if (exchange.equals(lookUp)) {
      lookUp = null; // It is the client's own, and took no room from callers.
    } else {
      onFinished.run();
    }
  }

  /** Ends the exchanges that no node will take with this client's trust and token. */
  private void failRejected() {
    for (Exchange exchange : new ArrayList<>(pending.values())) {
      String rejection = rejectionsOf(exchange).ending(exchange);
      if (rejection != null && !exchange.isReported()) {
        refuse(exchange, Replies.failure(ErrorCode.UNAUTHENTICATED, rejection));
      }
    }
  }

  private Rejections rejectionsOf(Exchange exchange) {
    return router.routeTo(exchange.request().getZone()).rejections();
  }

  private void expire(Exchange exchange) {
    String rejection =
        router.hasRejectedLink() ? rejectionsOf(exchange).explaining(exchange) : null;
    if (rejection == null) {
      giveUp(exchange, explainDelay(exchange));
    } else if (!exchange.isReported()) {
      refuse(exchange, Replies.failure(ErrorCode.UNAUTHENTICATED, rejection));
    }
  }

  private void reviewAll() {
    if (router.hasRejectedLink()) {
      failRejected();
    }
    List<Exchange> needless = new ArrayList<>();
    List<Exchange> expired = new ArrayList<>();
    List<Exchange> refused = new ArrayList<>();
    List<Exchange> unnumbered = new ArrayList<>();
    List<Exchange> canvassing = new ArrayList<>();
    Set<Route> unserved = new HashSet<>();
    for (Exchange exchange : pending.values()) {
      if (exchange.state != State.HELD && !exchange.waitsInPeace(loop.polledAt())) {
        Copy copy = exchange.copy;
        unserved.add(copy != null ? copy.route : router.routeTo(exchange.request().getZone()));
      }
      if (exchange.isNeedless()) {
        needless.add(exchange);
      } else if (exchange.state == State.CANVASSING) {
        canvassing.add(exchange);
      } else if (loop.polledAt() >= exchange.deadline) {
        expired.add(exchange);
      } else {
        alarm.ringBy(exchange.deadline);
        if (exchange.state == State.REFUSED) {
          refused.add(exchange);
        } else if (exchange.state == State.EXPIRED) {
          unnumbered.add(exchange);
        } else {
          sender.review(exchange);
        }
      }
    }
    needless.forEach(this::finish);
    refused.forEach(this::reviewRefused);
    unnumbered.forEach(this::reviewExpired);
    canvassing.forEach(each -> reviewCanvass(each, Objects.requireNonNull(each.canvass)));
    expired.forEach(this::expire);
    unserved.forEach(route -> route.standbySite.onUnserved());
  }

  private String explainDelay(Exchange exchange) {
    List<String> reasons = new ArrayList<>(router.problems());
    if (exchange.lastRefusal != null) {
      reasons.add(0, exchange.lastRefusal);
    }
    return "no answer in time" + (reasons.isEmpty() ? "" : " (" + String.join("; ", reasons) + ")");
  }

  private void tidy() {
    if (!closed) {
      router.tidy();
      loop.schedule(EventLoop.now() + TIDY_INTERVAL_MILLIS, this::tidy);
    }
  }

  private final class LookUpEnd implements Exchange.Listener {
    /** After a failure other than a rejection, the waiting exchanges go to a seed. */
    @Override
    public void onReply(Reply reply) {
      if (reply.getCluster().getGroupsCount() > 0) {
        forEachUnsent(Courier.this::sendOnceMapped);
      } else if (reply.getFailure().getCode() != ErrorCode.UNAUTHENTICATED) {
        forEachUnsent(sender::send);
      } else {
        // The rejection is about to end them too, but for those that are younger than it.
        loop.schedule(loop.polledAt(), () -> forEachUnsent(Courier.this::sendOnceMapped));
      }
    }

    @Override
    public void onOutcomeUnknown(Reply refusal) {
      onReply(refusal);
    }

    @Override
    public void onNoAnswer(String cause) {
      forEachUnsent(Courier.this::sendOnceMapped);
    }
  }
}
