package io.viewq.node.standby;

import io.viewq.group.NodeId;
import io.viewq.loop.SharedBudget;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** One copy's way to its sources. It has one request under way at most, and sizes each. */
final class CopyLink {
  /** A copy that keeps up asks for little, so that all of them together can ask at once. */
  private static final int LEAST_BYTES = 32 << 10;

  private static final int LOCAL_BYTES = 1 << 20;
  private static final int GROWTH = 4;
  private static final double BEST_COMPRESSION = 8;

  /**
   * What the copies of one site share.
   *
   * @param memory bounds what all of the node's copies have asked for
   * @param receivedBytes counts what has crossed the uplink
   */
  record Shared(
      StandbyCalls calls,
      Keepers keepers,
      UplinkBudget budget,
      SharedBudget memory,
      LongAdder receivedBytes,
      Runnable onAnswer) {}

  /** A node to pull from: a replica at the site, or another keeper. */
  record Source(NodeId node, boolean isAtSite) {}

  private final int group;
  private final Shared shared;
  private boolean isAsking;
  private boolean wasFull;
  private int lastBytes;
  private double compression = 1;

  CopyLink(int group, Shared shared) {
    this.group = group;
    this.shared = shared;
  }

  boolean isAsking() {
    return isAsking;
  }

  /**
   * Sends a request, unless it must wait for the uplink or for memory.
   *
   * @param request takes the size to ask for
   * @return whether it has been sent
   */
  boolean tryToAsk(
      Source source,
      boolean isSnapshot,
      IntFunction<StandbyMessage> request,
      Consumer<StandbyMessage> done) {
    UplinkBudget budget = shared.budget();
    long mostBytes =
        source.isAtSite() ? (long) (budget.requestBytes(isSnapshot) * compression) : LOCAL_BYTES;
    long wantedBytes = isSnapshot ? mostBytes : Math.max(LEAST_BYTES, (long) GROWTH * lastBytes);
    int askedBytes = Math.clamp(Math.min(wantedBytes, mostBytes), 1, StandbyCodec.MAX_ASKED_BYTES);
    if ((source.isAtSite() && !budget.allows(isSnapshot)) || !shared.memory().tryTake(askedBytes)) {
      return false;
    }
    isAsking = true;
    long reservedBytes = (long) ((wasFull || isSnapshot ? askedBytes : lastBytes) / compression);
    Consumer<StandbyCalls.Answered> take =
        answered -> {
          isAsking = false;
          shared.memory().giveBack(askedBytes);
          lastBytes = answered.plainBytes();
          wasFull = lastBytes >= askedBytes;
          if (source.isAtSite()) {
            // Any part of an answer that was cut off may have crossed the uplink.
            budget.settle(
                isSnapshot,
                reservedBytes,
                answered.linkBytes() > 0 ? answered.linkBytes() : reservedBytes);
            count(answered);
          }
          done.accept(answered.answer());
          shared.onAnswer().run();
        };
    if (source.isAtSite()) {
      budget.reserve(isSnapshot, reservedBytes);
      shared
          .calls()
          .callAcrossUplink(
              source.node(), group, budget.paceBytesPerSecond(), request.apply(askedBytes), take);
    } else {
      shared.calls().call(source.node(), request.apply(askedBytes), take);
    }
    return true;
  }

  /** Whether the last answer had as much as was asked for, so that the source has more. */
  boolean wasFull() {
    return wasFull;
  }

  private void count(StandbyCalls.Answered answered) {
    if (answered.linkBytes() > 0) {
      shared.keepers().noteSiteAnswered();
      shared.receivedBytes().add(answered.linkBytes());
      compression =
          Math.clamp((double) answered.plainBytes() / answered.linkBytes(), 1, BEST_COMPRESSION);
    }
  }
}
