package io.viewq.service;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.state.Refusals;
import io.viewq.state.StateMachine;
import io.viewq.state.tasks.EndingLeases;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers the holders' commands that the disks have no room for. Such refusals can go on for hours,
 * and an ordinary one stops all of its group's requeues. So this first sees to it that the sender's
 * own leases outlast its next try, and then gives a refusal that only delays them. A command that
 * is no holder's delays none.
 *
 * <p>It keeps all leases of the worker, whose commands for other tasks may be waiting behind the
 * refused one. {@link Admission} bounds it.
 */
final class RefusedHolders {
  /**
   * A replica's word that the sender's leases outlast its next try, so that requeues need not stop.
   */
  static final Reply REFUSED_WITH_LEASES_KEPT =
      Replies.because(
          FailureCause.LEASES_KEPT,
          Replies.retryAfter(
              500,
              ErrorCode.OVERLOADED,
              "The disks are nearly full, so work is slowed until space comes back. Retry the same ID"
                  + " within 5 seconds."));

  /** The same, if the command acts on no task that its sender may hold. */
  static final Reply REFUSED_WITHOUT_A_CLAIM =
      Replies.because(
          FailureCause.NO_CLAIM_CONCERNED,
          Replies.retryAfter(
              500,
              ErrorCode.OVERLOADED,
              "The disks are nearly full, so work is slowed until space comes back. Retry the same ID"
                  + " later."));

  private record AwaitingNotices(Call call, long lastTag) {}

  private final StateMachine state;
  private final SentMessages sentMessages;
  private final BarrierReads reads;
  private final DiskGate disk;
  private final LongSupplier groupMillis;
  private final Queue<AwaitingNotices> awaiting = new ArrayDeque<>();

  /** The tags of the notices in flight, by their claims' tokens. */
  private final Map<Long, Long> noticeTags = new HashMap<>();

  RefusedHolders(
      StateMachine state,
      SentMessages sentMessages,
      BarrierReads reads,
      DiskGate disk,
      LongSupplier groupMillis) {
    this.state = state;
    this.sentMessages = sentMessages;
    this.reads = reads;
    this.disk = disk;
    this.groupMillis = groupMillis;
  }

  /** It judges behind a barrier, since a replica that lags may not know of the claim yet. */
  void refuse(Call call) {
    reads.add(call, () -> refuseOrSendNotices(call));
  }

  void answerThoseNoticed() {
    if (!noticeTags.isEmpty()) {
      noticeTags.values().removeIf(sentMessages::hasEnded);
    }
    while (!awaiting.isEmpty() && sentMessages.hasEnded(awaiting.element().lastTag())) {
      Call call = awaiting.remove().call();
      reads.addPassed(call, () -> refusalGiven(endingLeasesOf(call)));
    }
  }

  void giveUp(Predicate<Call> hopeless) {
    Call.giveUpIn(awaiting, AwaitingNotices::call, hopeless);
  }

  private @Nullable Reply refuseOrSendNotices(Call call) {
    EndingLeases ending = endingLeasesOf(call);
    if (ending.toBeRequeued().isEmpty() || !disk.admitsSlight()) {
      return refusalGiven(ending);
    }
    long lastTag = 0;
    for (var hold : ending.toBeRequeued()) {
      long tag =
          noticeTags.computeIfAbsent(
              hold.token(), _ -> sentMessages.sendLeaseNotice(call.zone(), hold));
      lastTag = Math.max(lastTag, tag);
    }
    awaiting.add(new AwaitingNotices(call, lastTag));
    return null;
  }

  private EndingLeases endingLeasesOf(Call call) {
    return state
        .forecasts()
        .endingLeasesOfSender(call.request().request(), groupMillis.getAsLong());
  }

  private static Reply refusalGiven(EndingLeases ending) {
    if (!ending.isHolder()) {
      return REFUSED_WITHOUT_A_CLAIM;
    }
    return ending.isEmpty() ? REFUSED_WITH_LEASES_KEPT : Refusals.DISK_RESERVE_USED;
  }
}
