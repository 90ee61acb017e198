package io.viewq.node.directory;

import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import io.viewq.node.peer.Dialer;
import io.viewq.node.peer.PeerConnection;
import io.viewq.node.peer.PeerIdentity;
import io.viewq.node.peer.Purpose;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out which release each node runs just now, by exchanging hellos with it. What a node said
 * earlier would not do, since it may have gone back while it was out of reach.
 */
final class ProgramPoll {
  /** With more, the TLS handshakes would queue for longer than a hello may take. */
  private static final int AT_ONCE = 256;

  private final PeerIdentity identity;
  private final Dialer dialer;
  private final Deque<NodeId> unasked = new ArrayDeque<>();
  private final List<MapChange.NodeProgram> answers = new ArrayList<>();
  private CompletableFuture<List<MapChange.NodeProgram>> result =
      CompletableFuture.completedFuture(List.of());
  private int dialling;

  ProgramPoll(PeerIdentity identity, IoLoop loop) {
    this.identity = identity;
    this.dialer = new Dialer(identity, Purpose.DIRECTORY, loop);
  }

  /** Leaves out the nodes that do not answer. Calls that overlap share one poll. For the loop. */
  CompletableFuture<List<MapChange.NodeProgram>> ask(Topology map) {
    if (result.isDone()) {
      result = new CompletableFuture<>();
      answers.clear();
      answers.add(new MapChange.NodeProgram(identity.self(), identity.config().program()));
      map.nodes().forEach(member -> unasked.add(member.node()));
      unasked.remove(identity.self());
      goOn();
    }
    return result;
  }

  private void goOn() {
    while (dialling < AT_ONCE && !unasked.isEmpty()) {
      dialling++;
      dialer.dial(unasked.remove(), new Call());
    }
    if (dialling == 0) {
      result.complete(List.copyOf(answers));
    }
  }

  private final class Call implements Dialer.Outcome {
    @Override
    public void connected(PeerConnection connection) {
      answers.add(new MapChange.NodeProgram(connection.peer(), connection.program()));
      connection.close();
      end();
    }

    @Override
    public void failed(boolean refused) {
      end();
    }

    private void end() {
      dialling--;
      goOn();
    }
  }
}
