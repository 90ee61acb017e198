package io.viewq.service;

import io.viewq.group.Invariant;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Refusals;
import io.viewq.state.tasks.UnusedIdsHint;
import io.viewq.state.validation.ValidRequest;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One admitted request. Being answered and being over are apart: a request that has timed out may
 * still be held by the group, and counts against its budget until it is not.
 */
final class Call {
  /** How long after its wait a call is given up: four seconds, less time for a tick to notice. */
  private static final long PATIENCE_MILLIS = 4_000 - 2 * Dispatcher.TICK_MILLIS;

  /** An enqueue of less work than this is a device's, or is little for the replicas. */
  private static final int LEAST_BATCH_WORK = 32;

  /** A large request may need time to reach the sequencer, or no copy would ever be in time. */
  private static final int LEAST_BYTES_PER_MILLI = 100;

  private final ValidRequest valid;
  private final Caller caller;
  private final Admission admission;
  private final long waitEndMillis;
  private final long waitedMillis;
  private final long askedMillis;

  private final int work;
  private long copyExpiryMillis = Long.MIN_VALUE;
  private @Nullable UnusedIdsHint unusedIds;
  private int waitsForJobs;
  private boolean multicast;
  private boolean answered;
  private boolean over;

  Call(ValidRequest valid, Caller caller, Admission admission, long nowMillis) {
    this(valid, caller, admission, nowMillis, caller.waitedMillisAt(nowMillis));
  }

  private Call(
      ValidRequest valid, Caller caller, Admission admission, long nowMillis, long waitedMillis) {
    this.valid = valid;
    this.caller = caller;
    this.admission = admission;
    this.waitEndMillis = nowMillis + Requests.waitMillis(request());
    this.waitedMillis = waitedMillis;
    this.askedMillis = nowMillis - waitedMillis;
    this.work = Requests.work(request());
    admission.take(request());
  }

  static boolean isWaitingClaim(Request request) {
    return request.getWrite().hasClaim() && request.getWrite().getWaitMs() > 0;
  }

  /** Whether it is a claim or a read of events that may stay for as long as it asks to. */
  static boolean waits(Request request) {
    return Requests.waitMillis(request) > 0;
  }

  static boolean isRead(Request request) {
    return !Requests.mayChangeState(request);
  }

  /** Gives up the hopeless calls in a queue, and keeps the rest in their order. */
  static <T> void giveUpIn(Queue<T> queue, Function<T, Call> callOf, Predicate<Call> hopeless) {

    for (int left = queue.size(); left > 0; left--) {
      T item = queue.remove();
      Call call = callOf.apply(item);
      if (hopeless.test(call)) {
        call.giveUp();
      } else {
        queue.add(item);
      }
    }
  }

  ValidRequest valid() {
    return valid;
  }

  Request request() {
    return valid.request();
  }

  String zone() {
    return request().getZone();
  }

  Write write() {
    return request().getWrite();
  }

  long fingerprint() {
    return valid.fingerprint();
  }

  /** Estimates what the call costs its group, in small operations. */
  int work() {
    return work;
  }

  /** Whether it is part of a bulk load. */
  boolean isBatch() {
    return work >= LEAST_BATCH_WORK && write().getEnqueue().getTasksCount() > 1;
  }

  /** Whether it is a write whose every copy in the order costs the group's links dearly. */
  boolean isLargeWrite() {
    return request().hasWrite() && request().getSerializedSize() > RequestMemory.SMALL_BYTES;
  }

  long waitEndMillis() {
    return waitEndMillis;
  }

  /** Whether nobody is listening any more. */
  boolean isAbandoned() {
    return answered || caller.isGone();
  }

  boolean hasRoomFor(int replyBytes) {
    return replyBytes <= RequestMemory.SMALL_BYTES || caller.hasRoomFor(replyBytes);
  }

  long deadlineMillis() {
    return waitEndMillis + PATIENCE_MILLIS;
  }

  boolean isOverdue(long nowMillis) {
    return nowMillis >= deadlineMillis();
  }

  /** Returns the earliest time at which it may have reached the cluster. */
  long askedMillis() {
    return askedMillis;
  }

  /** Returns until when a copy that is sent now may be applied: while its client may be waiting. */
  long expiryMillis(long nowMillis) {
    return Math.min(deadlineMillis() - waitedMillis, nowMillis + PATIENCE_MILLIS)
        + request().getSerializedSize() / LEAST_BYTES_PER_MILLI;
  }

  /** Keeps what a rehearsal found, so that the ids need not be looked up again. */
  void setNovelty(UnusedIdsHint unusedIds) {
    this.unusedIds = unusedIds;
  }

  @Nullable UnusedIdsHint takeNovelty() {
    UnusedIdsHint taken = unusedIds;
    unusedIds = null;
    return taken;
  }

  /** Counts a copy that was deferred during a job, and returns how many came before it. */
  int countWaitForJob() {
    return waitsForJobs++;
  }

  boolean isOver() {
    return over;
  }

  boolean wasMulticast() {
    return multicast;
  }

  void markMulticast(long nowMillis) {
    multicast = true;
    copyExpiryMillis = expiryMillis(nowMillis);
  }

  void markDelivered() {
    copyExpiryMillis = Long.MIN_VALUE;
  }

  /** Whether its latest copy could still take a place in the order. */
  boolean hasLiveCopy(long nowMillis) {
    return nowMillis < copyExpiryMillis;
  }

  /** Answers without a result. Only a request that never left may be told "not applied". */
  void answerUndecided() {
    answer(multicast ? Refusals.OUTCOME_UNKNOWN : Refusals.NO_QUORUM);
  }

  /** Ends the call with this reply, unless it has had one. */
  void finish(Reply reply) {
    end();
    answer(reply);
  }

  /** Ends the call without a result. */
  void giveUp() {
    end();
    answerUndecided();
  }

  /** Ends a call that will not be sent. Only one that never left may be told "not applied". */
  void refuse(Reply refusal) {
    finish(multicast ? Refusals.OUTCOME_UNKNOWN : refusal);
  }

  /** Ends a waiting claim, none of whose copies is in flight, and leaves its answer to another. */
  void passTo(BiConsumer<ValidRequest, Caller> other, long nowMillis) {
    end();
    if (!isAbandoned()) {
      other.accept(valid.waitingUntil(waitEndMillis, nowMillis), caller);
    }
  }

  /**
   * Ends a call that was never sent, so that no other waits behind it, and returns one with the
   * same deadline that has only to be answered.
   */
  Call withdraw() {
    end();
    return new Call(valid, caller, admission, askedMillis + waitedMillis, waitedMillis);
  }

  /** Ends the call without an answer. */
  void end() {
    Invariant.check(!over, "a call ended twice");
    stopAwaiting();
    over = true;
    admission.giveBack(request());
  }

  private void answer(Reply reply) {
    if (!answered) {
      stopAwaiting();
      answered = true;
      caller.reply(reply);
    }
  }

  /** Call it just before the call is answered or ended. Whichever comes first counts. */
  private void stopAwaiting() {
    if (!answered && !over) {
      admission.stopAwaiting(request());
    }
  }
}
