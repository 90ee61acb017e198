package io.viewq.service.holders;

import io.viewq.group.Clock;
import io.viewq.group.detector.Waits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Caller;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The holders' commands that one thread has yet to read, or has read and not yet seen answered. It
 * watches them from outside, so it covers every place in which they may wait or be refused. Only
 * that thread may call it.
 */
public final class HolderCommands {
  /** How often the thread should call {@link #readUpTo}. */
  public static final int PERIOD_MILLIS = 50;

  /** A shorter wait counts for all groups, which spares heartbeats a list of the busy ones. */
  private static final long BRIEF_MILLIS = 100;

  private static final int FEW_WATCHED = 1_024;

  /** A client that gives up after the node has held it up for less had some other reason. */
  private static final long DISCOURAGING_MILLIS = 150;

  /**
   * A replica's word that the sender's leases outlast its next try, so that requeues need not stop.
   */
  public static final Reply REFUSED_WITH_LEASES_KEPT =
      Replies.because(
          FailureCause.LEASES_KEPT,
          Replies.retryAfter(
              500,
              ErrorCode.OVERLOADED,
              "The disks are nearly full, so work is slowed until space comes back. Retry the same ID"
                  + " within 5 seconds."));

  /** The same, if the command acts on no task that its sender may hold. */
  public static final Reply REFUSED_WITHOUT_A_CLAIM =
      Replies.because(
          FailureCause.NO_CLAIM_CONCERNED,
          Replies.retryAfter(
              500,
              ErrorCode.OVERLOADED,
              "The disks are nearly full, so work is slowed until space comes back. Retry the same ID"
                  + " later."));

  /** Either word may be out of date if the command has been in the cluster for longer. */
  private static final long PROMPT_MILLIS = 2_000;

  private record Progress(Waits waits, long atMillis) {}

  private final HolderWaits node;
  private final Clock clock;

  /** Oldest first. At most half of them have been answered, unless they are few. */
  private final List<Watched> watched = new ArrayList<>();

  private int sweepAtSize = FEW_WATCHED;
  private volatile long readUpToMillis;

  // The longest that was given to heldUp in the present period of RETRY_MILLIS, and in the last.
  private volatile long heldUpMillis;
  private volatile long earlierHeldUpMillis;
  private long periodBeganMillis;

  private volatile Progress progress;

  HolderCommands(HolderWaits node, Clock clock) {
    this.node = node;
    this.clock = clock;
    readUpToMillis = clock.monotonicMillis();
    progress = new Progress(Waits.NONE, readUpToMillis);
  }

  /**
   * Whether it is a command with which a holder ends or extends its claim, or a {@code resolve},
   * which a holder sends in place of a retry once such a command has timed out.
   */
  public static boolean isHolders(Request request) {
    Write write = request.getWrite();
    return write.hasComplete() || write.hasRequeue() || write.hasExtend() || request.hasResolve();
  }

  /** Returns the caller to submit a request with, which has just been read. */
  public Caller watch(Request request, Caller caller) {
    return isHolders(request) ? watchIn(request.getZone(), caller) : caller;
  }

  /** Counts what may be a holder's command for that zone as waiting, until the result is run. */
  public Runnable watchUndecoded(String zone) {
    Caller command = watchIn(zone, null);
    return () -> command.reply(Reply.getDefaultInstance());
  }

  private Caller watchIn(String zone, @Nullable Caller caller) {
    if (watched.size() >= sweepAtSize) {
      sweep();
    }
    Watched command = new Watched(zone, caller, readUpToMillis);
    watched.add(command);
    return command;
  }

  /** Takes the reply to a request that never got to {@link #watch}. */
  public void answered(Request request, Reply reply) {
    if (isHolders(request) && isRefusal(reply)) {
      node.refused(request.getZone());
    }
  }

  /**
   * See {@link HolderWaits#refused}. It is for requests that were not even decoded, and for any
   * thread.
   */
  public void refused(@Nullable String zone) {
    node.refused(zone);
  }

  /**
   * Says that this thread has held up, for that long in all, a client that has yet to send all of
   * its request: one with a large body, or with a new connection. The request would have come that
   * much sooner, so for a while all of the node's waits count as that much longer.
   */
  public void heldUp(long millis) {
    heldUpMillis = Math.max(heldUpMillis, millis);
  }

  /** Says that such a client has hung up. It may have been a holder. For any thread. */
  public void gaveUpAfter(long millis) {
    if (millis >= DISCOURAGING_MILLIS) {
      node.refused(null);
    }
  }

  /** Returns the most that {@link #heldUp} was given lately. For any thread. */
  public long heldUpMillis() {
    return Math.max(heldUpMillis, earlierHeldUpMillis);
  }

  /** Returns by how much this thread's reading is behind a healthy one's. For any thread. */
  public long lateMillis(long nowMillis) {
    return Math.max(0, nowMillis - readUpToMillis - BRIEF_MILLIS);
  }

  /** Returns the time before which all that reached this thread's sockets has been read. */
  public long readUpToMillis() {
    return readUpToMillis;
  }

  /** Says that all that had reached this thread's sockets by that monotonic time has been read. */
  public void readUpTo(long millis) {
    readUpToMillis = millis;
    sweep();
    long nowMillis = clock.monotonicMillis();
    if (nowMillis - periodBeganMillis >= HolderWaits.RETRY_MILLIS) {
      periodBeganMillis = nowMillis;
      earlierHeldUpMillis = heldUpMillis;
      heldUpMillis = 0;
    }
    long anySinceMillis = millis;
    Map<Integer, Integer> groupMillis = new HashMap<>();
    for (Watched command : watched) {
      if (nowMillis - command.sinceMillis <= BRIEF_MILLIS) {
        anySinceMillis = Math.min(anySinceMillis, command.sinceMillis);
        break;
      }
      long waitMillis = nowMillis - command.sinceMillis;
      // A slow group keeps all its zones waiting, and naming each would only swell the reports.
      groupMillis.putIfAbsent(
          command.isDecoded ? node.groupOf(command.zone) : node.keyOf(command.zone),
          Waits.bounded(waitMillis));
    }
    progress =
        new Progress(new Waits(Waits.bounded(nowMillis - anySinceMillis), groupMillis), nowMillis);
  }

  /** For any thread. The waits grow for as long as this one does not report. */
  Waits waitsAt(long nowMillis) {
    Progress last = progress;
    return last.waits.after(Math.max(0, nowMillis - last.atMillis));
  }

  /**
   * A command that is out of order has been in the log, which keeps that one lease. It shows no
   * fault of the cluster, so it must not delay other requeues.
   */
  private static boolean isRefusal(Reply reply) {
    ErrorCode code = reply.getFailure().getCode();
    return Replies.asksForRetry(code) && code != ErrorCode.OUT_OF_ORDER;
  }

  private void sweep() {
    watched.removeIf(command -> command.isOver);
    sweepAtSize = Math.max(FEW_WATCHED, 2 * watched.size());
  }

  /** One command, from the earliest time at which it may have arrived until its reply. */
  private final class Watched implements Caller {
    final String zone;
    final long sinceMillis;
    final boolean isDecoded;

    volatile boolean isOver;

    /** Null once it is answered, so that the list keeps no request alive. */
    volatile @Nullable Caller caller;

    Watched(String zone, @Nullable Caller caller, long sinceMillis) {
      this.zone = zone;
      this.caller = caller;
      this.isDecoded = caller != null;
      this.sinceMillis = sinceMillis;
    }

    @Override
    public void reply(Reply reply) {
      if (isRefusal(reply)) {
        noteRefusal(reply.getFailure().getCause());
      }
      Caller waiting = caller;
      caller = null;
      isOver = true;
      if (waiting != null) {
        waiting.reply(reply);
      }
    }

    private void noteRefusal(FailureCause cause) {
      boolean isPrompt = clock.monotonicMillis() - sinceMillis <= PROMPT_MILLIS;
      if (isPrompt && cause == FailureCause.LEASES_KEPT) {
        node.refusedWithLeasesKept(zone);
      } else if (!isPrompt || cause != FailureCause.NO_CLAIM_CONCERNED) {
        node.refused(zone);
      }
    }

    /** A holder that has hung up will try again, so the fate of its command matters even then. */
    @Override
    public boolean isGone() {
      return false;
    }

    @Override
    public long waitedMillis() {
      Caller waiting = caller;
      return waiting == null ? 0 : waiting.waitedMillis();
    }

    @Override
    public boolean hasRoomFor(int replyBytes) {
      Caller waiting = caller;
      return waiting != null && waiting.hasRoomFor(replyBytes);
    }
  }
}
