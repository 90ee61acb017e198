package io.viewq.service;

import static io.viewq.protocol.wire.ErrorCode.OUTCOME_UNKNOWN;
import static io.viewq.protocol.wire.ErrorCode.OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.state.Device;
import io.viewq.state.Refusals;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replica {@code b} gets its calls as a host gives them, and its thread is blocked at will. */
class CallDeadlinesTest {
  private final FakeGroup group = new FakeGroup();
  private final Device device = group.open("robot");
  private final CallDeadlines deadlines = new CallDeadlines();
  private final List<Reply> holdersFailures = new ArrayList<>();
  private final CallList list = new CallList((_, _, failure) -> holdersFailures.add(failure));
  private final List<Long> heldUp = new ArrayList<>();

  @Test
  void aWriteThatItsDispatcherNeverSawIsRefusedAndNeverApplied() throws Exception {
    Client client = new Client();
    Call call = offer(device.enqueue("x"), client);

    blockFor(4_200);
    assertThat(client.isWaiting()).isTrue();
    blockFor(100);
    assertThat(client.error()).isEqualTo(OVERLOADED);

    int logSize = group.logSize();
    submit(call);
    assertThat(group.logSize()).isEqualTo(logSize);
    assertThat(heldUp).containsExactly(4_300L);
  }

  @Test
  void aWriteThatWasSentHasAnUnknownOutcomeAndGetsNoSecondReply() throws Exception {
    Client client = new Client();
    group.b.hearing = false;
    submit(offer(device.enqueue("x"), client));

    blockFor(4_300);
    group.b.hearing = true;
    group.settle();

    assertThat(client.error()).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(group.b.dispatcher.hasTimers()).as("it has given its permit back").isFalse();
  }

  @Test
  void theDeadlineCountsFromTheOfferAndTheDispatcherKeepsIt() throws Exception {
    Client client = new Client();
    Call call = offer(device.enqueue("x"), client);
    group.b.hearing = false;
    blockFor(2_000);
    submit(call);

    group.pass(1_850);
    assertThat(client.isWaiting()).isTrue();
    group.pass(50);
    blockFor(1_000);

    assertThat(client.error()).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(heldUp).isEmpty();
  }

  @Test
  void aCallThatReachesItsDispatcherTooLateIsNotSent() throws Exception {
    Client client = new Client();
    Call call = offer(device.enqueue("x"), client);
    int logSize = group.logSize();
    blockFor(3_000);

    submit(call);

    assertThat(client.error()).isEqualTo(OVERLOADED);
    assertThat(group.logSize()).isEqualTo(logSize);
  }

  @Test
  void aLongWaitHidesNoCallBehindIt() throws Exception {
    Client longer = new Client();
    Client shorter = new Client();
    Client plain = new Client();
    submit(offer(waitingClaim(2_000), longer));
    submit(offer(waitingClaim(1_100), shorter));
    offer(device.enqueue("x"), plain);

    blockFor(4_300);
    assertThat(List.of(longer, shorter, plain))
        .map(Client::isWaiting)
        .containsExactly(true, true, false);
    blockFor(1_100);
    assertThat(List.of(longer, shorter)).map(Client::isWaiting).containsExactly(true, false);
    blockFor(900);
    assertThat(longer.error()).isEqualTo(OUTCOME_UNKNOWN);
  }

  @Test
  void aCallLeavesItsListHoweverItEnds() throws Exception {
    Client gone = new Client();
    Call answered = offer(device.enqueue("x"), new Client());
    submit(answered);
    Call dropped = offer(waitingClaim(100), gone);
    gone.leave();
    submit(dropped);

    assertThat(answered.lane).isNull();
    assertThat(dropped.lane).isNull();
  }

  @Test
  void aClaimThatIsPassedOnIsLeftToItsNextReplica() throws Exception {
    Client client = new Client();
    Call call = offer(waitingClaim(1_000), client);
    submit(call);
    List<Caller> passed = new ArrayList<>();

    group.b.dispatcher.passWaitsTo((_, caller) -> passed.add(caller));
    blockFor(10_000);

    assertThat(passed).containsExactly(client);
    assertThat(client.isWaiting()).isTrue();
    assertThat(call.lane).isNull();
  }

  @Test
  void aHoldersCommandIsWatchedThroughADetourUntilItsLastReply() throws Exception {
    Client client = new Client();
    ValidRequest resolve =
        ValidRequest.of(
            Request.newBuilder(device.enqueue("x"))
                .setResolve(Resolve.newBuilder().setSession("s").setSeq(1))
                .build());
    Call call = Call.of(resolve, client);
    List<Call> detoured = new ArrayList<>();
    list.adopt(call, 0);
    call.setDetour((it, _) -> detoured.add(it), 0, 0);
    call.offer(group.monotonicMillis());
    deadlines.watch(call);

    call.finish(Replies.because(FailureCause.ZONE_SPLIT_OFF, Refusals.NO_QUORUM));
    blockFor(10_000);
    assertThat(detoured).containsExactly(call);
    assertThat(client.isWaiting()).isTrue();
    assertThat(holdersListed()).isEqualTo(1);

    Call.of(resolve, call).reply(Refusals.OVERLOADED);
    assertThat(client.error()).isEqualTo(OVERLOADED);
    assertThat(holdersFailures).containsExactly(Refusals.OVERLOADED);
    assertThat(holdersListed()).isZero();
  }

  private int holdersListed() {
    List<String> zones = new ArrayList<>();
    list.visitHolders((zone, _) -> zones.add(zone));
    return zones.size();
  }

  private Request waitingClaim(int millis) {
    Request any = device.enqueue("x");
    return any.toBuilder()
        .setWrite(
            any.getWrite().toBuilder()
                .setWaitMs(millis)
                .setClaim(Claim.newBuilder().addQueues("empty")))
        .build();
  }

  private Call offer(Request request, Client client) throws InvalidRequestException {
    Call call = Call.of(ValidRequest.of(request), client);
    list.adopt(call, group.monotonicMillis());
    call.offer(group.monotonicMillis());
    deadlines.watch(call);
    return call;
  }

  private void submit(Call call) {
    group.b.dispatcher.submit(call, group.monotonicMillis());
    group.settle();
  }

  private void blockFor(long millis) {
    group.stall(millis);
    deadlines.sweep(group.monotonicMillis(), heldUp::add);
  }
}
