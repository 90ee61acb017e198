package io.viewq.service.holders;

import io.viewq.group.Clock;
import io.viewq.group.detector.Waits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Call;
import io.viewq.service.CallList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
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

  /** A client that gives up after the node has held it up for less had some other reason. */
  private static final long DISCOURAGING_MILLIS = 150;

  /**
   * What a replica says of leases in a refusal may be out of date if the command has been in the
   * cluster for longer.
   */
  private static final long PROMPT_MILLIS = 2_000;

  private record Progress(Waits waits, long atMillis) {}

  private final HolderWaits node;
  private final Clock clock;

  /** The thread's calls, of all kinds. */
  private final CallList calls = new CallList(this::noteFailure);

  /** Oldest first. */
  private final Set<Undecoded> undecoded = new LinkedHashSet<>();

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

  /** Takes a call that has just been read, of any kind, before it is submitted. */
  public Call watch(Call call) {
    calls.adopt(call, readUpToMillis);
    return call;
  }

  /** Counts what may be a holder's command for that zone as waiting, until the result is run. */
  public Runnable watchUndecoded(String zone) {
    Undecoded command = new Undecoded(zone, readUpToMillis);
    undecoded.add(command);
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
    long nowMillis = clock.monotonicMillis();
    if (nowMillis - periodBeganMillis >= HolderWaits.RETRY_MILLIS) {
      periodBeganMillis = nowMillis;
      earlierHeldUpMillis = heldUpMillis;
      heldUpMillis = 0;
    }
    Tally tally = new Tally(nowMillis, millis);
    // A slow group keeps all its zones waiting, and naming each would only swell the reports.
    calls.visitHolders((zone, sinceMillis) -> tally.add(node.groupOf(zone), sinceMillis));
    for (Undecoded command : undecoded) {
      if (!tally.add(node.keyOf(command.zone), command.sinceMillis)) {
        break;
      }
    }
    progress = new Progress(tally.waits(), nowMillis);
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

  private void noteFailure(String zone, long sinceMillis, Reply failure) {
    if (!isRefusal(failure)) {
      return;
    }
    FailureCause cause = failure.getFailure().getCause();
    boolean isPrompt = clock.monotonicMillis() - sinceMillis <= PROMPT_MILLIS;
    if (isPrompt && cause == FailureCause.LEASES_KEPT) {
      node.refusedWithLeasesKept(zone);
    } else if (!isPrompt || cause != FailureCause.NO_CLAIM_CONCERNED) {
      node.refused(zone);
    }
  }

  /** What may be a command, from the earliest time at which it may have arrived until it is run. */
  private final class Undecoded implements Runnable {
    final String zone;
    final long sinceMillis;

    Undecoded(String zone, long sinceMillis) {
      this.zone = zone;
      this.sinceMillis = sinceMillis;
    }

    @Override
    public void run() {
      undecoded.remove(this);
    }
  }

  /** The longest waits among the commands that it is shown. */
  private static final class Tally {
    private final long nowMillis;
    private final Map<Integer, Integer> millisByKey = new HashMap<>();
    private long anySinceMillis;

    Tally(long nowMillis, long readUpToMillis) {
      this.nowMillis = nowMillis;
      this.anySinceMillis = readUpToMillis;
    }

    /** Returns whether a younger command could still make a difference. */
    boolean add(int key, long sinceMillis) {
      boolean isBrief = nowMillis - sinceMillis <= BRIEF_MILLIS;
      if (isBrief) {
        anySinceMillis = Math.min(anySinceMillis, sinceMillis);
      } else {
        millisByKey.merge(key, Waits.bounded(nowMillis - sinceMillis), Math::max);
      }
      return !isBrief;
    }

    Waits waits() {
      return new Waits(Waits.bounded(nowMillis - anySinceMillis), millisByKey);
    }
  }
}
