package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes reach each other, but the addresses that commands find in the map lead nowhere. */
class TunnelTest extends CommandTest {
  private static final String NOWHERE = "127.0.0.77";

  @BeforeEach
  void start() throws IOException {
    startNodes(3);
    serve();
    hideNodesFrom(0);
  }

  @Test
  void statusShowsWhatTheReachedNodeFinds() {
    nodes.getLast().close();

    Outcome outcome = viewq("status");

    assertThat(outcome.out()).containsPattern("n2 +\\S+ +ready +1/1").containsPattern("n3 .* 0/1");
    assertThat(outcome.err())
        .containsPattern("cannot reach n1 at \\S+, n2 at \\S+, although n1 reports");
  }

  @Test
  void aFirewallThatLetsOnlyOneNodeBeReachedMakesNoOtherLookFailed() {
    hideNodesFrom(1);

    assertThat(viewq("status").out()).containsPattern("n3 +\\S+ +ready +1/1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"views", "views --group 0", "cluster show"})
  void whatOneNodeKnowsIsShown(String command) {
    assertThat(viewq(command).exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"can-stop n2", "recover --yes", "cluster recover"})
  void aCommandThatNeedsEveryNodeSaysWhatItCannotReach(String command) {
    Outcome outcome = viewq(command);

    assertThat(outcome.exitCode()).isEqualTo(4);
    assertThat(outcome.out()).isEmpty();
    assertThat(outcome.err()).contains("this command", "127.0.0.", "so run it where");
  }

  @Test
  void aBackupSaysSoIfTheReachedNodeLacksAGroup(@TempDir Path scratch) {
    ScriptedNode reached = nodes.getFirst();
    reached.mapForClients =
        reached.mapForClients.toBuilder()
            .addGroups(GroupPlacement.newBuilder().addReplicas(2))
            .build();
    Outcome outcome = viewq("backup " + scratch.resolve("part"));
    assertThat(outcome.exitCode()).isEqualTo(4);
    assertThat(outcome.err()).contains(NOWHERE, "no replica of some groups");
  }

  private void hideNodesFrom(int firstIndex) {
    ClusterMap.Builder map = nodes.getFirst().map.toBuilder();
    for (int i = firstIndex; i < nodes.size(); i++) {
      map.setNodes(i, map.getNodes(i).toBuilder().setHost(NOWHERE));
    }
    nodes.getFirst().mapForClients = map.build();
  }
}
