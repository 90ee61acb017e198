package io.viewq.node.relay;

import io.viewq.api.backend.RoutingRefusals;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request that this node has taken on for a replica elsewhere, and how far it has got.
 *
 * <p>It is offered to each other replica in turn, and the first that is serving takes it. If none
 * is, one has to take it regardless, and holds it through a view change or refuses it.
 */
final class RelayedRequest implements Caller {
  /** Later than a dispatcher's own answer, and earlier than the API's limit. */
  static final int PATIENCE_MILLIS = 4_600;

  /** A request has as long to arrive from its client. */
  private static final int MOST_HELD_UP_MILLIS = 60_000;

  private static final int OVERHEAD_BYTES = 1 << 10;

  /** A larger request may be long on its way, and keeps those behind it waiting too. */
  private static final int BULKY_BYTES = 16 << 10;

  private record SecondChance(BooleanSupplier isWorthIt, Consumer<RelayedRequest> taker) {}

  private final int group;
  private final ValidRequest request;
  private final Caller caller;
  private final Runnable freeRoom;
  private final Clock clock;
  private final long begunMillis;
  private final AtomicBoolean isOver = new AtomicBoolean();
  private List<NodeId> candidates = List.of();
  private final AtomicLong heldUpMillis = new AtomicLong();
  private volatile @Nullable SecondChance secondChance;
  private int tried;
  private boolean insists;
  private volatile boolean mayBeApplied;

  /** Runs {@code freeRoom} when it is over. */
  RelayedRequest(int group, ValidRequest request, Caller caller, Runnable freeRoom, Clock clock) {
    this.group = group;
    this.request = request;
    this.caller = caller;
    this.freeRoom = freeRoom;
    this.clock = clock;
    this.begunMillis = clock.monotonicMillis();
  }

  static int bytesOf(ValidRequest request) {
    return request.decodedBytes() + OVERHEAD_BYTES;
  }

  int group() {
    return group;
  }

  void offerTo(List<NodeId> nodes) {
    candidates = nodes;
    tried = 0;
  }

  /**
   * Has it go there, once, instead of telling its caller that no replica serves, if it is worth it
   * by then.
   */
  void setSecondChance(BooleanSupplier isWorthIt, Consumer<RelayedRequest> taker) {
    secondChance = new SecondChance(isWorthIt, taker);
  }

  /** Returns the next node to try in this round, if there is one. */
  @Nullable NodeId nextCandidate() {
    return tried < candidates.size() ? candidates.get(tried++) : null;
  }

  boolean insists() {
    return insists;
  }

  /** Begins the second round, in which a replica must take the request. */
  void insist() {
    insists = true;
    tried = 0;
  }

  /** Returns the request as it should be sent now: a claim's wait does not start again. */
  ValidRequest request(long nowMillis) {
    if (!waits()) {
      return request;
    }
    return request.waitingUntil(begunMillis + waitMillis(), nowMillis);
  }

  /** Whether it adds so little to a link that it need not wait for room there. */
  boolean isSmall() {
    return request.size() <= OVERHEAD_BYTES;
  }

  boolean isBulky() {
    return request.size() > BULKY_BYTES;
  }

  /** Notes time in which its link was carrying bulk, and which does not count against it. */
  void heldUp(long millis) {
    heldUpMillis.updateAndGet(sum -> Math.min(sum + millis, MOST_HELD_UP_MILLIS));
  }

  boolean isRead() {
    return !request.mayChangeState();
  }

  boolean waits() {
    return waitMillis() > 0;
  }

  boolean isOverdue(long nowMillis) {
    return nowMillis - begunMillis - heldUpMillis.get() > waitMillis() + PATIENCE_MILLIS;
  }

  /**
   * Notes that a copy was sent and that its answer will never come.
   *
   * @return whether it is safe to send another
   */
  boolean copyLost() {
    mayBeApplied |= request.mayChangeState();
    return isRepeatable();
  }

  boolean isRepeatable() {
    return !isOpening() || request.request().getOpenSession().hasKey();
  }

  private boolean isOpening() {
    return request.kind() == Request.KindCase.OPEN_SESSION;
  }

  /**
   * Answers the caller, unless that has been done. A refusal speaks only for the copy that it
   * answers, so after a copy was lost it must not tell the caller that nothing was applied.
   */
  @Override
  public void reply(Reply reply) {
    SecondChance chance = secondChance;
    secondChance = null;
    if (chance != null && chance.isWorthIt().getAsBoolean() && mayTryAgainAfter(reply)) {
      chance.taker().accept(this);
    } else if (end()) {
      caller.reply(mayBeApplied && refusesOneCopy(reply) ? RoutingRefusals.OUTCOME_UNKNOWN : reply);
    }
  }

  @Override
  public void replyStored(byte[] result) {
    if (mayBeApplied && request.isSessionless()) {
      Caller.super.replyStored(result);
    } else if (end()) {
      caller.replyStored(result);
    }
  }

  @Override
  public boolean isGone() {
    return isOver.get() || caller.isGone();
  }

  /**
   * Leaves out a claim's wait, and time behind bulk, in which its caller is kept waiting too. An
   * opening's age is true, since it decides which of two sessions is the newer.
   */
  @Override
  public long waitedMillis() {
    long excusedMillis = isOpening() ? 0 : heldUpMillis.get() + waitMillis();
    long ownMillis = clock.monotonicMillis() - begunMillis - excusedMillis;
    return caller.waitedMillisAt(begunMillis) + Math.max(0, ownMillis);
  }

  @Override
  public OptionalLong arrivedMillis() {
    return caller.arrivedMillis();
  }

  /** Ends the relayed request with no answer. Returns false if it was over already. */
  boolean end() {
    boolean isFirst = isOver.compareAndSet(false, true);
    if (isFirst) {
      freeRoom.run();
    }
    return isFirst;
  }

  /** A failure with a position is a result, which an operation's record keeps for all copies. */
  private boolean refusesOneCopy(Reply reply) {
    return reply.hasFailure() && (reply.getPosition() == 0 || request.isSessionless());
  }

  private boolean mayTryAgainAfter(Reply reply) {
    ErrorCode code = reply.getFailure().getCode();
    return !isOverdue(clock.monotonicMillis())
        && (code == ErrorCode.NO_QUORUM || (code == ErrorCode.OUTCOME_UNKNOWN && copyLost()));
  }

  private int waitMillis() {
    return request.waitMillis();
  }
}
