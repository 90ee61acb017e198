package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Search;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A search by a client that was given only node 1, which is cut off from its peers. */
class SearchTest extends ScriptedTest {
  @BeforeEach
  void nameCluster() {
    cluster.identify("site");
  }

  @Test
  void anotherNodeGivesThePage() {
    cluster.script = copy -> copy.answer(copy.node().number <= 2 ? page(0, 1, 2, 3) : page());
    assertThat(unavailableGroups()).isEmpty();
  }

  @Test
  void groupsThatNoNodeReachesStayUnavailable() {
    cluster.script = copy -> copy.answer(copy.node().number == 1 ? page(0) : page(2, 3));
    assertThat(unavailableGroups()).containsExactly(2, 3);
  }

  @Test
  void nodesThatAreDeadOrSilentDoNotHoldThePageBack() {
    cluster.node(2).kill();
    cluster.node(3).silent = true;
    cluster.script =
        copy -> {
          if (!copy.node().silent) {
            copy.answer(page(1));
          }
        };
    assertThat(unavailableGroups()).containsExactly(1);
  }

  private List<Integer> unavailableGroups() {
    Search search = Search.getDefaultInstance();
    return cluster.client().build().search(search).run().getUnavailableGroupsList();
  }

  private static Reply.Builder page(Integer... unavailable) {
    return Reply.newBuilder()
        .setFound(Found.newBuilder().addAllUnavailableGroups(List.of(unavailable)));
  }
}
