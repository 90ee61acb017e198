package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Node 1 has the directory, node 2 keeps the standby, and node 3 is wh01. */
@Tag("slow")
@Timeout(120)
class LateWorkTest extends InProcessClusterScenario {
  private static final String UNDO = "standby promote wh01 --to=wh01 --yes";

  @Test
  void anUndoingIsTakenBackIfTheHostHasConfirmedAChangeJustBeforeIt() throws Exception {
    serve(3, "--replicas=1", "--groups=1", "--site-groups=1", "--sites=-,hq,wh01");
    succeed(cluster.viewq("enqueue wh01 pick 0 --id=early"));
    succeed(cluster.viewq("standby add wh01 --at=hq --mbit=8"));
    awaitCopied();
    cluster.crash(2);
    succeed(cluster.viewq("enqueue wh01 pick 0 --id=in-the-gap"));
    cluster.crash(3);
    cluster.start(2);
    await(() -> cluster.get(2, "/v1/node/report").at("/copies/0/position").asLong(0) > 0);
    succeed(cluster.viewq("standby promote wh01 --yes"));
    cluster.start(3);
    await(() -> !Fences.isUnfenced(cluster.mapAt(1), "wh01"));

    succeed(cluster.viewq("enqueue wh01 pick 0 --id=late"));
    undoAsIfTheCheckHadPassed();
    Outcome undoing = cluster.viewq(UNDO);

    assertThat(undoing.exitCode()).as("%s", undoing).isEqualTo(ExitCode.REFUSED.number());
    assertThat(undoing.err()).contains("taken back");
    succeed(cluster.viewq("task wh01 late"));
    assertThat(succeed(cluster.viewq("standby gap wh01")).out()).contains("in-the-gap");

    succeed(cluster.viewq(UNDO + " --force"));
    succeed(cluster.viewq("task wh01 in-the-gap"));
    assertThat(succeed(cluster.viewq("standby gap wh01")).out()).contains("late  ");
  }

  private void undoAsIfTheCheckHadPassed() throws Exception {
    Proposal undo = Proposal.of(new MapChange.Promote("wh01", "wh01", 0, List.of(), Map.of()));
    await(
        () -> cluster.administrationAt(1).propose(undo).join() instanceof ProposalResult.Accepted);
    await(() -> !Fences.isUnfenced(cluster.mapAt(1), "wh01"));
  }

  /** Waits until the standby has all that was acknowledged before this call. */
  private void awaitCopied() throws Exception {
    long nanos = System.nanoTime();
    await(
        () -> {
          long sinceMillis = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
          JsonNode standby = cluster.get(1, "/v1/standbys").path("standbys").path(0);
          return standby.path("state").asString("").equals("current")
              && standby.get("lag_ms").asLong() < sinceMillis;
        });
  }
}
