package io.viewq.server.relay;

import io.viewq.dispatch.Caller;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.server.loop.IoLoop;
import io.viewq.server.loop.ReplyBacklog;
import io.viewq.server.peer.BadFrameException;
import io.viewq.server.peer.Link;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** Serves the requests that one other node passes to this one. It never passes them further. */
final class Guest implements Link.Listener {
  private final IoLoop loop;
  private final Replicas replicas;
  private final int groups;
  private final ReplyBacklog backlog;
  // Bounded by the dispatchers, which refuse claims when too many wait.
  private final Map<Long, RemoteCaller> waitingClaims = new HashMap<>();
  private int otherRequests;
  private volatile boolean hasLeft;

  Guest(IoLoop loop, Replicas replicas, int groups, ReplyBacklog backlog) {
    this.backlog = backlog;
    this.loop = loop;
    this.replicas = replicas;
    this.groups = groups;
  }

  @Override
  public void received(Link link, ByteBuffer frame) {
    switch (RelayFrame.decode(frame)) {
      case RelayFrame.Ask ask -> serve(link, ask);
      case RelayFrame.Cancel(long id) -> {
        RemoteCaller caller = waitingClaims.remove(id);
        if (caller != null) {
          caller.isCancelled = true;
        }
      }
      case RelayFrame.Answer _, RelayFrame.Decline _ ->
          throw new BadFrameException("it answered a request that was never made");
    }
  }

  @Override
  public boolean mayRest() {
    return otherRequests == 0 && waitingClaims.isEmpty();
  }

  @Override
  public void closed(Link link) {
    hasLeft = true;
  }

  private void serve(Link link, RelayFrame.Ask ask) {
    Request request = ask.request().request();
    int group = Zones.groupOf(request, groups);
    if (!(ask.insists() ? replicas.holds(group) : replicas.serves(group))) {
      new RelayFrame.Decline(ask.id()).sendOn(link);
    } else if (!link.hasRoom()) {
      new RelayFrame.Answer(ask.id(), 0, Refusals.OVERLOADED).sendOn(link);
    } else {
      boolean waits = request.getWrite().getWaitMs() > 0;
      RemoteCaller caller = new RemoteCaller(link, ask.id(), group, waits);
      if (waits) {
        waitingClaims.put(ask.id(), caller);
      } else {
        otherRequests++;
      }
      replicas.submit(group, ask.request(), caller);
    }
  }

  private final class RemoteCaller implements Caller {
    private final Link link;
    private final long id;
    private final int group;
    private final boolean waits;
    volatile boolean isCancelled;

    RemoteCaller(Link link, long id, int group, boolean waits) {
      this.link = link;
      this.id = id;
      this.group = group;
      this.waits = waits;
    }

    @Override
    public void reply(Reply reply) {
      Reply queued = backlog.add(reply);
      loop.execute(
          () -> {
            backlog.remove(queued);
            if (waits) {
              waitingClaims.remove(id);
            } else {
              otherRequests--;
            }
            new RelayFrame.Answer(id, replicas.sequencerOf(group), queued).sendOn(link);
          });
    }

    @Override
    public boolean isGone() {
      return isCancelled || hasLeft;
    }
  }
}
