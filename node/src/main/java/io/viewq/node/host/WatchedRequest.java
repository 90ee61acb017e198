package io.viewq.node.host;

import io.viewq.api.backend.RoutingRefusals;
import io.viewq.loop.Alarms;
import io.viewq.loop.Alarms.Alarm;
import io.viewq.protocol.Replies;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a request's caller and its dispatcher, and answers if that does not. A dispatcher
 * keeps deadlines too, but only from when it sees a request, and not while a full or stalled disk
 * blocks its thread. Any thread may call it.
 */
final class WatchedRequest implements Caller, Runnable {
  /** As in a dispatcher's own queue. */
  private static final long QUEUED_MILLIS = 3_000;

  /**
   * Later than a dispatcher's own answer, and before a node that passed the request on gives up.
   */
  private static final long PATIENCE_MILLIS = 4_300;

  private static final String HELD_UP = "This node's replica of the zone's group is held up. ";
  private static final Reply WRITE_HELD_UP =
      Replies.failure(
          ErrorCode.OUTCOME_UNKNOWN,
          HELD_UP + "The request may yet be applied. Retry the same ID on another node.");
  private static final Reply READ_HELD_UP =
      Replies.retryAfter(200, ErrorCode.OVERLOADED, HELD_UP + "Ask again, or another node.");

  private final long arrivedMillis;
  private final Reply ifHeldUp;

  /** Null once answered, so that the timer's lists keep no request alive. */
  private volatile @Nullable Caller caller;

  private volatile @Nullable Alarm deadline;
  private boolean isSubmitted;
  private volatile long waitedMillis;

  private WatchedRequest(Request request, Caller caller, long nowMillis) {
    this.caller = caller;
    this.arrivedMillis = nowMillis;
    this.ifHeldUp = Requests.mayChangeState(request) ? WRITE_HELD_UP : READ_HELD_UP;
  }

  static WatchedRequest begin(Request request, Caller caller, Alarms alarms, long nowMillis) {
    WatchedRequest watched = new WatchedRequest(request, caller, nowMillis);
    long limitMillis = Requests.waitMillis(request) + PATIENCE_MILLIS;
    watched.deadline = alarms.set(limitMillis, watched);
    return watched;
  }

  /** Returns whether the request may go to the dispatcher now. If not, it has been refused. */
  boolean submit(long nowMillis) {
    if (nowMillis - arrivedMillis >= QUEUED_MILLIS) {
      reply(RoutingRefusals.OVERLOADED);
    }
    synchronized (this) {
      Caller present = caller;
      isSubmitted = present != null;
      waitedMillis = nowMillis - arrivedMillis + (present == null ? 0 : present.waitedMillis());
      return isSubmitted;
    }
  }

  /** Ends the watch, and returns the caller unless that has been answered or handed over. */
  synchronized @Nullable Caller release() {
    Caller released = caller;
    caller = null;
    stopTimer();
    return released;
  }

  @Override
  public void reply(Reply reply) {
    Caller released = release();
    if (released != null) {
      released.reply(reply);
    }
  }

  @Override
  public boolean isGone() {
    Caller present = caller;
    boolean isGone = present == null || present.isGone();
    if (isGone) {
      stopTimer(); // The dispatcher may now drop the request without a word.
    }
    return isGone;
  }

  @Override
  public long waitedMillis() {
    return waitedMillis;
  }

  @Override
  public OptionalLong arrivedMillis() {
    Caller present = caller;
    return present == null ? OptionalLong.empty() : present.arrivedMillis();
  }

  @Override
  public boolean hasRoomFor(int replyBytes) {
    Caller present = caller;
    return present != null && present.hasRoomFor(replyBytes);
  }

  /** Runs at the deadline. */
  @Override
  public void run() {
    Caller released;
    Reply answer;
    synchronized (this) {
      released = release();
      answer = isSubmitted ? ifHeldUp : RoutingRefusals.OVERLOADED;
    }
    if (released != null) {
      released.reply(answer);
    }
  }

  private void stopTimer() {
    Alarm alarm = deadline;
    if (alarm != null) {
      alarm.cancel();
    }
  }
}
