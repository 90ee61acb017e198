package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.security.Role;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.cluster.security.TokenIssuer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code viewq revoke --name} covers the tokens of every copy of the operator's directory. */
@Timeout(120)
class RevokedNamesTest extends InProcessClusterScenario {
  private static final String QUEUES = "/v1/zones/z/queues";

  private Path copy;

  @BeforeEach
  void start() throws Exception {
    cluster.init(2, "--groups=1", "--replicas=1");
    cluster.start(1, 2);
    cluster.awaitReady();
    copy = cluster.archive("copy");
  }

  @Test
  void earlierTokensOfBothCopiesAreRefusedAndLaterOnesTaken() throws Exception {
    String own = issue(cluster.files(), "robot");
    String other = issue(cluster.files(), "robot-2");
    String fromCopy = issue(copy, "robot");

    Outcome revoked = succeed(cluster.viewq("revoke --name=robot --json"));
    String later = issue(copy, "robot");

    assertThat(revoked.out()).contains("\"names\":[\"robot\"]");
    assertThat(revoked.err()).isEmpty();
    assertThat(statusOf(own)).isEqualTo(401);
    assertThat(statusOf(fromCopy)).isEqualTo(401);
    assertThat(statusOf(other)).isEqualTo(200);
    assertThat(statusOf(later)).isEqualTo(200);
    assertThat(statusOf(issue(cluster.files(), "robot"))).isEqualTo(200);
  }

  @Test
  void aNameThatOnlyTheCopyKnowsMayBeATypingMistake() throws Exception {
    String token = issue(copy, "robot");

    assertThat(cluster.viewq("revoke --name=robot").exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(statusOf(token)).isEqualTo(200);
    succeed(cluster.viewq("revoke --name=robot --force"));
    assertThat(statusOf(token)).isEqualTo(401);
  }

  @Test
  void aTokenFromAFastClockIsCoveredAndSoIsItsReplacementInTurn() throws Exception {
    long tomorrow = Instant.now().plus(Duration.ofDays(1)).getEpochSecond();
    String early =
        TokenIssuer.of(copy).issue(TokenGrant.of(Role.DEVICE, "robot").issuedAt(tomorrow));
    assertThat(cluster.statusOf(2, "/v1/whoami", early)).isEqualTo(200);

    assertThat(succeed(cluster.viewq("revoke --name=robot --force")).err())
        .contains("clock is ahead");
    assertThat(statusOf(early)).isEqualTo(401);
    assertThat(statusOf(issue(copy, "robot"))).isEqualTo(401);

    succeed(run("cluster", "wait", "--cluster=" + copy));
    String replacement = issue(copy, "robot");
    assertThat(statusOf(replacement)).isEqualTo(200);

    cluster.crash(1, 2);
    cluster.start(1, 2);
    cluster.awaitReady();
    succeed(cluster.viewq("revoke --name=robot --force"));
    assertThat(statusOf(replacement)).isEqualTo(401);
  }

  private int statusOf(String token) throws Exception {
    return cluster.statusOf(1, QUEUES, token);
  }

  private static String issue(Path directory, String name) {
    return succeed(run("token", directory.toString(), "--role=device", "--name=" + name)).out();
  }
}
