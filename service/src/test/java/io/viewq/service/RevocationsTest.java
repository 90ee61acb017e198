package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.Device;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevocationSource;
import io.viewq.state.access.RevokedTokens;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only the sequencer's node ever hears of a revocation here. */
class RevocationsTest extends GroupScenario {
  private static final long NAME = 21;
  private static final long NOW = 1_800_000_000;
  private static final Bearer STOLEN = Bearer.newBuilder().setToken(11).build();
  private static final Bearer GOOD = Bearer.newBuilder().setToken(12).build();

  static final class Directory implements RevocationSource {
    RevokedTokens known = RevokedTokens.NONE;
    RevokedTokens given = RevokedTokens.NONE;
    boolean isUp = true;
    long asked;
    long answered;

    @Override
    public RevokedTokens known() {
      return known;
    }

    @Override
    public void add(RevokedTokens ofGroup) {
      given = ofGroup;
    }

    @Override
    public long ask(boolean isRecovered) {
      return ++asked;
    }

    @Override
    public boolean isAnswered(long ticket) {
      answered = isUp ? asked : answered;
      return answered >= ticket;
    }
  }

  private final Directory directory = new Directory();

  @Override
  int level() {
    return 2;
  }

  @BeforeEach
  void copyOnce() {
    a.dispatcher.setRevocationSource(directory);
    a.send(manager.enqueue("x", "y"));
    tick();
  }

  @Test
  void aReplicaWhoseNodeNeverHeardRefusesEveryKindOfRequest() {
    Request claim = robot.claim();
    revoke(STOLEN);

    for (Request request :
        List.of(
            claim,
            Device.open("robot"),
            Device.resolve(claim),
            Device.lookUp(claim),
            Device.getTask("x"))) {
      assertThat(b.send(with(STOLEN, request)).error()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }
    assertThat(b.send(with(GOOD, claim)).taskIds()).containsExactly("x");
  }

  @Test
  void soDoesOneThatLagsBehindTheRevocation() {
    b.hearing = false;
    revoke(STOLEN);

    Client thief = b.send(with(STOLEN, robot.claim()));
    Client reader = b.send(with(STOLEN, Device.getTask("x")));
    b.hearing = true;
    group.settle();

    assertThat(thief.error()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(reader.error()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
  }

  @Test
  void aClaimThatWasWaitingGetsNoTask() {
    a.send(manager.claim());
    a.send(manager.claim());
    Client thief = b.send(with(STOLEN, robot.claim(60_000)));
    revoke(STOLEN);

    a.send(manager.enqueue("z"));

    assertThat(thief.error()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(stateOf("z")).isEqualTo(TaskState.READY);
  }

  @Test
  void aRetryIsNeitherShownItsResultNorToldThatNothingWasApplied() {
    Request claim = with(STOLEN, robot.claim());
    assertThat(b.send(claim).taskIds()).containsExactly("x");
    revoke(STOLEN);

    assertThat(b.send(claim).error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void copiesWithDifferentTokensShareNoAnswer() {
    Request claim = robot.claim();
    revoke(STOLEN);

    Client owner = b.submit(with(GOOD, claim));
    Client thief = b.send(with(STOLEN, claim));

    assertThat(owner.taskIds()).containsExactly("x");
    assertThat(thief.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void theCopyOutlastsRestartsAndSnapshotsAndNeedsNoDirectory() {
    revoke(STOLEN);
    b.dispatcher.writeBack();
    b.restart();
    var _ = c.rebuildFrom(b);

    for (FakeGroup.Node node : List.of(b, c)) {
      assertThat(node.send(with(STOLEN, Device.getTask("x"))).error())
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
      assertThat(node.send(with(GOOD, robot.claim())).taskIds()).hasSize(1);
    }
  }

  @Test
  void aRecoveredGroupTakesNoTokenUntilTheDirectoryHasAnsweredAgain() {
    directory.isUp = false;
    b.sending = false;
    Client inFlight = b.send(with(STOLEN, robot.claim()));
    group.recover();
    b.sending = true;
    Client early = b.send(with(STOLEN, robot.claim()));
    group.pass(2_500);
    Client late = b.send(with(STOLEN, robot.claim()));
    Client good = b.send(with(GOOD, manager.claim()));
    assertThat(a.dispatcher.unconfirmed()).contains(Unconfirmed.REVOCATIONS);

    directory.isUp = true;
    revoke(STOLEN);

    assertThat(List.of(inFlight.error(), early.error())).containsOnly(ErrorCode.NO_QUORUM);
    assertThat(late.error()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(good.taskIds()).containsExactly("x");
  }

  @Test
  void aSequencerThatKnowsLessTakesNothingBackAndLogsNothing() {
    revoke(STOLEN);
    int entries = group.logSize();

    directory.known = RevokedTokens.NONE;
    tick();

    assertThat(group.logSize()).isEqualTo(entries);
    assertThat(probe(STOLEN).answer().hasFound()).isTrue();
    assertThat(probe(GOOD).error()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void everyReplicaTellsItsNodeWhatTheLogHas() {
    Directory other = new Directory();
    b.dispatcher.setRevocationSource(other);

    revoke(STOLEN);
    tick();

    assertThat(other.given.stream().map(Revocation::token)).containsExactly(STOLEN.getToken());
  }

  @Test
  void listsItsRevocationsForANodeThatKnowsOthers() {
    revoke(STOLEN);

    assertThat(listed(gathering(0))).containsExactly(STOLEN.getToken());
    assertThat(listed(gathering(STOLEN.getToken()))).isEmpty();
    assertThat(listed(with(GOOD, gathering(0)))).isEmpty();
  }

  @Test
  void aBlanketRevocationDropsAScopedTokenForGood() {
    RevokedTokens narrow =
        RevokedTokens.of(Stream.of(new Revocation(STOLEN.getToken(), Revocation.scopeOf(7, 100))));
    Revocation later = new Revocation(GOOD.getToken(), Revocation.scopeOf(7, 101));
    directory.known = narrow;
    tick();

    assertThat(listed(gathering(1))).containsExactly(STOLEN.getToken());
    b.dispatcher.writeBack();
    b.restart();

    directory.known = RevokedTokens.of(Stream.of(Revocation.ofExpiredBy(100), later));
    tick();
    directory.known = narrow;
    tick();

    assertThat(RevokedTokens.listedIn(b.send(gathering(1)).answer().getFound()).stream())
        .containsExactly(Revocation.ofExpiredBy(100), later);
  }

  @Test
  void aGroupRefusesTheTokensOfAVoidedKeyThatANodeHasLetThrough() {
    tick();
    tick();
    Bearer voided = STOLEN.toBuilder().setScope(Revocation.scopeOf(7, 0)).build();
    b.hearing = false;
    directory.known = RevokedTokens.of(Stream.of(Revocation.ofKey(7)));
    tick();

    List<Client> thieves =
        Stream.of(robot.claim(), Device.open("robot"), Device.getTask("x"))
            .map(request -> b.send(with(voided, request)))
            .toList();
    b.hearing = true;
    group.settle();

    assertThat(thieves).extracting(Client::error).containsOnly(ErrorCode.UNAUTHENTICATED);
    Bearer ofNewKey = GOOD.toBuilder().setScope(Revocation.scopeOf(8, 0)).build();
    assertThat(b.send(with(ofNewKey, Device.getTask("x"))).answer().hasTask()).isTrue();
  }

  private List<Long> listed(Request request) {
    return b.send(request).answer().getFound().getRevokedTokensList();
  }

  private static Request gathering(long sum) {
    return Request.newBuilder()
        .setSearch(Search.newBuilder().setSought(Sought.ALL_QUEUES).setKnownRevocations(sum))
        .build();
  }

  private Client probe(Bearer bearer) {
    Search.Builder search =
        Search.newBuilder().setSought(Sought.ALL_QUEUES).addRevokedTokens(bearer.getToken());
    return b.send(Request.newBuilder().setSearch(search).build());
  }

  @Test
  void aNamesRevocationRefusesItsEarlierTokensAtAReplicaThatLags() {
    riseTo(3);
    b.hearing = false;
    revokeName();
    List<Client> thieves =
        Stream.of(robot.claim(), Device.open("thief"), Device.getTask("x"))
            .map(request -> b.send(with(namedAt(NOW), request)))
            .toList();
    b.hearing = true;
    group.settle();

    assertThat(thieves).extracting(Client::error).containsOnly(ErrorCode.UNAUTHENTICATED);
    assertThat(b.send(with(namedAt(NOW + 1), manager.claim())).taskIds()).containsExactly("x");
  }

  /** A replica of 0.4.0 would apply them. */
  @Test
  void atLevelTwoNoEntryIsRefusedForItsName() {
    riseTo(2);
    b.hearing = false;
    revokeName();
    Client claim = b.send(with(namedAt(NOW), robot.claim()));
    b.hearing = true;
    group.settle();

    assertThat(claim.taskIds()).containsExactly("x");
  }

  private void riseTo(int level) {
    group.nodes.forEach(node -> node.dispatcher.setLevelSource(() -> level));
    tick();
  }

  private void revokeName() {
    directory.known = RevokedTokens.of(Stream.of(Revocation.ofName(NAME, NOW)));
    tick();
  }

  private static Bearer namedAt(long second) {
    return GOOD.toBuilder().setName(NAME).setIssuedSecond(second).build();
  }

  private void revoke(Bearer bearer) {
    directory.known = RevokedTokens.of(LongStream.of(bearer.getToken()));
    tick();
  }

  private void tick() {
    group.pass(Dispatcher.TICK_MILLIS);
  }

  private static Request with(Bearer bearer, Request request) {
    return request.toBuilder().setBearer(bearer).build();
  }
}
