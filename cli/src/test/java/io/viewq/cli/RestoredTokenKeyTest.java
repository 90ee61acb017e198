package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.succeed;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.node.ObjectNode;

/** A token that the old cluster has revoked does not work in a restored one. */
@Timeout(120)
class RestoredTokenKeyTest extends InProcessClusterScenario {
  private static final String QUEUES = "/v1/zones/dock/queues";

  private Path backup;
  private Path oldFiles;
  private Path oldKey;
  private String revokedBefore;
  private String revokedAfter;

  @BeforeEach
  void backUpAndMakeANewCluster() throws Exception {
    serve(1, "--groups=1");
    cluster.enqueue("dock");
    revokedBefore = issue("before");
    revokedAfter = issue("after");
    succeed(cluster.viewq("revoke --name=before"));
    backup = scratch.resolve("backup");
    succeed(cluster.viewq("backup " + backup));
    oldFiles = cluster.files();
    oldKey = cluster.home(1).resolve("token.pub");
    cluster.close();
    long issuedSecond = Instant.now().getEpochSecond();
    InProcessCluster.await(() -> Instant.now().getEpochSecond() > issuedSecond);
    cluster = new InProcessCluster(scratch.resolve("restored"));
    cluster.init(1, "--groups=1", "--for-restore");
  }

  @Test
  void theOldKeyIsRefusedAndItsTokensAreRevokedIfItComesLater() throws Exception {
    Path newKey = Files.copy(cluster.home(1).resolve("token.pub"), scratch.resolve("new.pub"));
    installKey(oldKey);

    Outcome refused = restore();
    assertThat(refused.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(refused.err()).contains("token key");

    installKey(newKey);
    succeed(restore());
    installKey(oldKey);
    start();

    assertThat(cluster.getWith(revokedAfter, 1, QUEUES).body()).contains("of this signing key");
  }

  @Test
  void aBackupThatDoesNotNameItsKeyLetsInOnlyNewTokens() throws Exception {
    ObjectNode manifest = (ObjectNode) Json.MAPPER.readTree(backup.resolve("manifest.json"));
    EditedManifestTest.write(manifest.without("token_key"), backup);
    installKey(oldKey);

    succeed(restore());
    start();

    String fresh =
        succeed(run("token", oldFiles.toString(), "--role=device", "--name=after")).out();
    InProcessCluster.await(() -> cluster.statusOf(1, QUEUES, fresh) == 200);
    assertThat(cluster.statusOf(1, QUEUES, revokedBefore)).isEqualTo(401);
    assertThat(cluster.statusOf(1, QUEUES, revokedAfter)).isEqualTo(401);
  }

  private void start() throws Exception {
    cluster.start(1);
    cluster.awaitReady();
  }

  private void installKey(Path key) throws Exception {
    Files.copy(key, cluster.home(1).resolve("token.pub"), REPLACE_EXISTING);
  }

  private Outcome restore() {
    return run("restore", backup.toString(), cluster.home(1).toString());
  }

  private String issue(String name) {
    return succeed(run("token", cluster.files().toString(), "--role=device", "--name=" + name))
        .out();
  }
}
