package io.viewq.service;

import io.viewq.group.Clock;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.rows.Name;
import io.viewq.state.Refusals;
import io.viewq.state.StateMachine;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers calls from this replica's state, behind a barrier, if there is room to send the answer.
 */
final class LocalAnswers {
  private final StateMachine state;
  private final BarrierReads reads;
  private final AnswerSizes answerSizes;
  private final FetchingCalls fetching;
  private final Clock clock;
  private final LongSupplier groupMillis;
  private final Feeds feeds;
  private final ZoneLoads loads = new ZoneLoads();

  LocalAnswers(
      StateMachine state,
      BarrierReads reads,
      WaitingReaders readers,
      AnswerSizes answerSizes,
      FetchingCalls fetching,
      Clock clock,
      LongSupplier groupMillis) {
    this.state = state;
    this.reads = reads;
    this.answerSizes = answerSizes;
    this.fetching = fetching;
    this.clock = clock;
    this.groupMillis = groupMillis;
    this.feeds =
        new Feeds(
            reads,
            readers,
            clock,
            (call, page) ->
                answerIfRoom(call, () -> state.replies().read(page, groupMillis.getAsLong())));
  }

  /** Counts any sender's write towards its zone's load, which reads report. */
  void countWrite(Name zone) {
    loads.count(zone, state.checkpoint().timeMillis());
  }

  void beginRead(Call call) {
    Request request = call.request().request();
    if (request.hasReadEvents()) {
      feeds.begin(call);
    } else if (request.hasListQueues()) {
      reads.add(call, () -> listQueues(call));
    } else {
      fetching.add(
          call,
          _ ->
              answerLater(
                  call,
                  () ->
                      loads.addedTo(
                          state.replies().read(request, groupMillis.getAsLong()),
                          groupMillis.getAsLong())));
    }
  }

  private @Nullable Reply listQueues(Call call) {
    Reply counted =
        answerIfRoom(
            call, () -> state.replies().read(call.request().request(), groupMillis.getAsLong()));
    return counted.hasQueues()
        ? new QueueWaits(call, counted, reads, clock, queue -> describe(call.zone(), queue)).get()
        : counted;
  }

  private QueueInfo describe(String zone, String queue) {
    Request read =
        Request.newBuilder()
            .setZone(zone)
            .setGetQueue(GetQueue.newBuilder().setQueue(queue))
            .build();
    return state.replies().read(read, groupMillis.getAsLong()).getQueue();
  }

  /** Builds the answer behind a barrier, if by then there is room to send it. */
  void answerLater(Call call, Supplier<Reply> answer) {
    reads.add(call, () -> answerIfRoom(call, answer));
  }

  private Reply answerIfRoom(Call call, Supplier<Reply> answer) {
    if (lacksRoomForAnswer(call)) {
      return call.isRead() ? Refusals.OVERLOADED : Refusals.OUTCOME_UNKNOWN;
    }
    Reply reply = answer.get();
    answerSizes.answered(call.request(), reply);
    return reply;
  }

  /**
   * A write's result exists in any case, whereas other answers are built for their callers alone.
   */
  boolean lacksRoomForAnswer(Call call) {
    int bytes = call.request().isWrite() ? 0 : answerSizes.expectedFor(call.request());
    return bytes > RequestMemory.SMALL_BYTES && !call.hasRoomFor(bytes);
  }
}
