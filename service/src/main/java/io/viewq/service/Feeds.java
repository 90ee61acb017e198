package io.viewq.service;

import io.viewq.group.Clock;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.state.events.Scope;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers this replica's reads of events. Nothing here is replicated, and nothing is kept for a
 * reader between its requests, so a slow or absent one costs nobody anything.
 *
 * <p>Readers take an empty page to mean that they have caught up. So a read that has only passed
 * over other zones' events goes on, in turns with other reads, and an empty answer has a barrier
 * behind it. One that a new event has woken needs none, as that event was delivered.
 */
final class Feeds {
  /** A read goes on passing over other zones' events for this long after its wait. */
  private static final long SCAN_MILLIS = 2_000;

  /** The same for a group's part of a page, for which its node does not wait long. */
  private static final long PART_SCAN_MILLIS = 200;

  private final BarrierReads reads;
  private final WaitingReaders waiting;
  private final Clock clock;
  private final BiFunction<Call, Request, Reply> read;

  /** Takes what answers a call with a page from the present state. */
  Feeds(
      BarrierReads reads,
      WaitingReaders waiting,
      Clock clock,
      BiFunction<Call, Request, Reply> read) {
    this.reads = reads;
    this.waiting = waiting;
    this.clock = clock;
    this.read = read;
  }

  void begin(Call call) {
    Reader reader = new Reader(call);
    if (reader.scope.isPrefix() && call.waits()) {
      reader.wake(); // A node asks a group to wait only just after it has read it behind a barrier.
    } else {
      reader.readBehindBarrier();
    }
  }

  private final class Reader implements WaitingReaders.Reader {
    private final Call call;
    private final Scope scope;
    private Request request;
    private boolean mayWait = true;

    /** Once a read from the oldest event has passed over other zones' events: where it stands. */
    private String start = "";

    Reader(Call call) {
      this.call = call;
      this.scope = Scope.of(call.request().request());
      this.request = call.request().request();
    }

    @Override
    public Call call() {
      return call;
    }

    @Override
    public void wake() {
      reads.addPassed(call, () -> answer(/* isCurrent= */ false));
    }

    @Override
    public void endWait() {
      mayWait = false;
      readBehindBarrier();
    }

    void readBehindBarrier() {
      reads.add(call, () -> answer(/* isCurrent= */ true));
    }

    /** Returns null if the call goes on. */
    private @Nullable Reply answer(boolean isCurrent) {
      Reply reply = read.apply(call, request);
      EventPage page = reply.getEvents();
      if (!start.isEmpty() && reply.hasEvents()) {
        reply = reply.toBuilder().setEvents(page.toBuilder().setStart(start)).build();
      }
      long nowMillis = clock.monotonicMillis();
      if (!isCurrent && reply.getFailure().getCode() == ErrorCode.EVENTS_EXPIRED) {
        readBehindBarrier(); // The cursor may only be ahead of this replica.
        return null;
      } else if (!reply.hasEvents()
          || EncodedEvents.countIn(page) > 0
          || page.getChildren() > request.getReadEvents().getChildren()
          || nowMillis
              >= call.waitEndMillis() + (scope.isPrefix() ? PART_SCAN_MILLIS : SCAN_MILLIS)) {
        return reply;
      }
      start = page.getStart().isEmpty() && start.isEmpty() ? "" : page.getNext();
      request =
          request.toBuilder()
              .setReadEvents(request.getReadEvents().toBuilder().setAfter(page.getNext()))
              .build();
      if (page.getMore()) {
        reads.addPassed(call, () -> answer(isCurrent));
      } else if (mayWait && nowMillis < call.waitEndMillis()) {
        waiting.park(scope, this);
      } else if (!isCurrent) {
        endWait();
      } else {
        return reply;
      }
      return null;
    }
  }
}
