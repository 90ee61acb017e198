package io.viewq.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.Backend.SeenView;
import io.viewq.group.Clock;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.Status;
import io.viewq.group.View;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentViewsTest {
  private static final NodeId NODE = new NodeId(1);

  private long nowMillis = 1_000_000;
  private final RecentViews views = new RecentViews(Clock.following(() -> nowMillis));

  @Test
  void aViewThatIsDeliveredLateKeepsItsTime() {
    serveAt(5_000);
    nowMillis += 600_000;

    deliver(6_000, 0);

    assertThat(times()).containsExactly(1_001_000L);
  }

  @Test
  void aNodeThatFirstHearsAnOldTimeCorrectsItself() {
    deliver(6_000, 0);
    assertThat(times()).isEmpty();

    serveAt(6_000);
    serveAt(606_000);

    assertThat(times()).containsExactly(400_000L);
  }

  @Test
  void timeInWhichNoReplicaRanCounts() {
    deliver(6_000, 0);
    deliver(7_000, 500_000);
    serveAt(8_000);

    assertThat(times()).containsExactly(498_000L, 999_000L);
  }

  @Test
  void timesOutlastTheQuorum() {
    serveAt(5_000);
    deliver(5_000, 0);

    views.statusChanged(Status.STARTING);
    nowMillis += 600_000;

    assertThat(times()).containsExactly(1_000_000L);
  }

  private void serveAt(long groupMillis) {
    views.statusChanged(
        new Status(Status.Role.FOLLOWER, NODE, true, true, groupMillis - nowMillis, ""));
  }

  private void deliver(long groupMillis, long downtimeMillis) {
    List<NodeId> members = List.of(NODE);
    Roster roster = Roster.vacant(members);
    View view =
        new View(
            1,
            1,
            Epoch.NONE,
            NODE,
            members,
            roster,
            View.Cause.FAILOVER,
            "",
            true,
            0,
            downtimeMillis);
    views.followDowntime(view);
    views.add(view, groupMillis + downtimeMillis);
  }

  private List<Long> times() {
    return views.list().stream().map(SeenView::wallMillis).toList();
  }
}
