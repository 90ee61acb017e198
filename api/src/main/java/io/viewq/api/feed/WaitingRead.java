package io.viewq.api.feed;

import io.viewq.group.Clock;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.Replies;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.service.ForwardingCaller;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the place of a read of events that waits, be it for one zone or for many. A wait can be
 * sent to one replica after another, and each would take {@code now} for its own present. So a read
 * without a cursor first gets one, without waiting.
 *
 * <p>A cursor also expires with other zones' events. So a long wait is made of several, each well
 * within {@code keep_events}.
 */
public final class WaitingRead implements ForwardingCaller {
  private static final int WAITS_PER_KEEP = 4;

  private final Request request;
  private final Caller caller;
  private final BiConsumer<Request, Caller> feed;
  private final Clock clock;
  private final long longestWaitMillis;
  private final long endMillis;

  /** The last empty page. */
  private volatile @Nullable Reply last;

  private volatile long waitMillis;

  public WaitingRead(
      Request request,
      Caller caller,
      BiConsumer<Request, Caller> feed,
      Duration keepEvents,
      Clock clock) {
    this.request = request;
    this.caller = caller;
    this.feed = feed;
    this.clock = clock;
    this.longestWaitMillis = keepEvents.toMillis() / WAITS_PER_KEEP;
    this.endMillis = clock.monotonicMillis() + Requests.waitMillis(request);
  }

  public void begin() {
    ask(
        request.getReadEvents().toBuilder(),
        Requests.lacksCursor(request) ? 0 : Requests.waitMillis(request));
  }

  @Override
  public void reply(Reply reply) {
    EventPage page = reply.getEvents();
    Reply before = last;
    long leftMillis = endMillis - clock.monotonicMillis();
    if (before != null
        && Replies.asksForRetry(reply.getFailure().getCode())
        && Requests.lacksCursor(request)) {
      // The reader would retry without a cursor.
      caller.reply(
          before.toBuilder().setEvents(before.getEvents().toBuilder().setMore(true)).build());
    } else if (!reply.hasEvents()
        || EncodedEvents.countIn(page) > 0
        || leftMillis <= 0
        || (waitMillis > 0 && page.getUnavailableGroupsCount() > 0)) {
      caller.reply(reply);
    } else {
      last = reply;
      ask(request.getReadEvents().toBuilder().setAfter(page.getNext()), leftMillis);
    }
  }

  @Override
  public Caller caller() {
    return caller;
  }

  private void ask(ReadEvents.Builder read, long leftMillis) {
    waitMillis = Math.min(leftMillis, longestWaitMillis);
    feed.accept(request.toBuilder().setReadEvents(read.setWaitMs((int) waitMillis)).build(), this);
  }
}
