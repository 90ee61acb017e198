package io.viewq.server.peer;

import io.netty.channel.Channel;
import io.viewq.dispatch.levels.Program;
import io.viewq.group.NodeId;
import io.viewq.server.loop.IoLoop;

/** A connection whose hellos have been exchanged, on the loop that will serve it. */
public final class Connection {
  final IoLoop loop;
  final Channel channel;
  final Hello theirs;
  final Identity identity;

  Connection(IoLoop loop, Channel channel, Hello theirs, Identity identity) {
    this.identity = identity;
    this.loop = loop;
    this.channel = channel;
    this.theirs = theirs;
  }

  public NodeId peer() {
    return theirs.from();
  }

  /** Returns the peer's. The link may carry the formats of any level that both ends have. */
  public Program program() {
    return theirs.program();
  }

  /** Begins to exchange frames. Call this or {@link #close} at once, or frames are lost. */
  public Link open(Link.Listener listener) {
    return new Link(this, listener);
  }

  public void close() {
    var _ = channel.close();
  }
}
