package io.viewq.service;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's unanswered calls, by age. It stands for all their timers: the {@link CallDeadlines}
 * and the reports of holders' waits look only at its old end.
 *
 * <p>Calls are linked through their own fields. The thread that has read a request also writes its
 * reply, so the lock is nearly always that thread's own, and no apply thread needs it. Holders'
 * commands have a lane of their own, and other calls one for each second that they may wait.
 */
public final class CallList {
  private static final int LANE_MILLIS = 1_000;

  /** Calls that are due in about the order in which they came. */
  static final class Lane {
    private final long leastWaitMillis;
    private @Nullable Call oldest;
    private @Nullable Call newest;

    private Lane(long leastWaitMillis) {
      this.leastWaitMillis = leastWaitMillis;
    }
  }

  /** Hears of a holder's command, and of the earliest time at which it may have arrived. */
  public interface HolderFailures {
    void failed(String zone, long sinceMillis, Reply failure);
  }

  /** Looks at a holder's command, and returns whether to go on to the next. */
  public interface HolderVisitor {
    boolean visit(String zone, long sinceMillis);
  }

  private final HolderFailures failures;
  private final Lane holders = new Lane(0);
  private final Lane[] byWait = new Lane[1 + Math.ceilDiv(Limits.WAIT_MILLIS, LANE_MILLIS)];

  /** Whether the {@link CallDeadlines} know of it. */
  volatile boolean isSwept;

  public CallList(HolderFailures failures) {
    this.failures = failures;
    Arrays.setAll(byWait, lane -> new Lane(Math.max(0, lane - 1L) * LANE_MILLIS));
  }

  /**
   * Takes a call that has just been read. A holder's command is listed until its reply, wherever it
   * goes, and any other only while a replica on this node has it.
   */
  public void adopt(Call call, long sinceMillis) {
    call.list = this;
    if (call.request().isHolders()) {
      call.isWatchedHolder = true;
      append(call, holders, sinceMillis);
    }
  }

  /** Visits the holders' commands, oldest first. */
  public synchronized void visitHolders(HolderVisitor visitor) {
    Call call = holders.oldest;
    while (call != null && visitor.visit(call.zone(), call.listedMillis)) {
      call = call.newer;
    }
  }

  void addOffered(Call call) {
    if (!call.isWatchedHolder) {
      int seconds = Math.ceilDiv(call.request().waitMillis(), LANE_MILLIS);
      append(call, byWait[Math.clamp(seconds, 0, byWait.length - 1)], call.offeredMillis());
    }
  }

  void noteFailure(Call holder, Reply failure) {
    failures.failed(holder.zone(), holder.listedMillis, failure);
  }

  synchronized void remove(Call call) {
    Lane lane = call.lane;
    if (lane == null) {
      return;
    }
    if (call.older == null) {
      lane.oldest = call.newer;
    } else {
      call.older.newer = call.newer;
    }
    if (call.newer == null) {
      lane.newest = call.older;
    } else {
      call.newer.older = call.older;
    }
    call.lane = null;
    call.older = null;
    call.newer = null;
  }

  /** Returns the calls that were overdue at that time, and that a replica here has not answered. */
  synchronized List<Call> owedAndOverdueAt(long millis) {
    List<Call> found = new ArrayList<>();
    addOverdue(holders, millis, found);
    for (Lane lane : byWait) {
      addOverdue(lane, millis, found);
    }
    return found;
  }

  private static void addOverdue(Lane lane, long millis, List<Call> found) {
    long latestMillis = millis - Call.PATIENCE_MILLIS - lane.leastWaitMillis;
    for (Call call = lane.oldest;
        call != null && call.listedMillis <= latestMillis;
        call = call.newer) {
      if (call.isOwed() && call.isOverdue(millis)) {
        found.add(call);
      }
    }
  }

  private synchronized void append(Call call, Lane lane, long millis) {
    call.listedMillis = millis;
    call.lane = lane;
    call.older = lane.newest;
    if (lane.newest == null) {
      lane.oldest = call;
    } else {
      lane.newest.newer = call;
    }
    lane.newest = call;
  }
}
