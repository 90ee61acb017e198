package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** With sites, whoever issues a token says where it works. */
@Timeout(120)
class SiteTokensTest extends InProcessClusterScenario {
  @Test
  void noRoleWorksEverywhereByDefault() throws Exception {
    cluster.init(2, "--sites=wh01,wh02", "--replicas=1");

    for (String role : List.of("device", "producer", "supervisor", "admin", "read-only")) {
      assertRefused(token("--role=" + role), "--all-zones");
    }
    assertRefused(token("--role=device --site=wh01 --all-zones"), "only one of");
    assertRefused(token("--role=device --all-zones=false"), "--all-zones");
    assertRefused(token("--role=device --site=wh03"), "only of wh01, wh02");
    assertThat(cluster.files().resolve("issued.tsv")).doesNotExist();
  }

  @Test
  void aSitesTokenWorksInThatSitesZonesAlone() throws Exception {
    cluster.init(2, "--sites=wh01,wh011", "--replicas=1", "--groups=1", "--site-groups=1");
    cluster.start(1, 2);
    cluster.awaitReady();
    String local = succeed(token("--role=device --site=wh01")).out();
    String global = succeed(token("--role=device --all-zones")).out();

    List<String> zones = List.of("wh01", "wh01-dock", "wh011", "wh011-dock", "office");
    assertThat(zones).map(zone -> statusIn(zone, local)).containsExactly(200, 200, 403, 403, 403);
    assertThat(zones).map(zone -> statusIn(zone, global)).containsOnly(200);
  }

  @Test
  void aSiteWhoseNameBeginsAnothersHasNoTokenOfItsOwn() throws Exception {
    cluster.init(2, "--sites=wh01,wh01-annex", "--replicas=1");

    assertRefused(token("--role=device --site=wh01"), "also work at wh01-annex");
    succeed(token("--role=device --site=wh01-annex"));
  }

  @Test
  void theFirstSiteChangesTheDefaultButNoToken() throws Exception {
    cluster.init(1, "--groups=1");
    cluster.start(1);
    cluster.awaitReady();
    String earlier = succeed(token("--role=device")).out();

    succeed(cluster.viewq("cluster add " + cluster.address(2) + " --site=wh02"));

    assertRefused(token("--role=device"), "such as wh02");
    succeed(token("--role=device --site=wh02"));
    assertThat(statusIn("office", earlier)).isEqualTo(200);
  }

  private int statusIn(String zone, String token) throws Exception {
    return cluster.statusOf(1, "/v1/zones/" + zone + "/queues", token);
  }

  private Outcome token(String options) {
    return run(("token " + cluster.files() + " --name=robot " + options).split(" ", -1));
  }

  private static void assertRefused(Outcome outcome, String cause) {
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(outcome.out()).isEmpty();
    assertThat(outcome.err()).contains(cause);
  }
}
