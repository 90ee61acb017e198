package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.tokens.IssuedTokens;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.security.Role;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.cluster.security.TokenIssuer;
import io.viewq.node.directory.MapSeed;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Once {@code viewq revoke} has succeeded, no group takes the token. */
@Timeout(120)
@Tag("slow")
class RevokedTokensTest {
  @TempDir private Path scratch;
  private InProcessCluster cluster;

  /** Of two nodes with groups of one replica, the one that has the directory, and the other. */
  private int keeper;

  private int other;

  @BeforeEach
  void makeRoom() {
    cluster = new InProcessCluster(scratch);
  }

  @AfterEach
  void noNodeFailed() throws IOException {
    cluster.close();
  }

  @Test
  void revokeFailsWhileAGroupIsDownAndTheGroupCatchesUpByItself() throws Exception {
    foundTwoHalves();
    Path stolen = token("stolen");
    String zone = zoneOn(other);
    cluster.crash(other);

    Outcome failed = cluster.viewq("revoke --name=stolen");

    assertThat(failed.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(failed.err()).contains("on [n%d]".formatted(other), "Revoke it again");
    assertThat(status(stolen, keeper, "/v1/whoami")).isEqualTo(401);
    cluster.start(other);
    await(() -> status(stolen, other, zone + "/queues") == 401);
    succeed(cluster.viewq("revoke --name=stolen"));
  }

  @Test
  void aNodeOnOldFilesThatIsCutOffFromTheDirectoryServesAllButTheRevokedToken() throws Exception {
    foundTwoHalves();
    Path stolen = token("stolen");
    Path good = token("good");
    String zone = zoneOn(other);
    int group = cluster.get(other, zone).required("group").asInt();
    String feed =
        "/v1/events?after=" + cluster.get(other, "/v1/events").required("next").asString();
    Path map = cluster.data(other).resolve("map");
    await(() -> Files.exists(map));
    byte[] oldMap = Files.readAllBytes(map);
    succeed(cluster.viewq("revoke --name=stolen"));
    cluster.crash(keeper, other);
    Files.write(map, oldMap);
    Files.deleteIfExists(cluster.home(other).resolve(MapSeed.NAME));

    cluster.start(other);
    await(() -> status(good, other, zone + "/queues") == 200);

    assertThat(cluster.mapAt(other).revoked()).isEmpty();
    assertThat(status(stolen, other, zone + "/queues")).isEqualTo(401);
    assertThat(status(good, other, feed)).isEqualTo(200);
    assertThat(status(stolen, other, feed)).isEqualTo(401);
    assertThat(status(stolen, other, "/v1/events")).isEqualTo(401);
    assertThat(status(good, other, zone + "/events")).isEqualTo(200);
    assertThat(status(stolen, other, zone + "/events")).isEqualTo(401);
    assertThat(post(stolen, other, zone + "/sessions", "{}")).isEqualTo(401);
    assertThat(post(stolen, other, "/v1/node/backup/" + group, "{}")).isEqualTo(401);
    assertThat(post(good, other, "/v1/node/backup/" + group, "{}")).isEqualTo(200);
    String name = zone.substring(zone.lastIndexOf('/') + 1);
    assertThat(cluster.viewq("enqueue %s q 1 --token-file=%s".formatted(name, stolen)).exitCode())
        .isEqualTo(ExitCode.DENIED.number());
  }

  @Test
  void aGroupThatIsStartedEmptyCopiesTheRevocationsAgain() throws Exception {
    foundTwoHalves();
    Path stolen = token("stolen");
    String zone = zoneOn(other);
    Path old = cluster.archive("old");
    succeed(cluster.viewq("revoke --name=stolen"));
    cluster.crash(other);
    cluster.install(other, old);

    cluster.start(other);
    await(() -> cluster.viewq("recover --yes --start-empty").exitCode() == 0);
    cluster.awaitReady();

    assertThat(status(stolen, other, zone + "/queues")).isEqualTo(401);
    succeed(cluster.viewq("revoke --name=stolen"));
  }

  @Test
  void aRevocationThatOnlyAnotherGroupsLogStillHasOutlastsARecovery() throws Exception {
    foundTwoHalves();
    Path stolen = token("stolen");
    Path good = token("good");
    String lost = zoneOn(keeper) + "/queues";
    String kept = zoneOn(other) + "/queues";
    revokeAndLoseAllButTheOtherGroup();

    cluster.start(keeper, other);
    await(() -> cluster.viewq("recover --yes --start-empty").exitCode() == 0);
    await(() -> status(good, keeper, lost) == 200 && status(stolen, other, kept) == 401);

    assertThat(status(stolen, keeper, lost)).isEqualTo(401);
    await(() -> cluster.mapAt(keeper).revoked().size() == 2); // The token, and its name.
  }

  private void revokeAndLoseAllButTheOtherGroup() throws Exception {
    Path old = cluster.archive("old");
    Path map = cluster.data(other).resolve("map");
    await(() -> Files.exists(map));
    byte[] oldMap = Files.readAllBytes(map);
    await(() -> cluster.viewq("revoke --name=stolen").exitCode() == 0);
    cluster.crash(keeper, other);
    cluster.install(keeper, old);
    Files.write(map, oldMap);
    Files.deleteIfExists(cluster.home(other).resolve(MapSeed.NAME));
  }

  /** Commands of earlier releases refuse a map with any other field. */
  @Test
  void aRevocationAddsNoFieldToTheMap() throws Exception {
    foundTwoHalves();
    token("stolen");
    succeed(cluster.viewq("revoke --name=stolen"));
    String change = "{\"change\": {\"action\": \"revoke\", \"tokens\": [\"ffffffffffffffff\"]}}";

    assertThat(
            List.of(
                cluster.get(keeper, "/v1/cluster/map"),
                cluster.post(keeper, "/v1/cluster/changes", change)))
        .allSatisfy(
            page ->
                assertThat(page.required("map").propertyNames())
                    .containsOnly(
                        "version", "nodes", "last_number", "ring", "groups", "revoked", "level"));
  }

  @Test
  void anAdminMayRevokeTheirOwnTokenAndEveryCommandThenSaysSo() throws Exception {
    foundTwoHalves();
    String own = " --token-file=" + token("leaver");

    succeed(cluster.viewq("revoke --name=leaver" + own));

    for (String line :
        List.of(
            "status",
            "views",
            "zones",
            "can-stop n1",
            "recover --yes",
            "cluster show",
            "cluster wait",
            "cluster rebalance",
            "revoke --name=leaver",
            "backup " + scratch.resolve("backup"),
            "search x",
            "claim z q")) {
      Outcome outcome = cluster.viewq(line + own);
      assertThat(outcome.exitCode()).as("%s: %s", line, outcome).isEqualTo(6);
    }
  }

  @Test
  void aCommandSaysSoEvenIfMostNodesAreDown() throws Exception {
    cluster.init(3, "--groups=1");
    cluster.start(1, 2, 3);
    cluster.awaitReady();
    Path stolen = token("stolen");
    succeed(cluster.viewq("revoke --name=stolen"));
    await(() -> status(stolen, 2, "/v1/whoami") == 401);
    cluster.crash(1, 3);

    for (String line : List.of("status", "enqueue z q 1")) {
      Outcome outcome = cluster.viewq(line + " --token-file=" + stolen);
      assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(ExitCode.DENIED.number());
    }
  }

  @Test
  void aTokenThatIsRevokedBeforeAnyNodeHasItsKeyOutlastsTheOldKey() throws Exception {
    foundTwoHalves();
    List<String> zones = List.of(zoneOn(keeper), zoneOn(other));
    Path fresh = initOtherCluster();
    TokenGrant grant = TokenGrant.of(Role.ADMIN, "stolen");
    Path stolen = Files.writeString(scratch.resolve("stolen"), TokenIssuer.of(fresh).issue(grant));
    succeed(revoke(LongStream.of(HexFormat.fromHexDigitsToLong(grant.id()))));
    Path ofOldKey = token("old");
    assertThat(status(ofOldKey, keeper, zones.getFirst() + "/queues")).isEqualTo(200);
    Random ids = new Random(1);
    succeed(revoke(ids.longs(19_999)));

    takeSigningKeyOf(fresh);
    for (int batch = 0; batch < 4; batch++) {
      succeed(revoke(ids.longs(20_000)));
    }

    assertThat(revoke(ids.longs(1)).err()).contains("at most 100000", "replace the signing key");
    for (String zone : zones) {
      for (int node : List.of(keeper, other)) {
        assertThat(status(stolen, node, zone + "/queues")).isEqualTo(401);
        assertThat(status(ofOldKey, node, zone + "/queues")).isEqualTo(401);
      }
      assertThat(cluster.get(keeper, zone + "/queues").has("queues")).isTrue();
    }
  }

  @Test
  void aNewSigningKeyMakesRoomForRevocations() throws Exception {
    foundTwoHalves();
    revoke(LongStream.range(0, 100_000));
    await(() -> cluster.mapAt(keeper).revoked().size() == 100_000);
    takeSigningKeyOf(initOtherCluster());
    token("stolen");

    succeed(revokeBesideMany("stolen"));
  }

  @Test
  void aReplacedKeysRevocationsMakeRoomAndItsTokensStayRefusedByAHostThatHasIt() throws Exception {
    foundTwoHalves();
    Path ofOldKey = token("old");
    Path oldKey = cluster.archive("old").resolve("n1/token.pub");
    fillTheListWith(grant -> grant);
    assertThat(revokeBesideMany("old").err()).contains("replace the signing key");
    takeSigningKeyOf(initOtherCluster());

    revokeOneMoreInPlaceOfTheOthers();

    cluster.crash(keeper, other);
    Files.copy(oldKey, cluster.home(other).resolve("token.pub"), REPLACE_EXISTING);
    cluster.start(other);
    assertThat(status(ofOldKey, other, "/v1/whoami")).isEqualTo(401);
  }

  @Test
  void expiredTokensRevocationsMakeRoom() throws Exception {
    foundTwoHalves();
    fillTheListWith(grant -> grant.until(Instant.ofEpochSecond(1_000)));
    String ofAllTimes =
        "{\"change\": {\"action\": \"revoke\", \"tokens\": [\"all/00000000ffffffff\"]}}";
    assertThat(cluster.post(keeper, "/v1/cluster/changes", ofAllTimes).toString())
        .contains("have not expired");

    revokeOneMoreInPlaceOfTheOthers();
  }

  private void fillTheListWith(UnaryOperator<TokenGrant> terms) throws Exception {
    List<TokenGrant> grants =
        Stream.generate(() -> TokenGrant.of(Role.DEVICE, "many"))
            .map(terms)
            .limit(100_000)
            .toList();
    IssuedTokens.add(cluster.files(), grants, TokenIssuer.of(cluster.files()).keyFingerprint());
    revokeBesideMany("many");
    await(
        () ->
            Stream.of(keeper, other)
                .allMatch(node -> cluster.mapAt(node).revoked().size() == 100_000 + 1));
  }

  private void revokeOneMoreInPlaceOfTheOthers() throws Exception {
    Path stolen = token("stolen");

    succeed(revokeBesideMany("stolen"));

    assertThat(status(stolen, other, zoneOn(other) + "/queues")).isEqualTo(401);
    cluster.crash(keeper, other);
    cluster.start(keeper, other);
    cluster.awaitReady();
    succeed(cluster.viewq("cluster wait"));
    // The token and the blanket revocation, beside the two names.
    assertThat(cluster.mapAt(keeper).revoked().size()).isEqualTo(4);
  }

  private Path initOtherCluster() {
    Path fresh = scratch.resolve("fresh");
    succeed(run("init", fresh.toString(), "--secure", "--nodes=" + cluster.address(1)));
    return fresh;
  }

  private void takeSigningKeyOf(Path fresh) throws Exception {
    for (String file : List.of("keys/token.key", "admin.token")) {
      Files.copy(fresh.resolve(file), cluster.files().resolve(file), REPLACE_EXISTING);
    }
    for (int node : List.of(keeper, other)) {
      cluster.crash(node);
      Files.copy(
          fresh.resolve("n1/token.pub"), cluster.home(node).resolve("token.pub"), REPLACE_EXISTING);
      cluster.start(node);
    }
    cluster.awaitReady();
  }

  private void foundTwoHalves() throws Exception {
    cluster.init(2, "--groups=2", "--replicas=1");
    cluster.start(1, 2);
    cluster.awaitReady();
    keeper = cluster.mapAt(1).directoryReplicas().getFirst().number();
    other = 3 - keeper;
  }

  /** Returns the path of a zone whose group is on that node. */
  private String zoneOn(int node) throws Exception {
    for (int number = 0; ; number++) {
      String path = "/v1/zones/z" + number;
      int group = cluster.get(node, path).required("group").asInt();
      if (cluster.mapAt(node).replicasOf(group).getFirst().number() == node) {
        return path;
      }
    }
  }

  private Outcome revoke(LongStream ids) {
    Stream<String> command = Stream.of("revoke", "--force", "--cluster=" + cluster.files());
    String[] words =
        Stream.concat(command, ids.mapToObj(HexFormat.of()::toHexDigits)).toArray(String[]::new);
    return untilDecided(() -> run(words));
  }

  private Outcome revokeBesideMany(String name) {
    return untilDecided(() -> cluster.viewq("revoke --name=" + name));
  }

  /**
   * With so long a list, a busy machine can outlast the command, which then asks to be run again.
   */
  private static Outcome untilDecided(Supplier<Outcome> revocation) {
    Outcome outcome;
    do {
      outcome = revocation.get();
    } while (Stream.of("it is safe to run this again", "Revoke it again to confirm")
        .anyMatch(outcome.err()::contains));
    return outcome;
  }

  private Path token(String name) {
    Path file = scratch.resolve(name + ".token");
    succeed(
        run(
            "token",
            cluster.files().toString(),
            "--role=admin",
            "--name=" + name,
            "--out=" + file));
    return file;
  }

  private int status(Path token, int node, String path) throws Exception {
    return send(token, node, path, "GET", "");
  }

  private int post(Path token, int node, String path, String body) throws Exception {
    return send(token, node, path, "POST", body);
  }

  private int send(Path token, int node, String path, String method, String body) throws Exception {
    Credentials bearer = Credentials.of(cluster.files().resolve("ca.pem"), Files.readString(token));
    try (HttpClient http = bearer.httpClient()) {
      HttpRequest request =
          bearer
              .request(Address.parse(cluster.address(node)), path)
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .build();
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
