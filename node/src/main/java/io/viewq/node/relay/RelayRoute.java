package io.viewq.node.relay;

import io.viewq.api.backend.RoutingRefusals;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Waits;
import io.viewq.node.peer.BadFrameException;
import io.viewq.node.peer.RelayLinks;
import io.viewq.node.peer.RelayLinks.End;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.validation.ValidRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The relayed requests that are with one other node, and the link to it, which is opened on demand.
 */
final class RelayRoute implements RelayLinks.Dialler {
  /** A peer that is down is dialled for so long after it was last wanted, and then forgotten. */
  private static final int WATCH_MILLIS = 5_000;

  private static final int REDIAL_MILLIS = 100;

  /** An unused link is closed, so that a node's connections do not grow with the cluster. */
  static final int IDLE_MILLIS = 30_000;

  /**
   * Reports end this long after the last use, so that the last is sent before the link is reset.
   */
  private static final int WATCHED_MILLIS = IDLE_MILLIS - 2_000;

  private static final int REPORT_MILLIS = 80;

  /** Takes back what this route could not finish, and hears what it learns. */
  interface Owner {
    void tryNext(RelayedRequest relayed);

    void sequencerSeen(int group, int sequencer);
  }

  private final NodeId peer;
  private final RelayLinks links;
  private final Clock clock;
  private final Owner owner;
  // All of them have been sent if there is a link, and none if there is not.
  private final Map<Long, RelayedRequest> requests = new LinkedHashMap<>();
  private @Nullable End link;
  private boolean isDialling;
  private boolean isReporting;
  private long reportedMillis;
  private long lastId;
  private long usedMillis;
  private long failedMillis;
  private long sweptMillis;
  // While this is set, relayed requests go elsewhere at once, and redials find out when to clear
  // it.
  private boolean isDown;

  RelayRoute(NodeId peer, RelayLinks links, Clock clock, Owner owner) {
    this.peer = peer;
    this.links = links;
    this.clock = clock;
    this.owner = owner;
    this.sweptMillis = clock.monotonicMillis();
  }

  NodeId peer() {
    return peer;
  }

  boolean isLinked() {
    return link != null || (isDialling && !isDown);
  }

  /** Takes a relayed request, or returns false if the peer is known to be out of reach. */
  boolean take(RelayedRequest relayed) {
    usedMillis = clock.monotonicMillis();
    if (isDown) {
      return false;
    }
    if (link == null) {
      requests.put(++lastId, relayed);
      dial();
    } else if (link.hasRoom() || relayed.isSmall()) {
      requests.put(++lastId, relayed);
      send(link, lastId, relayed, RelayFrame.UNSTAMPED);
    } else {
      relayed.reply(RoutingRefusals.OVERLOADED);
    }
    return true;
  }

  /** Takes back those relayed requests, whose copies may yet be applied, and keeps the link. */
  List<RelayedRequest> recall(Predicate<RelayedRequest> which) {
    List<RelayedRequest> recalled = new ArrayList<>();
    requests
        .entrySet()
        .removeIf(
            entry -> {
              RelayedRequest relayed = entry.getValue();
              if (!which.test(relayed)) {
                return false;
              }
              if (link != null) {
                relayed.copyLost();
                new RelayFrame.Cancel(entry.getKey()).sendOn(link);
              }
              return recalled.add(relayed);
            });
    return recalled;
  }

  /** Opens the link for the sake of {@link #tell}, unless the peer is known to be out of reach. */
  boolean open() {
    usedMillis = clock.monotonicMillis();
    if (link == null && !isDown) {
      dial();
    }
    return !isDown;
  }

  /**
   * Reports this node's waits while they are notable, and once more to say that they are over.
   *
   * @param isWatched whether to report all along while the link is in use, so that the peer also
   *     notices if this node freezes or dies with a holder's command unread
   */
  void tell(Waits waits, boolean isWatched) {
    long nowMillis = clock.monotonicMillis();
    boolean goesOn =
        HolderWaits.isNotable(waits) || (isWatched && nowMillis - usedMillis < WATCHED_MILLIS);
    // On a link without room the peer keeps the last report, whose waits go on growing.
    if (link != null
        && (goesOn != isReporting
            || (goesOn && link.hasRoom() && nowMillis - reportedMillis >= REPORT_MILLIS))) {
      new RelayFrame.Waiting(waits, /* isLast= */ !goesOn).sendOn(link);
      isReporting = goesOn;
      reportedMillis = nowMillis;
    }
  }

  /**
   * Drops the relayed requests that are overdue or no longer wanted, and looks after the link.
   *
   * @param isSuspected whether the failure detector has given the peer up, for now
   * @return whether the route is of no further use
   */
  boolean sweep(boolean isSuspected) {
    long nowMillis = clock.monotonicMillis();
    excuseBulk(nowMillis - sweptMillis);
    sweptMillis = nowMillis;
    requests.entrySet().removeIf(entry -> dropIfOver(entry.getKey(), entry.getValue(), nowMillis));
    boolean isIdle = requests.isEmpty() && !isDialling && nowMillis - usedMillis > IDLE_MILLIS;
    if (link != null && (isSuspected || isIdle)) {
      link.abort();
    } else if (isSuspected || nowMillis - usedMillis > WATCH_MILLIS) {
      isDown = false;
    } else if (isDown && nowMillis - failedMillis >= REDIAL_MILLIS) {
      dial();
    }
    return isIdle;
  }

  @Override
  public void connected(End opened) {
    isDialling = false;
    isDown = false;

    link = opened;
    requests.forEach((id, relayed) -> send(opened, id, relayed, RelayFrame.UNSTAMPED));
  }

  @Override
  public void failed() {
    isDialling = false;
    giveUp().forEach(owner::tryNext);
  }

  @Override
  public void received(End from, ByteBuffer bytes) {
    RelayFrame frame = RelayFrame.decode(bytes);
    if (frame instanceof RelayFrame.Ask
        || frame instanceof RelayFrame.Cancel
        || frame instanceof RelayFrame.Waiting
        || frame instanceof RelayFrame.TreeReport) {
      throw new BadFrameException("it made a request on a link for answers");
    }
    RelayedRequest relayed = requests.remove(frame.id());
    if (relayed == null) {
      return;
    }
    if (frame instanceof RelayFrame.Answer answer) {
      owner.sequencerSeen(relayed.group(), answer.sequencer());
      relayed.reply(Level2Refusals.decode(answer.reply()));
    } else if (frame instanceof RelayFrame.Stamp stamp) {
      sendAgain(from, relayed, stamp);
    } else {
      owner.tryNext(relayed);
    }
  }

  @Override
  public boolean mayRest() {
    return requests.isEmpty();
  }

  @Override
  public void closed(End ended) {
    link = null;
    for (RelayedRequest relayed : giveUp()) {
      if (relayed.copyLost()) {
        owner.tryNext(relayed);
      } else {
        relayed.reply(RoutingRefusals.OUTCOME_UNKNOWN);
      }
    }
  }

  private void dial() {
    if (!isDialling) {
      isDialling = true;
      links.dial(peer, this);
    }
  }

  private void sendAgain(End to, RelayedRequest relayed, RelayFrame.Stamp stamp) {
    if (relayed.isGone()) {
      relayed.end();
    } else {
      requests.put(stamp.id(), relayed);
      send(to, stamp.id(), relayed, stamp.millis());
    }
  }

  private void send(End to, long id, RelayedRequest relayed, long stampMillis) {
    ValidRequest request = relayed.request(clock.monotonicMillis());
    new RelayFrame.Ask(
            id, relayed.group(), relayed.insists(), relayed.waitedMillis(), stampMillis, request)
        .sendOn(to);
  }

  /**
   * Stops the clocks of the relayed requests that are, or are behind, megabytes on what may be a
   * slow link. They are still answered: a silent link is closed, and the peer answers in time what
   * it has got.
   */
  private void excuseBulk(long millis) {
    if (link == null) {
      return;
    }
    boolean isHeldUp = link.isAmidFrame();
    for (RelayedRequest relayed : requests.values()) {
      isHeldUp |= relayed.isBulky();
      if (isHeldUp) {
        relayed.heldUp(millis);
      }
    }
  }

  private boolean dropIfOver(long id, RelayedRequest relayed, long nowMillis) {
    if (relayed.isOverdue(nowMillis)) {
      if (link != null) {
        relayed.copyLost();
      }
      relayed.reply(RoutingRefusals.NO_QUORUM);
    } else if (relayed.waits() && relayed.isGone()) {
      relayed.end();
    } else {
      return false;
    }
    if (link != null) {
      new RelayFrame.Cancel(id).sendOn(link);
    }
    return true;
  }

  private List<RelayedRequest> giveUp() {
    isDown = true;
    failedMillis = clock.monotonicMillis();
    List<RelayedRequest> left = List.copyOf(requests.values());
    requests.clear();
    return left;
  }
}
