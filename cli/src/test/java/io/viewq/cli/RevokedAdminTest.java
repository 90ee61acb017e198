package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.text.Json;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node that has missed a revocation takes that admin's order, and the directory does not. */
@Tag("slow")
@Timeout(120)
class RevokedAdminTest extends InProcessClusterScenario {
  @Test
  void noGroupIsRecoveredOnARevokedAdminsWord() throws Exception {
    serve(6, "--replicas=3", "--groups=1", "--site-groups=1", "--sites=-,-,-,west,west,west");
    cluster.enqueue("west-dock");
    String files = cluster.files().toString();
    String stolen = succeed(run("token", files, "--role=admin", "--name=eve", "--all-zones")).out();
    String id =
        Json.MAPPER
            .readTree(Base64.getUrlDecoder().decode(stolen.split("\\.", -1)[1]))
            .get("jti")
            .asString();
    cluster.crash(4, 5, 6);
    Proposal revocation = Proposal.of(new MapChange.Revoke(List.of(id)));
    await(
        () -> {
          var _ = cluster.administrationAt(1).propose(revocation).join();
          return cluster.mapAt(1).revoked().contains(id);
        });
    cluster.crash(1, 2, 3);
    cluster.install(5, cluster.files());
    cluster.start(4, 5);
    await(() -> orderRecovery(stolen).body().contains("[2]"));

    cluster.start(1, 2, 3);
    await(() -> orderRecovery(stolen).statusCode() == 401);
    await(() -> cluster.isReady(1));

    assertThat(succeed(cluster.viewq("recover --yes")).out()).contains("is recovering group 2");
  }

  private HttpResponse<String> orderRecovery(String token) throws Exception {
    return cluster.postWith(token, 4, "/v1/node/recover", "{}");
  }
}
