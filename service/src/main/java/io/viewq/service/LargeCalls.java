package io.viewq.service;

import io.viewq.state.OwnedZones;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has large calls take turns with those of the node's other groups, before they are multicast.
 *
 * <p>A batch of tasks first waits for the {@link BulkPace}. Then any call that moves many bytes
 * waits for memory. Every replica copies such a call's payloads a dozen times, whether it admitted
 * the call or not, so a few at once make garbage faster than it can be collected. The two queues
 * are apart so that a large claim does not wait for a load.
 */
final class LargeCalls {
  private final AnswerSizes answerSizes;
  private final BulkPace pace;
  private final OwnedZones zones;
  private final PoolQueue batches;
  private final PoolQueue bytes;

  /** For the last two, see {@link PoolQueue#PoolQueue}. */
  LargeCalls(
      OwnedZones zones,
      AnswerSizes answerSizes,
      RequestMemory memory,
      Predicate<Call> mayLeave,
      Runnable wake) {
    this.answerSizes = answerSizes;
    this.pace = memory.bulkPace();
    this.zones = zones;
    this.batches =
        new PoolQueue(pace.inFlight, call -> call.isBatch() ? call.work() : 0, mayLeave, wake);
    this.bytes = new PoolQueue(memory.largeInFlight, this::bytesOf, mayLeave, wake);
  }

  /** Returns whether the call may go now. If not, {@link #poll} returns it when it may. */
  boolean offer(Call call, long nowMillis) {
    if (call.isBatch()) {
      batches.add(call, nowMillis); // Even if there is room, the small calls at hand go first.
      return false;
    }
    return batches.offer(call, nowMillis) && bytes.offer(call, nowMillis);
  }

  /** For the times, see {@link SessionQueue#remove}. */
  @Nullable Call poll(long nowMillis, long resumedMillis) {
    while (true) {
      Call call = bytes.poll(nowMillis, resumedMillis);
      if (call != null) {
        return call;
      }
      call = batches.poll(nowMillis, resumedMillis);
      if (call == null || bytes.offer(call, nowMillis)) {
        return call;
      }
    }
  }

  /** Returns the lane in which a request would wait for its session's batches, if any. */
  @Nullable SessionQueue laneOf(Call call) {
    return batches.laneOf(call);
  }

  /** See {@link FairQueue#hasOthersLike}. */
  boolean hasOthersLike(Call call) {
    return call.isBulky() && (batches.hasOthersLike(call) || bytes.hasOthersLike(call));
  }

  /** Like {@link #end}, for a call that every replica now has to apply. */
  void delivered(Call call, long nowMillis) {
    if (call.isBatch()) {
      pace.delivered(call.work(), zones.share().site().isEmpty(), nowMillis);
    }
    end(call);
  }

  /** See {@link PoolQueue#end}. */
  void end(Call call) {
    batches.end(call);
    bytes.end(call);
  }

  void endPauses(long nowMillis) {
    pace.endPauses(nowMillis);
  }

  /** See {@link PoolQueue#endIdleTurn}. */
  void endIdleTurn(boolean isServing) {
    batches.endIdleTurn(isServing);
    bytes.endIdleTurn(isServing);
  }

  void removeIf(Predicate<Call> matches, Consumer<Call> removed) {
    bytes.removeIf(matches, removed);
    batches.removeIf(matches, removed);
  }

  void close() {
    batches.close();
    bytes.close();
  }

  /** Returns 0 for a small call. */
  private int bytesOf(Call call) {
    int size = call.size() + answerSizes.expectedFor(call.request());
    return size > RequestMemory.SMALL_BYTES ? size : 0;
  }
}
