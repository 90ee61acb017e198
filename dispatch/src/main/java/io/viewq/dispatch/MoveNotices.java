package io.viewq.dispatch;

import io.viewq.dispatch.tasks.Instruction;
import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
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
 */
final class MoveNotices {
  /** A limited request must be ordered within this time of its sender's last entry. */
  static final long NOTICE_MILLIS = 1_500;

  /** A move's sender needs two round trips after its notice, and slow disks take 4 s for each. */
  static final long WINDOW_MILLIS = 8_000 - NOTICE_MILLIS;

  private static final int MOST_NOTICES = 256;

  /** The expiry of a copy that must do nothing. */
  private static final long EXPIRED = 0;

  private record Notice(String zone, Write move, long opensMillis) {
    long closesMillis() {
      return opensMillis + WINDOW_MILLIS;
    }

    boolean isOpenAt(long millis) {
      return opensMillis < millis && millis <= closesMillis();
    }
  }

  private final StateMachine state;
  private final Queue<Notice> notices = new ArrayDeque<>();

  /** Until then, the window of a notice that this replica has not kept may be open. */
  private long unsureUntilMillis = Long.MIN_VALUE;

  MoveNotices(StateMachine state) {
    this.state = state;
    if (state.checkpoint().index() > 0) {
      noteMissedEntries();
    }
  }

  /** Must hear when the state has come from a store, which keeps no notices. */
  void noteMissedEntries() {
    unsureUntilMillis = appliedMillis() + NOTICE_MILLIS + WINDOW_MILLIS;
  }

  /** Must hear of each write that had expired, and that its session would otherwise have taken. */
  void noteExpired(Ordered.Operation copy) {
    if (copy.terms().expiresMillis() != EXPIRED
        || !(copy.instruction() instanceof Instruction.Other(Write write))
        || !isMove(write)) {
      return;
    }
    notices.removeIf(notice -> notice.closesMillis() < appliedMillis());
    if (notices.size() == MOST_NOTICES) {
      noteMissedEntries();
    } else {
      Write move = write.toBuilder().setSession(copy.session()).setSeq(copy.seq()).build();
      notices.add(new Notice(copy.zone(), move, appliedMillis() + NOTICE_MILLIS));
    }
  }

  /** Returns the latest time at which a copy that is sent now may take effect. */
  long latestMillisFor(Request request) {
    long appliedMillis = appliedMillis();
    if (needsNotice(request)) {
      return noticesOf(request)
          .filter(notice -> notice.isOpenAt(appliedMillis))
          .mapToLong(Notice::closesMillis)
          .reduce(EXPIRED, Math::max);
    } else if (!isLimited(request)) {
      return Long.MAX_VALUE;
    }
    return appliedMillis <= unsureUntilMillis
        ? EXPIRED
        : noticesAgainst(request)
            .mapToLong(Notice::opensMillis)
            .reduce(appliedMillis + NOTICE_MILLIS, Math::min);
  }

  /** Whether a copy that was ordered at about that time would be of no use. */
  boolean mustWait(Request request, long nowMillis) {
    if (needsNotice(request)) {
      return noticesOf(request).anyMatch(notice -> nowMillis <= notice.opensMillis())
          && noticesOf(request).noneMatch(notice -> notice.isOpenAt(nowMillis));
    }
    return isLimited(request)
        && (nowMillis <= unsureUntilMillis
            || noticesAgainst(request).anyMatch(notice -> notice.isOpenAt(nowMillis)));
  }

  /** A request lacks a bearer only in a cluster that has no tokens. */
  private boolean needsNotice(Request request) {
    return request.hasBearer() && isMove(request.getWrite()) && isNewAtFirstLevel(request);
  }

  private boolean isLimited(Request request) {
    Write write = request.getWrite();
    return write.hasOnlyFrom() && !write.getUpdate().hasWhere() && isNewAtFirstLevel(request);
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

  private static boolean isMove(Write write) {
    return write.getUpdate().hasWhere()
        && write.getUpdate().hasQueue()
        && (!write.hasOnlyFrom()
            || Ownership.covers(write.getOnlyFrom(), write.getUpdate().getWhere()));
  }
}
