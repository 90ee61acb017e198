package io.viewq.node.peer;

import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.security.Tls;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import io.viewq.state.levels.Program;
import java.security.SecureRandom;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks other nodes for the cluster's level, for a starting node whose own files may be outdated.
 */
public final class LevelPoll {
  private static final int MOST_ASKED = 32;
  private static final int NO_ANSWER = 0;

  private LevelPoll() {}

  /** Blocks while it exchanges hellos, and returns the highest level that any of them had. */
  public static OptionalInt ask(
      NodeConfig node, Topology map, @Nullable Tls tls, Consumer<Throwable> failed) {
    // No frame follows, so any release may answer, and none has cause to warn of this one.
    Program anyLevel =
        new Program(node.program().version(), Program.FIRST_LEVEL, node.program().highestLevel());
    PeerIdentity identity =
        new PeerIdentity(
            new NodeConfig(node.self(), node.cluster(), anyLevel),
            new SecureRandom().nextLong(),
            tls,
            () -> map);
    try (IoLoop loop = new IoLoop("level-poll", failed)) {
      loop.start();
      Dialer dialer = Dialer.silent(identity, Purpose.DIRECTORY, loop);
      List<CompletableFuture<Integer>> answers =
          map.nodes().stream()
              .map(Member::node)
              .filter(peer -> !peer.equals(node.self()))
              .limit(MOST_ASKED)
              .map(peer -> ask(peer, dialer, loop))
              .toList();
      return answers.stream().mapToInt(CompletableFuture::join).filter(it -> it != NO_ANSWER).max();
    }
  }

  private static CompletableFuture<Integer> ask(NodeId peer, Dialer dialer, IoLoop loop) {
    CompletableFuture<Integer> level = new CompletableFuture<>();
    Dialer.Outcome outcome =
        new Dialer.Outcome() {
          @Override
          public void connected(PeerConnection connection) {
            connection.close();
            level.complete(connection.theirs.level());
          }

          @Override
          public void failed(boolean refused) {
            level.complete(NO_ANSWER);
          }
        };
    loop.execute(() -> dialer.dial(peer, outcome));
    return level;
  }
}
