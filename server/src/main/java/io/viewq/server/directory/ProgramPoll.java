package io.viewq.server.directory;

import io.viewq.group.NodeId;
import io.viewq.server.loop.IoLoop;
import io.viewq.server.peer.Connection;
import io.viewq.server.peer.Dialer;
import io.viewq.server.peer.Identity;
import io.viewq.server.peer.Purpose;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Topology;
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

  private final Identity identity;
  private final Dialer dialer;
  private final Deque<NodeId> unasked = new ArrayDeque<>();
  private final List<Change.NodeProgram> answers = new ArrayList<>();
  private CompletableFuture<List<Change.NodeProgram>> result =
      CompletableFuture.completedFuture(List.of());
  private int dialling;

  ProgramPoll(Identity identity, IoLoop loop) {
    this.identity = identity;
    this.dialer = new Dialer(identity, Purpose.DIRECTORY, loop);
  }

  /** Leaves out the nodes that do not answer. Calls that overlap share one poll. For the loop. */
  CompletableFuture<List<Change.NodeProgram>> ask(Topology map) {
    if (result.isDone()) {
      result = new CompletableFuture<>();
      answers.clear();
      answers.add(new Change.NodeProgram(identity.self(), identity.config().program()));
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
    public void connected(Connection connection) {
      answers.add(new Change.NodeProgram(connection.peer(), connection.program()));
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
