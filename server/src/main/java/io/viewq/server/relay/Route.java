package io.viewq.server.relay;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.server.peer.BadFrameException;
import io.viewq.server.peer.Connection;
import io.viewq.server.peer.Dialer;
import io.viewq.server.peer.Link;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The errands that are with one other node, and the link to it, which is opened on demand. */
final class Route implements Dialer.Outcome, Link.Listener {
  /** For so long after a failure, errands go elsewhere without waiting for a connection. */
  private static final int SHUN_MILLIS = 5_000;

  private static final int REDIAL_MILLIS = 100;

  /** An unused link is closed, so that a node's connections do not grow with the cluster. */
  private static final int IDLE_MILLIS = 30_000;

  /** Takes back what this route could not finish, and hears what it learns. */
  interface Owner {
    void tryNext(Errand errand);

    void sequencerSeen(int group, int sequencer);
  }

  private final NodeId peer;
  private final Dialer dialer;
  private final Clock clock;
  private final Owner owner;
  // All of them have been sent if there is a link, and none if there is not.
  private final Map<Long, Errand> errands = new LinkedHashMap<>();
  private @Nullable Link link;
  private boolean isDialling;
  private long lastId;
  private long usedMillis;
  private long failedMillis = Long.MIN_VALUE;

  Route(NodeId peer, Dialer dialer, Clock clock, Owner owner) {
    this.peer = peer;
    this.dialer = dialer;
    this.clock = clock;
    this.owner = owner;
  }

  NodeId peer() {
    return peer;
  }

  /** Takes an errand, or returns false if the peer could not be reached a moment ago. */
  boolean take(Errand errand) {
    usedMillis = clock.monotonicMillis();
    if (link == null) {
      if (!isDialling && failedMillis < usedMillis - REDIAL_MILLIS) {
        isDialling = true;
        dialer.dial(peer, this);
      }
      if (failedMillis > usedMillis - SHUN_MILLIS) {
        return false;
      }
    } else if (!link.hasRoom()) {
      errand.reply(Refusals.OVERLOADED);
      return true;
    }
    errands.put(++lastId, errand);
    if (link != null) {
      send(link, lastId, errand);
    }
    return true;
  }

  /** Drops the errands that are overdue or no longer wanted. Returns whether the route is idle. */
  boolean sweep() {
    long nowMillis = clock.monotonicMillis();
    errands.entrySet().removeIf(entry -> dropIfOver(entry.getKey(), entry.getValue(), nowMillis));
    return errands.isEmpty() && !isDialling && nowMillis - usedMillis > IDLE_MILLIS;
  }

  /** Closes the link, if there is one. Its errands go elsewhere. */
  void disconnect() {
    if (link != null) {
      link.close();
    }
  }

  @Override
  public void connected(Connection connection) {
    isDialling = false;
    failedMillis = Long.MIN_VALUE;
    Link opened = connection.open(this);
    link = opened;
    errands.forEach((id, errand) -> send(opened, id, errand));
  }

  @Override
  public void failed(boolean refused) {
    isDialling = false;
    giveUp().forEach(owner::tryNext);
  }

  @Override
  public void received(Link from, ByteBuffer bytes) {
    RelayFrame frame = RelayFrame.decode(bytes);
    if (frame instanceof RelayFrame.Ask || frame instanceof RelayFrame.Cancel) {
      throw new BadFrameException("it made a request on a link for answers");
    }
    Errand errand = errands.remove(frame.id());
    if (errand == null) {
      return;
    }
    if (frame instanceof RelayFrame.Answer answer) {
      owner.sequencerSeen(errand.group(), answer.sequencer());
      errand.reply(answer.reply());
    } else {
      owner.tryNext(errand);
    }
  }

  @Override
  public void closed(Link ended) {
    link = null;
    for (Errand errand : giveUp()) {
      if (errand.copyLost()) {
        owner.tryNext(errand);
      } else {
        errand.reply(Refusals.OUTCOME_UNKNOWN);
      }
    }
  }

  private void send(Link to, long id, Errand errand) {
    new RelayFrame.Ask(id, errand.insists(), errand.request(clock.monotonicMillis())).sendOn(to);
  }

  private boolean dropIfOver(long id, Errand errand, long nowMillis) {
    if (errand.isOverdue(nowMillis)) {
      if (link != null) {
        errand.copyLost();
      }
      errand.reply(Refusals.NO_QUORUM);
    } else if (errand.isWaitingClaim() && errand.isGone()) {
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
    failedMillis = clock.monotonicMillis();
    List<Errand> left = List.copyOf(errands.values());
    errands.clear();
    return left;
  }
}
