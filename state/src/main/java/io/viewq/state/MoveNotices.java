package io.viewq.state;

import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import io.viewq.state.tasks.Instruction;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Keeps a token that is limited to some queues from getting a task as an {@code update} with {@code
 * where} moves it out of them. This is needed only at level 1, where replicas overlook such a move.
 * The sender of the token's request {@linkplain Ownership#toLog checks in their place}, so no move
 * that it has not heard of may be ordered ahead of that request.
 *
 * <p>A move is therefore announced by a <em>notice</em>, which is a copy that has expired and does
 * nothing under any release. The move itself may be ordered only in a <em>window</em> that opens
 * {@link #NOTICE_MILLIS} later. A limited request expires before any window can open for a move
 * that its sender has not seen begin. All times are the elapsed times of entries, so no clock need
 * be right.
 *
 * <p>In a slow group no request is ordered that soon. There an expired copy of a limited request
 * first makes a <em>reservation</em>: no window that is announced behind it opens for {@link
 * #SLOW_MILLIS}. Nobody reserves while a move is waiting, so they take turns.
 */
public final class MoveNotices {
  /** A limited request must be ordered within this time of its sender's last entry. */
  public static final long NOTICE_MILLIS = 1_500;

  /** A move's sender needs two round trips after its notice. */
  static final long WINDOW_MILLIS = 4_000 - NOTICE_MILLIS;

  /**
   * How long a reservation lasts, or a slow group's notice. Slow disks take 4 s for a round trip.
   */
  private static final long SLOW_MILLIS = 8_000;

  private static final int MOST_NOTICES = 256;

  /** The expiry of a copy that must do nothing. */
  private static final long EXPIRED = 0;

  /** The same, from a sender that finds its group slow. */
  static final long EXPIRED_AND_SLOW = 1;

  private record Notice(String zone, Write move, long opensMillis, long closesMillis) {
    boolean isOpenAt(long millis) {
      return opensMillis < millis && millis <= closesMillis();
    }
  }

  private final StateMachine state;
  private final Queue<Notice> notices = new ArrayDeque<>();

  /** Until then, the window of a notice that this replica has not kept may be open. */
  private long unsureUntilMillis = Long.MIN_VALUE;

  /** The end of the reservations that this replica has seen. It may rely on only those. */
  private long reservedUntilMillis = Long.MIN_VALUE;

  /** The end of any that it has missed. Its moves must respect those too. */
  private long mayBeReservedUntilMillis = Long.MIN_VALUE;

  private boolean isSlow;

  public MoveNotices(StateMachine state) {
    this.state = state;
    if (state.checkpoint().index() > 0) {
      noteMissedEntries();
    }
  }

  /** Must hear when the state has come from a store, which keeps no notices. */
  public void noteMissedEntries() {
    unsureUntilMillis = appliedMillis() + SLOW_MILLIS;
    mayBeReservedUntilMillis = unsureUntilMillis;
  }

  /**
   * Takes how long the latest entry took to be delivered. A copy may need as long to be ordered.
   */
  public void noteLag(long millis) {
    isSlow = 2 * millis > NOTICE_MILLIS;
  }

  /** Must hear of each write that had expired, and that its session would otherwise have taken. */
  public void noteExpired(Ordered.Operation copy) {
    long expiry = copy.terms().expiresMillis();
    if (expiry > EXPIRED_AND_SLOW
        || !(copy.instruction() instanceof Instruction.Other(Write write))) {
      return;
    }
    if (isMove(write)) {
      addNotice(copy, write, expiry == EXPIRED ? NOTICE_MILLIS + WINDOW_MILLIS : SLOW_MILLIS);
    } else if (expiry == EXPIRED_AND_SLOW && isLimited(write)) {
      reservedUntilMillis = appliedMillis() + SLOW_MILLIS;
    }
  }

  private void addNotice(Ordered.Operation copy, Write write, long lifeMillis) {
    notices.removeIf(notice -> notice.closesMillis() < appliedMillis());
    if (notices.size() == MOST_NOTICES) {
      unsureUntilMillis = appliedMillis() + SLOW_MILLIS;
    } else {
      Write move = write.toBuilder().setSession(copy.session()).setSeq(copy.seq()).build();
      long opensMillis = earliestOpeningMillis();
      notices.add(new Notice(copy.zone(), move, opensMillis, appliedMillis() + lifeMillis));
    }
  }

  /** Returns the latest time at which a copy that is sent now may take effect. */
  public long latestMillisFor(Request request, long nowMillis) {
    long appliedMillis = appliedMillis();
    if (needsNotice(request)) {
      return noticesOf(request)
          .filter(
              notice -> notice.isOpenAt(appliedMillis) && appliedMillis > mayBeReservedUntilMillis)
          .mapToLong(Notice::closesMillis)
          .reduce(isSlow ? EXPIRED_AND_SLOW : EXPIRED, Math::max);
    } else if (!isLimited(request)) {
      return Long.MAX_VALUE;
    } else if (isSlow && reservedUntilMillis <= nowMillis && !isAnyMoveWaiting()) {
      return EXPIRED_AND_SLOW;
    }
    return isUnsureOf(request, appliedMillis)
        ? EXPIRED
        : noticesAgainst(request)
            .mapToLong(Notice::opensMillis)
            .reduce(earliestOpeningMillis(), Math::min);
  }

  /** Whether a copy that was ordered at about that time would be of no use. */
  public boolean mustWait(Request request, long nowMillis) {
    if (needsNotice(request)) {
      return nowMillis <= mayBeReservedUntilMillis
          || (noticesOf(request).anyMatch(notice -> nowMillis <= notice.opensMillis())
              && noticesOf(request).noneMatch(notice -> notice.isOpenAt(nowMillis)));
    }
    return isLimited(request)
        && (isUnsureOf(request, nowMillis)
            || noticesAgainst(request).anyMatch(notice -> notice.isOpenAt(nowMillis)));
  }

  /** Returns when the window of a notice that is yet to be applied here can open. */
  private long earliestOpeningMillis() {
    return Math.max(appliedMillis() + NOTICE_MILLIS, reservedUntilMillis);
  }

  /** No unheard move matters to a request that is logged as one to refuse. */
  private boolean isUnsureOf(Request limited, long millis) {
    return millis <= unsureUntilMillis && state.toLog(limited).equals(limited);
  }

  private boolean isAnyMoveWaiting() {
    return notices.stream()
        .anyMatch(
            it ->
                it.closesMillis() >= appliedMillis()
                    && !state.forecasts().isDone(it.zone(), it.move()));
  }

  /** A request lacks a bearer only in a cluster that has no tokens. */
  private boolean needsNotice(Request request) {
    return request.hasBearer() && isMove(request.getWrite()) && isNewAtFirstLevel(request);
  }

  private boolean isLimited(Request request) {
    return isLimited(request.getWrite()) && isNewAtFirstLevel(request);
  }

  static boolean isLimited(Write write) {
    return write.hasOnlyFrom() && !write.getUpdate().hasWhere();
  }

  private boolean isNewAtFirstLevel(Request request) {
    return state.level().isFirst()
        && !state.forecasts().isDone(request.getZone(), request.getWrite());
  }

  private Stream<Notice> noticesOf(Request request) {
    Write write = request.getWrite();
    return noticesIn(request.getZone())
        .filter(
            notice ->
                notice.move().getSeq() == write.getSeq()
                    && notice.move().getSession().equals(write.getSession())
                    && notice.move().getUpdate().getQueue().equals(write.getUpdate().getQueue()));
  }

  /** Returns those of the moves that may yet begin, and lead out of the request's queues. */
  private Stream<Notice> noticesAgainst(Request limited) {
    return noticesIn(limited.getZone())
        .filter(notice -> !state.forecasts().isDone(notice.zone(), notice.move()))
        .filter(notice -> leadsOutOf(limited.getWrite().getOnlyFrom(), notice.move().getUpdate()));
  }

  private static boolean leadsOutOf(QueueSet queues, Update move) {
    return (!move.getWhere().hasQueue() || Ownership.covers(queues, move.getWhere()))
        && !Ownership.covers(queues, move.getQueue());
  }

  private Stream<Notice> noticesIn(String zone) {
    return notices.stream()
        .filter(notice -> notice.zone().equals(zone) && notice.closesMillis() >= appliedMillis());
  }

  private long appliedMillis() {
    return state.checkpoint().elapsedMillis();
  }

  static boolean isMove(Write write) {
    return write.getUpdate().hasWhere()
        && write.getUpdate().hasQueue()
        && (!write.hasOnlyFrom()
            || Ownership.covers(write.getOnlyFrom(), write.getUpdate().getWhere()));
  }
}
