package io.viewq.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Search;
import io.viewq.state.access.Revocation;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.Requester;
import io.viewq.state.validation.ValidRequest;
import java.security.KeyPair;
import java.security.Signature;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

class TokensTest {
  private static final KeyPair KEYS = SecureDirectory.newTokenKeys();
  private static final TokenIssuer ISSUER = new TokenIssuer(KEYS.getPrivate());
  private static final TokenGrant ROBOT = TokenGrant.of(Role.DEVICE, "robot-1").inZones("wh07-");

  private Instant now = Instant.ofEpochSecond(1_000);
  private final TokenVerifier verifier = new TokenVerifier(KEYS.getPublic(), () -> now);
  private final Gate gate = new Gate(verifier);

  @BeforeEach
  void knowTheRevocations() {
    verifier.markCurrent();
  }

  @Test
  void noReadOfEventsWaitsPastTheEndOfItsToken() throws Exception {
    gate.present(ISSUER.issue(TokenGrant.of(Role.ADMIN, "ada").until(now.plusSeconds(5))));

    for (String zone : List.of("wh", "")) {
      ReadEvents.Builder read = ReadEvents.newBuilder().setWaitMs(30_000);
      Request request = Request.newBuilder().setZone(zone).setReadEvents(read).build();

      assertThat(gate.permit(ValidRequest.ofNode(request)).request().getReadEvents().getWaitMs())
          .isEqualTo(5_000);
    }
  }

  @Test
  void aTokenSaysWhatItWasIssuedWithUntilItExpires() throws Exception {
    TokenGrant grant = ROBOT.until(now.plusSeconds(60));
    String token = ISSUER.issue(grant);
    assertThat(gate.present(token)).isEqualTo(grant);
    now = now.plusSeconds(59);
    assertThat(gate.grant()).isEqualTo(grant);

    now = now.plusSeconds(1);

    assertThatThrownBy(gate::grant).hasMessageContaining("expired");
    assertThatThrownBy(() -> gate.present(token)).hasMessageContaining("expired");
  }

  @Test
  void aBadTokenIsRefusedAndDoesNotInheritTheLastGoodOne() throws Exception {
    String good = ISSUER.issue(ROBOT);
    String[] robot = good.split("\\.", -1);
    String[] admin = ISSUER.issue(TokenGrant.of(Role.ADMIN, "admin")).split("\\.", -1);
    List<String> bad =
        List.of(
            "",
            ".",
            "..",
            "a.b",
            "a.b.c",
            "é.é.é",
            "x".repeat(10_000),
            good.substring(1),
            good.substring(0, good.length() - 4),
            robot[0] + "." + admin[1] + "." + robot[2],
            admin[0] + "." + admin[1] + ".",
            new TokenIssuer(SecureDirectory.newTokenKeys().getPrivate()).issue(ROBOT));

    for (String token : bad) {
      gate.present(good);
      assertThatThrownBy(() -> gate.present(token)).isInstanceOf(InvalidRequestException.class);
      assertThatThrownBy(gate::grant).isInstanceOf(InvalidRequestException.class);
    }
  }

  @Test
  void aMadeUpWorkerIsTheBearersOwnAndFollowsFromTheKey() throws Exception {
    OpenSession.Builder keyed = OpenSession.newBuilder().setKey("k");

    assertThat(workerFor(keyed)).startsWith("robot-1/").isEqualTo(workerFor(keyed));
    assertThat(workerFor(OpenSession.newBuilder()))
        .isNotEqualTo(workerFor(OpenSession.newBuilder()));
    assertThat(workerFor(keyed.setWorker("robot-1/arm"))).isEqualTo("robot-1/arm");
    assertThatThrownBy(() -> workerFor(keyed.setWorker("robot-12")))
        .hasMessageContaining("only as");
  }

  @Test
  void aBearerCannotChooseWhomItActsAs() throws Exception {
    Request.Builder request =
        Request.newBuilder()
            .setZone("wh07-a")
            .setActingAs("robot-2")
            .setResolve(Resolve.newBuilder().setSession("s").setSeq(1));

    assertThat(
            ROBOT.permit(ValidRequest.of(request.build()), Requester.NONE).request().getActingAs())
        .isEqualTo("robot-1");
  }

  @Test
  void aDeviceLearnsNoTokenOfAnotherFromAnEpisode() throws Exception {
    Request.Builder read =
        Request.newBuilder()
            .setZone("wh07-a")
            .setWithEpisodes(true)
            .setGetTask(GetTask.newBuilder().setTask("t"));
    ValidRequest valid = ValidRequest.of(read.build());

    assertThat(ROBOT.permit(valid, Requester.NONE).request().getWithEpisodes()).isFalse();
    assertThat(
            TokenGrant.of(Role.SUPERVISOR, "ann")
                .permit(valid, Requester.NONE)
                .request()
                .getWithEpisodes())
        .isTrue();
  }

  @Test
  void aNameCannotLieWithinAnother() {
    assertThatThrownBy(() -> TokenGrant.of(Role.DEVICE, "dock/2"))
        .isInstanceOf(ConfigException.class);
    assertThatThrownBy(() -> TokenGrant.of(Role.DEVICE, "")).isInstanceOf(ConfigException.class);
  }

  @Test
  void aBlanketRevocationRefusesATokenAndEndsItsWaitsWhateverTheNodesKeyAndClock()
      throws Exception {
    TokenGrant grant = ROBOT.until(now.plusSeconds(60));
    for (Revocation blanket :
        List.of(Revocation.ofExpiredBy(1_060), Revocation.ofKey(ISSUER.keyFingerprint()))) {
      TokenVerifier node = new TokenVerifier(KEYS.getPublic(), () -> now);
      node.markCurrent();
      Gate connection = new Gate(node);
      connection.present(ISSUER.issue(grant));

      node.revoke(List.of(RevocationText.of(blanket)));

      assertThatThrownBy(connection::grant).hasMessageContaining("revoked");
      assertThat(connection.isRevoked(connection.bearer().orElseThrow())).isTrue();
    }
  }

  @Test
  void aNamesRevocationEndsTheWaitsOfAnEarlierTokenThoughTheConnectionHasALaterOne()
      throws Exception {
    gate.present(ISSUER.issue(ROBOT));
    Bearer earlier = gate.bearer().orElseThrow();
    gate.present(
        ISSUER.issue(TokenGrant.of(Role.DEVICE, ROBOT.name()).issuedAt(ROBOT.issuedSecond() + 1)));

    revokeTheRobotsName();

    assertThat(gate.isRevoked(earlier)).isTrue();
    assertThat(gate.isRevoked(gate.bearer().orElseThrow())).isFalse();
    assertThatThrownBy(() -> gate.present(ISSUER.issue(ROBOT)))
        .hasMessageContaining("must be dated");
  }

  @Test
  void aTokenWithoutADateIsOlderThanAnyRevocationOfItsName() throws Exception {
    assertThat(
            gate.present(signed("{\"alg\":\"RS256\",\"typ\":\"JWT\"}", robotsClaims().toString())))
        .isEqualTo(ROBOT.issuedAt(0));

    revokeTheRobotsName();

    assertThatThrownBy(gate::grant).hasMessageContaining("revoked");
  }

  @Test
  void aSignedTokenThatLacksAClaimOrHasAnOddOneIsRefused() throws Exception {
    List<String> odd = new ArrayList<>(List.of(signed("null", robotsClaims().toString())));
    odd.add(signed("{}", "null"));
    for (String claim : List.of("v", "jti", "role", "sub", "zones")) {
      odd.add(signed("{}", robotsClaims().without(claim).toString()));
      odd.add(signed("{}", robotsClaims().putNull(claim).toString()));
    }
    odd.add(signed("{}", robotsClaims().put("exp", Long.MAX_VALUE).toString()));
    odd.add(signed("{}", robotsClaims().put("exp", Long.MAX_VALUE / 500).toString()));
    odd.add(signed("{}", robotsClaims().putRawValue("queues", new RawValue("[null]")).toString()));

    for (String token : odd) {
      assertThatThrownBy(() -> gate.present(token)).hasMessageContaining("damaged");
    }
  }

  private static ObjectNode robotsClaims() {
    byte[] claims = Base64.getUrlDecoder().decode(ISSUER.issue(ROBOT).split("\\.", -1)[1]);
    return (ObjectNode) new JsonMapper().readTree(claims);
  }

  private static String signed(String header, String claims) throws Exception {
    Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
    String text =
        base64.encodeToString(header.getBytes(UTF_8))
            + "."
            + base64.encodeToString(claims.getBytes(UTF_8));
    Signature signature = Signature.getInstance("SHA256withRSA");
    signature.initSign(KEYS.getPrivate());
    signature.update(text.getBytes(UTF_8));
    return text + "." + base64.encodeToString(signature.sign());
  }

  /** Nodes of 0.4.0 refuse any other. */
  @Test
  void neitherTheDateNorTheSiteIsAClaim() {
    byte[] claims =
        Base64.getUrlDecoder().decode(ISSUER.issue(ROBOT.atSite("wh07")).split("\\.", -1)[1]);

    assertThat(new JsonMapper().readTree(claims).propertyNames())
        .containsOnly("v", "jti", "role", "sub", "zones");
  }

  @Test
  void noTokenIsDatedBeyondTheReachOfARevocation() {
    long last = Revocation.LAST_ISSUE_SECOND;

    assertThat(Revocation.ofName(1, last).lastIssueSecond()).isEqualTo(last);
    assertThatThrownBy(() -> ISSUER.issue(ROBOT.issuedAt(last + 1))).hasMessageContaining("clock");
  }

  @Test
  void aSitesTokenSearchesNoZoneOfASiteWhoseNameBeginsAlike() throws Exception {
    gate.present(ISSUER.issue(TokenGrant.of(Role.SUPERVISOR, "ada").atSite("wh07")));
    Request search =
        Request.newBuilder().setSearch(Search.newBuilder().setZonePrefix("wh07")).build();

    assertThat(gate.permit(ValidRequest.ofNode(search)).request().getSearch().getZonePrefix())
        .isEqualTo("wh07-");
  }

  private void revokeTheRobotsName() {
    long name = TokenVerifier.digestOfName(ROBOT.name());
    verifier.revoke(List.of(RevocationText.of(Revocation.ofName(name, ROBOT.issuedSecond()))));
  }

  private static String workerFor(OpenSession.Builder opening) throws InvalidRequestException {
    Request request = Request.newBuilder().setZone("wh07-a").setOpenSession(opening).build();
    return ROBOT
        .permit(ValidRequest.of(request), Requester.NONE)
        .request()
        .getOpenSession()
        .getWorker();
  }
}
