package io.viewq.node.peer;

import io.netty.channel.Channel;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import io.viewq.state.levels.Program;

/** A connection whose hellos have been exchanged, on the loop that will serve it. */
public final class PeerConnection {
  final IoLoop loop;
  final Channel channel;
  final Hello theirs;
  final PeerIdentity identity;

  /** The peer's, from just before its hello was checked, so that no change of it is missed. */
  final Standing standing;

  PeerConnection(
      IoLoop loop, Channel channel, Hello theirs, Standing standing, PeerIdentity identity) {
    this.standing = standing;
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

  public Introduction introduction() {
    return identity.introductionOf(theirs);
  }

  /** Begins to exchange frames. Call this or {@link #close} at once, or frames are lost. */
  public PeerLink open(PeerLink.Listener listener) {
    return new PeerLink(this, listener);
  }

  public void close() {
    var _ = channel.close();
  }
}
