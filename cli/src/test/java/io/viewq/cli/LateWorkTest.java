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
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.ZoneTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
    undoJustAfterLateWork(/* groups= */ 1);
    Outcome undoing = cluster.viewq(UNDO);

    assertThat(undoing.exitCode()).as("%s", undoing).isEqualTo(ExitCode.REFUSED.number());
    assertThat(undoing.err()).contains("taken back");
    succeed(cluster.viewq("task wh01 late"));
    assertThat(succeed(cluster.viewq("standby gap wh01")).out()).contains("in-the-gap");

    succeed(cluster.viewq(UNDO + " --force"));
    succeed(cluster.viewq("task wh01 in-the-gap"));
    assertThat(succeed(cluster.viewq("standby gap wh01")).out()).contains("late  ");
  }

  @Test
  void itIsTakenBackAgainIfTheCommandEndedWhileItTurnedBack() throws Exception {
    undoJustAfterLateWork(/* groups= */ 1);
    reseatAt("hq");

    Outcome repeat = cluster.viewq(UNDO);

    assertThat(repeat.exitCode()).as("%s", repeat).isEqualTo(ExitCode.REFUSED.number());
    succeed(cluster.viewq("task wh01 late"));
  }

  @Test
  void itIsNotTakenBackOnceAGroupHasBegunAtTheSite() throws Exception {
    undoJustAfterLateWork(/* groups= */ 2);
    ZoneTable zones = cluster.mapAt(1).zones();
    String other =
        Stream.iterate(0, it -> it + 1)
            .map(it -> "wh01-" + it)
            .filter(it -> zones.groupOf(it) != zones.groupOf("wh01"))
            .findFirst()
            .orElseThrow();
    int begun = zones.groupOf(other);
    await(
        () -> {
          cluster.post(3, "/v1/node/recover", "{\"groups\":[{\"group\":%d}]}".formatted(begun));
          return !cluster.mapAt(1).group(begun).owesEra();
        });
    succeed(cluster.viewq("enqueue %s pick 0 --id=at-home".formatted(other)));

    Outcome repeat = cluster.viewq(UNDO);

    assertThat(repeat.exitCode()).as("%s", repeat).isEqualTo(ExitCode.REFUSED.number());
    succeed(cluster.viewq("task %s at-home".formatted(other)));

    succeed(cluster.viewq(UNDO + " --force"));
    succeed(cluster.viewq("task %s at-home".formatted(other)));
    assertThat(succeed(cluster.viewq("standby gap wh01")).out()).contains("late  ");
  }

  private void undoJustAfterLateWork(int groups) throws Exception {
    serve(3, "--replicas=1", "--groups=1", "--site-groups=" + groups, "--sites=-,hq,wh01");
    succeed(cluster.viewq("enqueue wh01 pick 0 --id=early"));
    succeed(cluster.viewq("standby add wh01 --at=hq --mbit=8"));
    awaitCopied();
    cluster.crash(2);
    succeed(cluster.viewq("enqueue wh01 pick 0 --id=in-the-gap"));
    cluster.crash(3);
    cluster.start(2);
    for (int i = 0; i < groups; i++) {
      String position = "/copies/%d/position".formatted(i);
      await(() -> cluster.get(2, "/v1/node/report").at(position).asLong(0) > 0);
    }
    succeed(cluster.viewq("standby promote wh01 --yes"));
    cluster.start(3);
    await(() -> !Fences.isUnfenced(cluster.mapAt(1), "wh01"));

    succeed(cluster.viewq("enqueue wh01 pick 0 --id=late"));
    reseatAt("wh01"); // As a command does whose first count has passed.
  }

  /** Changes the map as the command does, but begins no era. */
  private void reseatAt(String place) throws Exception {
    Proposal move = Proposal.of(new MapChange.Promote("wh01", place, 0, List.of(), Map.of()));
    await(
        () -> cluster.administrationAt(1).propose(move).join() instanceof ProposalResult.Accepted);
    await(
        () -> {
          Topology map = cluster.mapAt(1);
          return map.site("wh01").orElseThrow().place().equals(place)
              && !Fences.isUnfenced(map, "wh01");
        });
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
