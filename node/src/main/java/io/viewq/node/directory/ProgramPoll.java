package io.viewq.node.directory;

import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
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

  private final NodeConfig node;
  private final DirectoryLinks links;
  private final Deque<NodeId> unasked = new ArrayDeque<>();
  private final List<MapChange.NodeProgram> answers = new ArrayList<>();
  private CompletableFuture<List<MapChange.NodeProgram>> result =
      CompletableFuture.completedFuture(List.of());
  private int dialling;

  ProgramPoll(NodeConfig node, DirectoryLinks links) {
    this.node = node;
    this.links = links;
  }

  /** Leaves out the nodes that do not answer. Calls that overlap share one poll. For the loop. */
  CompletableFuture<List<MapChange.NodeProgram>> ask(Topology map) {
    if (result.isDone()) {
      result = new CompletableFuture<>();
      answers.clear();
      answers.add(new MapChange.NodeProgram(node.self(), node.program()));
      map.nodes().forEach(member -> unasked.add(member.node()));
      unasked.remove(node.self());
      goOn();
    }
    return result;
  }

  private void goOn() {
    while (dialling < AT_ONCE && !unasked.isEmpty()) {
      dialling++;
      links.dial(unasked.remove(), new Call());
    }
    if (dialling == 0) {
      result.complete(List.copyOf(answers));
    }
  }

  private final class Call implements DirectoryLinks.Outcome {
    @Override
    public void connected(DirectoryLinks.Link link) {
      answers.add(new MapChange.NodeProgram(link.peer(), link.program()));
      link.close();
      end();
    }

    @Override
    public void failed() {
      end();
    }

    private void end() {
      dialling--;
      goOn();
    }
  }
}
