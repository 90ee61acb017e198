package io.viewq.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.nodes.Health;
import io.viewq.api.backend.Awaited;
import io.viewq.api.backend.NodeVersion;
import io.viewq.api.backend.SiteSummary;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Group 1 waits on n1, which runs. Group 2 is on n2, of the site wh02, which does not. */
class LevelForRecoveryTest {
  @Test
  void theLevelDoesNotRiseWhileAnotherGroupsNodesAreAway() {
    assertThatThrownBy(() -> explain(2, "", false)).hasMessageContaining("groups 2 are away");
    assertThatThrownBy(() -> explain(2, "wh01", false)).hasMessageContaining("groups 2 are away");
  }

  @Test
  void unlessTheirDisksAreGivenUpOrTheOperatorWaivesThem() {
    assertThat(explain(2, "wh02", false)).contains("from level 2 to 3");
    assertThat(explain(2, "", true)).contains("from level 2 to 3");
  }

  @Test
  void atLevel3TheyDoNotMatter() {
    assertThat(explain(3, "", false)).isEmpty();
  }

  private static String explain(int level, String lostSite, boolean waivesAbsent) {
    NodeVersion program = new NodeVersion("0.6.0", 4, level, 0);
    Health health =
        new Health(
            "cluster",
            List.of(
                new Health.Node("n1", "", "not ready", 1, 0, 0, false, List.of(), "", program),
                new Health.Node("n2", "", "unreachable", 0, 0, 0, false, List.of(), "", null)),
            List.of(waitingOn(1, "n1"), waitingOn(2, "n2")),
            new Health.Group(0, "n1", List.of("n1"), List.of(), 0, false),
            List.of(
                new SiteSummary("wh01", List.of("n1"), List.of(1)),
                new SiteSummary("wh02", List.of("n2"), List.of(2))));
    StringWriter said = new StringWriter();
    new LevelForRecovery(health).explain(lostSite, waivesAbsent, new PrintWriter(said));
    return said.toString();
  }

  private static Health.Group waitingOn(int group, String node) {
    return new Health.Group(
        group, null, List.of(), List.of(new Health.Unready(node, "", Awaited.OTHER)), 0, false);
  }
}
