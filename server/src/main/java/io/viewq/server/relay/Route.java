package io.viewq.server.relay;

import io.viewq.dispatch.holders.HolderWaits;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Waits;
import io.viewq.server.peer.BadFrameException;
import io.viewq.server.peer.RelayLinks;
import io.viewq.server.peer.RelayLinks.End;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The errands that are with one other node, and the link to it, which is opened on demand. */
final class Route implements RelayLinks.Dialler {
  /** A peer that is down is dialled for so long after it was last wanted, and then forgotten. */
  private static final int WATCH_MILLIS = 5_000;

  private static final int REDIAL_MILLIS = 100;

  /** An unused link is closed, so that a node's connections do not grow with the cluster. */
  private static final int IDLE_MILLIS = 30_000;

  /**
   * Reports end this long after the last use, so that the last is sent before the link is reset.
   */
  private static final int WATCHED_MILLIS = IDLE_MILLIS - 2_000;

  private static final int REPORT_MILLIS = 80;

  /** Takes back what this route could not finish, and hears what it learns. */
  interface Owner {
    void tryNext(Errand errand);

    void sequencerSeen(int group, int sequencer);
  }

  private final NodeId peer;
  private final RelayLinks links;
  private final Clock clock;
  private final Owner owner;
  // All of them have been sent if there is a link, and none if there is not.
  private final Map<Long, Errand> errands = new LinkedHashMap<>();
  private @Nullable End link;
  private boolean isDialling;
  private boolean isReporting;
  private long reportedMillis;
  private long lastId;
  private long usedMillis;
  private long failedMillis;
  private long sweptMillis;
  // While this is set, errands go elsewhere at once, and redials find out when to clear it.
  private boolean isDown;

  Route(NodeId peer, RelayLinks links, Clock clock, Owner owner) {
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

  /** Takes an errand, or returns false if the peer is known to be out of reach. */
  boolean take(Errand errand) {
    usedMillis = clock.monotonicMillis();
    if (isDown) {
      return false;
    }
    if (link == null) {
      errands.put(++lastId, errand);
      dial();
    } else if (link.hasRoom() || errand.isSmall()) {
      errands.put(++lastId, errand);
      send(link, lastId, errand, RelayFrame.UNSTAMPED);
    } else {
      errand.reply(Refusals.OVERLOADED);
    }
    return true;
  }

  /** Takes back those errands, whose copies may yet be applied, and keeps the link. */
  List<Errand> recall(Predicate<Errand> which) {
    List<Errand> recalled = new ArrayList<>();
    errands
        .entrySet()
        .removeIf(
            entry -> {
              Errand errand = entry.getValue();
              if (!which.test(errand)) {
                return false;
              }
              if (link != null) {
                errand.copyLost();
                new RelayFrame.Cancel(entry.getKey()).sendOn(link);
              }
              return recalled.add(errand);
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
   * Drops the errands that are overdue or no longer wanted, and looks after the link.
   *
   * @param isSuspected whether the failure detector has given the peer up, for now
   * @return whether the route is of no further use
   */
  boolean sweep(boolean isSuspected) {
    long nowMillis = clock.monotonicMillis();
    excuseBulk(nowMillis - sweptMillis);
    sweptMillis = nowMillis;
    errands.entrySet().removeIf(entry -> dropIfOver(entry.getKey(), entry.getValue(), nowMillis));
    boolean isIdle = errands.isEmpty() && !isDialling && nowMillis - usedMillis > IDLE_MILLIS;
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
    errands.forEach((id, errand) -> send(opened, id, errand, RelayFrame.UNSTAMPED));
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
    Errand errand = errands.remove(frame.id());
    if (errand == null) {
      return;
    }
    if (frame instanceof RelayFrame.Answer answer) {
      owner.sequencerSeen(errand.group(), answer.sequencer());
      errand.reply(answer.reply());
    } else if (frame instanceof RelayFrame.Stamp stamp) {
      sendAgain(from, errand, stamp);
    } else {
      owner.tryNext(errand);
    }
  }

  @Override
  public boolean mayRest() {
    return errands.isEmpty();
  }

  @Override
  public void closed(End ended) {
    link = null;
    for (Errand errand : giveUp()) {
      if (errand.copyLost()) {
        owner.tryNext(errand);
      } else {
        errand.reply(Refusals.OUTCOME_UNKNOWN);
      }
    }
  }

  private void dial() {
    if (!isDialling) {
      isDialling = true;
      links.dial(peer, this);
    }
  }

  private void sendAgain(End to, Errand errand, RelayFrame.Stamp stamp) {
    if (errand.isGone()) {
      errand.end();
    } else {
      errands.put(stamp.id(), errand);
      send(to, stamp.id(), errand, stamp.millis());
    }
  }

  private void send(End to, long id, Errand errand, long stampMillis) {
    ValidRequest request = errand.request(clock.monotonicMillis());
    new RelayFrame.Ask(
            id, errand.group(), errand.insists(), errand.waitedMillis(), stampMillis, request)
        .sendOn(to);
  }

  /**
   * Stops the clocks of the errands that are, or are behind, megabytes on what may be a slow link.
   * They are still answered: a silent link is closed, and the peer answers in time what it has got.
   */
  private void excuseBulk(long millis) {
    if (link == null) {
      return;
    }
    boolean isHeldUp = link.isAmidFrame();
    for (Errand errand : errands.values()) {
      isHeldUp |= errand.isBulky();
      if (isHeldUp) {
        errand.heldUp(millis);
      }
    }
  }

  private boolean dropIfOver(long id, Errand errand, long nowMillis) {
    if (errand.isOverdue(nowMillis)) {
      if (link != null) {
        errand.copyLost();
      }
      errand.reply(Refusals.NO_QUORUM);
    } else if (errand.waits() && errand.isGone()) {
      errand.end();
    } else {
      return false;
    }
    if (link != null) {
      new RelayFrame.Cancel(id).sendOn(link);
    }
    return true;
  }

  private List<Errand> giveUp() {
    isDown = true;
    failedMillis = clock.monotonicMillis();
    List<Errand> left = List.copyOf(errands.values());
    errands.clear();
    return left;
  }
}
