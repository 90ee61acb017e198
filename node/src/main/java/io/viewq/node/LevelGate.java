package io.viewq.node;

import io.viewq.api.gather.MapCheck;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Caller;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides on requests that need a higher level than this node's map has. That map may be old, and
 * the client may have been told that the level rose, so only the directory's word makes a refusal
 * final. For any thread.
 */
final class LevelGate {
  static final int POLL_MILLIS = 10;

  /** Further requests are told at once to retry. */
  static final int MOST_WAITING = 1_000;

  private static final int RETRY_AFTER_MILLIS = 500;

  private final IntSupplier known;
  private final Supplier<BooleanSupplier> refresh;
  private final LongSupplier nowMillis;
  private final Consumer<BooleanSupplier> poller;
  private final SharedBudget waiting = new SharedBudget(MOST_WAITING);

  /**
   * @param known the level of this node's map
   * @param refresh see {@link io.viewq.api.gather.NodeMap#refresh}
   * @param poller repeats a task every {@link #POLL_MILLIS}, until it returns false
   */
  LevelGate(
      IntSupplier known,
      Supplier<BooleanSupplier> refresh,
      LongSupplier nowMillis,
      Consumer<BooleanSupplier> poller) {
    this.known = known;
    this.refresh = refresh;
    this.nowMillis = nowMillis;
    this.poller = poller;
  }

  /**
   * Runs {@code proceed} once the map has that level, or else answers the caller.
   *
   * @param feature the field or path that needs it
   */
  void pass(int level, String feature, Caller caller, Runnable proceed) {
    if (known.getAsInt() >= level) {
      proceed.run();
    } else if (!waiting.tryTake(1)) {
      caller.reply(unknown(level, feature));
    } else {
      BooleanSupplier isRefreshed = refresh.get();
      long giveUpMillis = nowMillis.getAsLong() + MapCheck.PATIENCE_MILLIS;
      poller.accept(
          () -> {
            // Read first, since the map must be as new as the answer.
            boolean isAnswered = isRefreshed.getAsBoolean();
            if (known.getAsInt() >= level) {
              proceed.run();
            } else if (isAnswered) {
              caller.reply(tooLow(level, feature));
            } else if (nowMillis.getAsLong() >= giveUpMillis) {
              caller.reply(unknown(level, feature));
            } else {
              return true;
            }
            waiting.giveBack(1);
            return false;
          });
    }
  }

  private static Reply tooLow(int level, String feature) {
    return Replies.failure(
        ErrorCode.INVALID_REQUEST,
        "`%s` works only from level %s on, which needs 'viewq cluster upgrade'."
            .formatted(feature, level));
  }

  private static Reply unknown(int level, String feature) {
    return Replies.retryAfter(
        RETRY_AFTER_MILLIS,
        ErrorCode.NO_QUORUM,
        "`%s` works only from level %s on, and this node cannot ask the directory whether the cluster has risen to that. Retry, on another node if possible."
            .formatted(feature, level));
  }
}
