package io.viewq.node.relay;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Clock;
import io.viewq.group.detector.Waits;
import io.viewq.loop.Pauses;
import io.viewq.loop.ReplyBacklog;
import io.viewq.loop.Scheduler;
import io.viewq.node.peer.BadFrameException;
import io.viewq.node.peer.RelayLinks;
import io.viewq.node.peer.RelayLinks.End;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Call;
import io.viewq.state.tasks.StoredResult;
import io.viewq.state.validation.ValidRequest;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Serves the requests that one other node passes to this one. It never passes them further. */
final class RelayServer implements RelayLinks.Listener {
  private final Scheduler loop;
  private final LocalReplicas replicas;
  private final ReplyBacklog backlog;
  private final Pauses pauses;
  private final Clock clock;
  private final WaitTrees waitTrees;
  private final OutsideReporters outsiders;
  private final IntSupplier level;
  // Bounded by the dispatchers, which refuse claims when too many wait.
  private final Map<Long, RemoteCall> waitingClaims = new HashMap<>();

  /** Large answers that wait for room on the link. They still count in the backlog. */
  private final Queue<RelayFrame.Answer> unsent = new ArrayDeque<>();

  /** Set if the other node opened the link to be this one's child in a {@link WaitTree}. */
  private WaitTree.@Nullable Edge child;

  private boolean hasShownHolder;
  private boolean hasAskedSinceReport;
  private long explainedUntilMillis = Long.MIN_VALUE;
  private int otherRequests;
  private volatile boolean hasLeft;

  RelayServer(
      Scheduler loop,
      LocalReplicas replicas,
      ReplyBacklog backlog,
      Pauses pauses,
      Clock clock,
      WaitTrees waitTrees,
      OutsideReporters outsiders,
      IntSupplier level) {
    this.level = level;
    this.waitTrees = waitTrees;
    this.outsiders = outsiders;
    this.clock = clock;
    this.pauses = pauses;
    this.backlog = backlog;
    this.loop = loop;
    this.replicas = replicas;
  }

  @Override
  public void received(End link, ByteBuffer frame) {
    switch (RelayFrame.decode(frame)) {
      case RelayFrame.Ask ask -> serve(link, ask);
      case RelayFrame.Cancel(long id) -> {
        RemoteCall caller = waitingClaims.remove(id);
        if (caller != null) {
          caller.isCancelled = true;
        }
      }
      case RelayFrame.Waiting(Waits waits, boolean isLast) -> heard(link, waits, isLast);
      case RelayFrame.TreeReport report -> {
        if (child == null) {
          child = waitTrees.of(report.scope()).adopt(link);
        }
        child.heard(report);
      }
      case RelayFrame.Answer _, RelayFrame.Decline _, RelayFrame.Stamp _ ->
          throw new BadFrameException("it answered a request that was never made");
    }
  }

  @Override
  public boolean mayRest() {
    return child == null && otherRequests == 0 && waitingClaims.isEmpty() && unsent.isEmpty();
  }

  @Override
  public void closed(End link) {
    hasLeft = true;
    if (child != null) {
      child.closed();
    }
    hasRoomAgain(link);
  }

  @Override
  public void hasRoomAgain(End link) {
    while (!unsent.isEmpty() && (hasLeft || link.hasRoom())) {
      RelayFrame.Answer answer = unsent.remove();
      backlog.remove(answer.reply());
      if (!hasLeft) {
        answer.sendOn(link);
      }
    }
  }

  private void send(End link, RelayFrame.Answer answer) {
    if (ReplyBacklog.isLarge(answer.reply())) {
      unsent.add(answer);
      hasRoomAgain(link);
    } else {
      answer.sendOn(link);
    }
  }

  /**
   * A node also reports for a while after any request. If none explains the report, that node
   * remembers holders from before this link.
   */
  private void heard(End link, Waits waits, boolean isLast) {
    replicas.holderWaits().heardOverRelay(this, waits, isLast);
    long nowMillis = clock.monotonicMillis();
    if (hasAskedSinceReport) {
      hasAskedSinceReport = false;
      explainedUntilMillis = nowMillis + RelayRoute.IDLE_MILLIS;
    }
    if (hasShownHolder || isLast || nowMillis >= explainedUntilMillis) {
      outsiders.heard(link.peer(), isLast);
    }
  }

  private void serve(End link, RelayFrame.Ask ask) {
    ValidRequest request = ask.request();
    int group = ask.group();
    hasAskedSinceReport = true;
    hasShownHolder = hasShownHolder || outsiders.showsSitesHolder(group, request);
    if (!(ask.insists() ? replicas.holds(group) : replicas.serves(group))) {
      new RelayFrame.Decline(ask.id()).sendOn(link);
    } else if (ask.stampMillis() == RelayFrame.UNSTAMPED && request.isBareOpening()) {
      // Held up on the link for a mere moment, it could end a session that was opened after it.
      new RelayFrame.Stamp(ask.id(), clock.monotonicMillis()).sendOn(link);
    } else {
      RemoteCall call = new RemoteCall(link, ask);
      if (call.waits()) {
        waitingClaims.put(ask.id(), call);
      } else {
        otherRequests++;
      }
      replicas.submit(group, request, call);
    }
  }

  private long millisOnTheWay(RelayFrame.Ask ask) {
    return ask.stampMillis() == RelayFrame.UNSTAMPED
        ? pauses.waitedMillis()
        : Math.clamp(clock.monotonicMillis() - ask.stampMillis(), 0, Integer.MAX_VALUE);
  }

  private final class RemoteCall extends Call {
    private final End link;
    private final long id;
    private final int group;
    private final long waitedMillis;
    private final OptionalLong arrivedMillis;
    volatile boolean isCancelled;

    RemoteCall(End link, RelayFrame.Ask ask) {
      super(ask.request());
      this.waitedMillis = ask.waitedMillis() + millisOnTheWay(ask);
      this.arrivedMillis =
          ask.request().isBareOpening()
              ? OptionalLong.of(ask.stampMillis() - ask.waitedMillis())
              : OptionalLong.empty();
      this.link = link;
      this.id = ask.id();
      this.group = ask.group();
    }

    @Override
    protected void send(Reply reply) {
      unlist();
      Reply queued = backlog.add(reply, ReplyBacklog.substituteFor(request().mayChangeState()));
      loop.execute(new Answered(link, id, group, waits(), queued, null));
    }

    @Override
    protected void sendStored(byte[] result) {
      if (ReplyBacklog.isLarge(result) || StoredResult.mayBeRefusal(result)) {
        send(StoredResult.decode(result));
      } else {
        unlist();
        loop.execute(new Answered(link, id, group, waits(), null, result));
      }
    }

    @Override
    protected boolean hasLeft() {
      return isCancelled || hasLeft;
    }

    @Override
    public long waitedMillis() {
      return waitedMillis;
    }

    @Override
    public OptionalLong arrivedMillis() {
      return arrivedMillis;
    }

    @Override
    public boolean hasRoomFor(int replyBytes) {
      return backlog.hasRoomFor(replyBytes);
    }
  }

  /** It does not keep the request: once that is answered, no share counts it. */
  private final class Answered implements Runnable {
    private final End link;
    private final long id;
    private final int group;
    private final boolean waited;
    private final @Nullable Reply reply;
    private final byte @Nullable [] result;

    /** Takes either a reply or a stored result. */
    Answered(
        End link,
        long id,
        int group,
        boolean waited,
        @Nullable Reply reply,
        byte @Nullable [] result) {
      this.link = link;
      this.id = id;
      this.group = group;
      this.waited = waited;
      this.reply = reply;
      this.result = result;
    }

    @Override
    public void run() {
      if (waited) {
        waitingClaims.remove(id);
      } else {
        otherRequests--;
      }
      int sequencer = replicas.sequencerOf(group);
      if (reply == null) {
        RelayFrame.sendResult(link, id, sequencer, requireNonNull(result));
      } else {
        send(
            link,
            new RelayFrame.Answer(id, sequencer, Level2Refusals.encode(reply, level.getAsInt())));
      }
    }
  }
}
