package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that is run a second time, or whose first run leaves a copy behind. */
class RunningAgainTest extends ScriptedTest {
  // Whether each SEQ was applied, or else aborted.
  private final Map<Long, Boolean> decided = new ConcurrentHashMap<>();

  @ParameterizedTest
  @ValueSource(strings = {"deadline", "cancel", "interrupt"})
  void anOperationThatWasAbandonedUnsentIsAborted(String way) throws Exception {
    Session session = open(cluster.client());
    Operation<?> abandoned = session.cancel("abandoned");
    var _ = abandoned.id();
    // An operation is held back behind one that has a later number.
    var before = session.cancel("before").start();
    Received unanswered = cluster.next();
    switch (way) {
      case "cancel" -> abandoned.start().cancel(true);
      case "interrupt" -> {
        Thread.currentThread().interrupt();
        assertThatThrownBy(abandoned::run).isInstanceOf(OutcomeUnknownException.class);
        assertThat(Thread.interrupted()).isTrue();
      }
      default ->
          assertThatThrownBy(abandoned.deadline(Duration.ZERO)::run)
              .isInstanceOf(OutcomeUnknownException.class);
    }
    cluster.script = this::decide;
    // By the answer to a read, the I/O thread has dealt with all the above.
    session.zone().queues().run();
    decide(unanswered);
    before.get();
    session.cancel("after").run();

    assertThat(catchThrowableOfType(ViewqException.class, abandoned::run))
        .extracting(ViewqException::code)
        .isEqualTo(ErrorCode.OPERATION_ABORTED);
    assertThat(decided).isEqualTo(Map.of(1L, false, 2L, true, 3L, true));
  }

  @Test
  void anEnqueueWithoutASessionIsSentAgainAndNeverResolved() throws Exception {
    Call<List<EnqueuedTask>> enqueue =
        cluster
            .client()
            .build()
            .zone("dock")
            .enqueue("pick", List.of(NewTask.newBuilder().setId("t").build()));
    var first = enqueue.start();
    assertThat(cluster.next().request().getWrite().getSession()).isEmpty();
    List<Received> resolves = new CopyOnWriteArrayList<>();
    cluster.script =
        copy -> {
          if (copy.request().hasResolve()) {
            resolves.add(copy);
          }
          copy.answer(
              Reply.newBuilder()
                  .setEnqueued(
                      Enqueued.newBuilder().addTasks(EnqueuedTask.newBuilder().setId("t"))));
        };
    first.cancel(true);

    assertThat(enqueue.run()).extracting(EnqueuedTask::getId).containsExactly("t");
    assertThat(resolves).isEmpty();
  }

  @Test
  void aFullDiskDoesNotHoldUpTheNewsThatAnOperationWasAborted() {
    cluster.script =
        copy -> {
          if (copy.request().hasResolve()) {
            decide(copy);
          } else {
            copy.refuse(ErrorCode.DISK_FULL);
          }
        };
    Operation<?> enqueue = open(cluster.client()).enqueue("pick", "{}");
    enqueue.start().cancel(true);

    assertThat(catchThrowableOfType(ViewqException.class, enqueue::run).code())
        .isEqualTo(ErrorCode.OPERATION_ABORTED);
  }

  @Test
  void anAbandonedClaimThatWasAppliedIsReplayedWithoutItsRevokedTasks() throws Exception {
    var claim = open(cluster.client()).claim(Duration.ofMinutes(1), "pick");
    var first = claim.start();
    cluster.next();
    cluster.script =
        copy ->
            copy.answer(
                copy.request().hasWrite()
                    ? claimed("kept", "lost").addRevoked("lost")
                    : resolved(Resolved.newBuilder().setOriginal(claimed("kept", "lost"))));
    first.cancel(true);

    assertThat(claim.run()).extracting(ClaimedTask::getId).containsExactly("kept");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FORBIDDEN", "UNAUTHENTICATED", "SESSION_EXPIRED"})
  void aRefusedRunDoesNotDenyAnEarlierOne(ErrorCode refusal) throws Exception {
    Session session = open(cluster.client());
    Operation<?> answered = session.cancel("a");
    var answer = answered.start();
    cluster.next().answer(cancelled());
    answer.get();
    Operation<?> unanswered = session.cancel("b");
    var lost = unanswered.start();
    Received copy = cluster.next();
    cluster.refusesTokens = refusal == ErrorCode.UNAUTHENTICATED;
    cluster.script = later -> later.refuse(refusal);
    copy.hangUp();
    lost.cancel(true);

    assertThatThrownBy(answered.wholeReply()::run).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(unanswered::run).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void norDoesARunForWhichTheClientHasNoRoom() throws Exception {
    Operation<?> cancel = open(cluster.client().maxPending(1)).cancel("t");
    var _ = cancel.start();
    cluster.next();
    assertThatThrownBy(cancel::run).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void anOperationThatWasRefusedMayBeAppliedByAnotherRun() {
    Operation<?> cancel = open(cluster.client()).cancel("t");
    cluster.script = copy -> copy.refuse(ErrorCode.FORBIDDEN);
    assertThatThrownBy(cancel::run).isInstanceOf(AccessException.class);
    assertThatThrownBy(cancel::run).isInstanceOf(AccessException.class);

    cluster.script = this::decide;
    cancel.run();
    assertThat(decided).isEqualTo(Map.of(1L, true));
  }

  @Test
  void aLostCopyIsResolvedBeforeTheNextOperationEvenIfItsRetryIsRefused() throws Exception {
    Session session = open(cluster.client());
    var cancel = session.cancel("t").start();
    cluster.next().hangUp();
    cluster.next().refuse(ErrorCode.FORBIDDEN);
    assertThatThrownBy(cancel::get).hasCauseInstanceOf(OutcomeUnknownException.class);

    assertThat(cluster.next().request().getResolve().getSeq()).isEqualTo(1);
    var _ = session.cancel("u").start();
    assertThat(cluster.next().write().getAfter()).isEqualTo(1);
  }

  @Test
  void anOperationThatExpiresWhileItIsTurnedAwayWasNotApplied() throws Exception {
    var result = open(cluster.client()).enqueue("pick", "{}").wholeReply().start();
    Received first = cluster.next();
    first.refuse(ErrorCode.DISK_FULL);
    cluster.next().refuse(ErrorCode.OPERATION_EXPIRED);

    Received again = cluster.next();
    assertThat(again.write().getSeq()).isEqualTo(2);
    assertThat(again.write().getEnqueue()).isEqualTo(first.write().getEnqueue());
    again.answer(Reply.newBuilder());

    assertThat(result.get().hasFailure()).isFalse();
  }

  @Test
  void norWasOneThatMustKeepItsId() throws Exception {
    Operation<?> enqueue = open(cluster.client()).enqueue("pick", "{}");
    var _ = enqueue.id(); // Otherwise it would take a new one.
    assertThat(expireOnAFullDisk(enqueue)).isExactlyInstanceOf(ViewqException.class);
  }

  @Test
  void butAnIdThatItsCallerChoseMayHaveBeenUsedBefore() throws Exception {
    Request saved = open(cluster.client()).enqueue("pick", "{}").request();
    assertThat(expireOnAFullDisk(cluster.client().build().call(saved)))
        .isInstanceOf(OutcomeUnknownException.class);
  }

  private ViewqException expireOnAFullDisk(Call<?> call) throws InterruptedException {
    var result = call.start();
    cluster.next().refuse(ErrorCode.DISK_FULL);
    cluster.next().refuse(ErrorCode.OPERATION_EXPIRED);
    var failure = (ViewqException) catchThrowable(result::get).getCause();
    assertThat(failure.code()).isEqualTo(ErrorCode.OPERATION_EXPIRED);
    return failure;
  }

  @Test
  void aSessionThatIsOpenedTwiceRepeatsNoId() {
    Call<Session> opening = cluster.client().build().zone("dock").openSession("robot");
    assertThat(opening.run().cancel("t").id()).hasToString("robot:1");
    assertThat(opening.run().cancel("t").id()).hasToString("robot:2");
  }

  /** Answers as a group does, where the first of an operation and its resolve decides. */
  private void decide(Received copy) {
    if (copy.request().hasResolve()) {
      decided.putIfAbsent(copy.request().getResolve().getSeq(), false);
      copy.answer(resolved(Resolved.newBuilder()));
    } else if (!copy.request().hasWrite()
        || decided.computeIfAbsent(copy.write().getSeq(), _ -> true)) {
      copy.answer(cancelled());
    } else {
      copy.refuse(ErrorCode.OPERATION_ABORTED);
    }
  }

  private static Reply.Builder resolved(Resolved.Builder resolved) {
    return Reply.newBuilder().setResolved(resolved);
  }
}
