package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SessionOrderTest extends ScriptedTest {
  @Test
  void eachOperationNamesItsPredecessorButNotAWaitingClaim() throws Exception {
    Session session = open(cluster.client());
    var _ = session.cancel("a").start();
    var _ = session.claim(Duration.ofMinutes(1), "pick").start();
    var _ = session.cancel("b").start();
    expect(1, 0);
    expect(2, 0);
    expect(3, 1);
  }

  @Test
  void afterARefusalAllAreResentInOrder() throws Exception {
    Session session = open(cluster.client());
    var _ = session.cancel("a").start();
    var _ = session.cancel("b").start();
    Received first = expect(1, 0);
    expect(2, 1).refuse(ErrorCode.OUT_OF_ORDER);
    first.refuse(ErrorCode.OVERLOADED);
    expect(1, 0);
    expect(2, 1);
  }

  @Test
  void allAreResentToOneNodeThoughItHasYetToGreet() throws Exception {
    for (FakeNode standby : List.of(cluster.node(2), cluster.node(3))) {
      standby.greets = false;
      standby.silent = true;
    }
    Session session = open(cluster.client());
    var _ = session.cancel("a").start();
    var _ = session.cancel("b").start();
    Received first = expect(1, 0);
    expect(2, 1).refuse(ErrorCode.OUT_OF_ORDER);

    first.refuse(ErrorCode.DISK_FULL);

    Received again = expect(1, 0);
    assertThat(expect(2, 1).socket()).isSameAs(again.socket());
  }

  @Test
  void anInvalidPredecessorIsSkipped() throws Exception {
    Session session = open(cluster.client());
    for (String task : List.of("a", "", "c")) {
      var _ = session.cancel(task).start();
    }
    Received first = expect(1, 0);
    Received second = expect(2, 1);
    Received last = expect(3, 2); // First, or it might be sent only after the refusal.
    second.refuse(ErrorCode.INVALID_REQUEST);
    last.refuse(ErrorCode.OUT_OF_ORDER);
    first.refuse(ErrorCode.OVERLOADED);
    expect(1, 0);
    expect(3, 1);
  }

  @Test
  void theOrderIsThatOfStartingEvenIfAnIdWasTakenEarlier() throws Exception {
    Session session = open(cluster.client());
    Operation<?> reserved = session.cancel("late");
    assertThat(reserved.id().seq()).isEqualTo(1);
    var _ = session.cancel("early").start();
    var _ = reserved.start();
    Received early = expect(2, 0);
    expectNothingElseSent(session);
    early.answer(cancelled());
    expect(1, 0);
  }

  @Test
  void anOperationThatWasGivenUpIsResolvedInItsTurn() throws Exception {
    Session session = open(cluster.client());
    var _ = session.cancel("a").start();
    var impatient = session.cancel("b").deadline(Duration.ofMillis(20)).start();
    Received first = expect(1, 0);
    expect(2, 1);
    assertThatThrownBy(impatient::get)
        .cause()
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class, e -> assertThat(e.id()).hasToString("robot:2"));
    var _ = session.cancel("c").start();
    expectNothingElseSent(session);

    first.answer(cancelled());
    Received resolve = cluster.next();
    assertThat(resolve.request().getResolve().getSeq()).isEqualTo(2);
    resolve.answer(Reply.newBuilder().setResolved(Resolved.getDefaultInstance()));
    expect(3, 2);
  }

  @Test
  void operationsThatWereGivenUpAreResolvedSideBySideWhereTheClusterKeepsTheirOrder()
      throws Exception {
    cluster.identify("site");
    Session session = open(cluster.client());
    var calls = Stream.of("a", "b", "c").map(task -> session.cancel(task).start()).toList();
    expect(1, 0);
    expect(2, 1);
    expect(3, 2);

    calls.forEach(call -> call.cancel(true));
    var _ = session.zone().queues().start();

    for (long seq = 1; seq <= 3; seq++) {
      assertThat(cluster.next().request().getResolve().getSeq()).isEqualTo(seq);
    }
  }

  /** Its record would age out first, and the cluster then takes all lower numbers for expired. */
  @Test
  void butNoneAheadOfAnOperationThatIsStillWanted() throws Exception {
    cluster.identify("site");
    Session session = open(cluster.client());
    var calls = Stream.of("a", "b", "c").map(task -> session.cancel(task).start()).toList();
    expect(1, 0);
    expect(2, 1);
    expect(3, 2);

    calls.subList(1, 3).forEach(call -> call.cancel(true));

    expectNothingElseSent(session);
  }

  @Test
  void anOperationThatWaitsForSpaceOutlastsTheRetryWindowOfAWaitingClaim() {
    AtomicBoolean isOvertaken = new AtomicBoolean();
    AtomicBoolean hasSpace = new AtomicBoolean();
    cluster.script =
        copy -> {
          if (copy.write().hasClaim()) {
            isOvertaken.set(true);
            copy.answer(claimed());
          } else if (!hasSpace.get()) {
            copy.refuse(ErrorCode.DISK_FULL);
          } else if (isOvertaken.get() && copy.write().getSeq() < 2) {
            copy.refuse(ErrorCode.OPERATION_EXPIRED);
          } else {
            copy.answer(Reply.newBuilder());
          }
        };
    Session session = open(cluster.client());
    var enqueue = session.enqueue("pick", "{}").wholeReply().start();
    var claim = session.claim(Duration.ofSeconds(1), "other").start();

    claim.copy().completeOnTimeout(List.of(), 2, TimeUnit.SECONDS).join();
    hasSpace.set(true);

    assertThat(enqueue).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void operationsThatExpiredUnusedTakeNewNumbersInTheirOrder() throws Exception {
    Session session = open(cluster.client());
    var _ = session.cancel("a").start();
    var _ = session.cancel("b").start();
    Received first = turnedAwayOnce();
    Received second = expect(2, 1);

    first.refuse(ErrorCode.OPERATION_EXPIRED);
    second.refuse(ErrorCode.OPERATION_EXPIRED);

    Received again = expect(3, 0);
    assertThat(again.write().getCancel().getTask()).isEqualTo("a");
    again.answer(cancelled());
    assertThat(expect(4, 0).write().getCancel().getTask()).isEqualTo("b");
  }

  @Test
  void butNotOneThatItsSuccessorHasOvertaken() throws Exception {
    Session session = open(cluster.client());
    var overtaken = session.cancel("a").start();
    var _ = session.cancel("b").start();
    Received first = turnedAwayOnce();

    expect(2, 1).answer(cancelled());
    first.refuse(ErrorCode.OPERATION_EXPIRED);

    assertThatThrownBy(overtaken::get).cause().isExactlyInstanceOf(ViewqException.class);
  }

  @Test
  void norOneThatMayHaveBeenApplied() throws Exception {
    var doubtful = open(cluster.client()).cancel("a").start();

    expect(1, 0).refuse(ErrorCode.OUTCOME_UNKNOWN);
    expect(1, 0).refuse(ErrorCode.OPERATION_EXPIRED);

    assertThatThrownBy(doubtful::get).cause().isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void anEnqueueThatWaitsForSpaceIsNotOvertakenWhenItExpires() {
    AtomicBoolean hasSpace = new AtomicBoolean();
    cluster.script =
        copy -> {
          if (copy.write().hasClaim()) {
            copy.answer(claimed());
          } else if (copy.write().getSeq() > 1) {
            hasSpace.set(true);
            copy.answer(Reply.newBuilder());
          } else {
            copy.refuse(hasSpace.get() ? ErrorCode.OPERATION_EXPIRED : ErrorCode.DISK_FULL);
          }
        };
    Session session = open(cluster.client());
    var first = session.enqueue("pick", "1").wholeReply().start();
    session.claim(Duration.ofSeconds(1), "other").run();
    first.copy().completeOnTimeout(Reply.getDefaultInstance(), 500, TimeUnit.MILLISECONDS).join();
    var later = session.enqueue("pick", "2").wholeReply().start();

    later.copy().completeOnTimeout(Reply.getDefaultInstance(), 20, TimeUnit.SECONDS).join();
    hasSpace.set(true);

    assertThat(first).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void norIsOneThatOnlyWaitedBehindIt() throws Exception {
    Session session = open(cluster.client());
    var _ = session.cancel("a").start();
    expect(1, 0).refuse(ErrorCode.DISK_FULL);
    Received first = expect(1, 0);
    for (String task : List.of("b", "c")) {
      var _ = session.claim(Duration.ofSeconds(1), "other").id();
      var _ = session.cancel(task).start();
    }
    expectNothingElseSent(session);

    first.refuse(ErrorCode.OPERATION_EXPIRED);
    expect(6, 0).answer(cancelled());

    expect(3, 0);
    expectNothingElseSent(session);
  }

  /** Refuses the first of two operations for want of space, and returns its next copy. */
  private Received turnedAwayOnce() throws Exception {
    Received first = expect(1, 0);
    expect(2, 1).refuse(ErrorCode.OUT_OF_ORDER);
    first.refuse(ErrorCode.DISK_FULL);
    return expect(1, 0);
  }

  @Test
  void oneThatIsGivenUpIsResolvedAsSoonAsTheOneBeforeItIsAnswered() throws Exception {
    Session session = open(cluster.client());
    var calls = Stream.of("a", "b").map(task -> session.cancel(task).start()).toList();
    Received first = expect(1, 0);
    expect(2, 1);
    calls.getLast().cancel(true);
    expectNothingElseSent(session);

    first.answer(cancelled());
    calls.getFirst().get();
    var _ = session.zone().queues().start();

    assertThat(cluster.next().request().getResolve().getSeq()).isEqualTo(2);
  }

  @Test
  void anOperationWhoseOnlyCopyIsRefusedAfterItWasGivenUpKeepsNoRoom() throws Exception {
    Session session = open(cluster.client().maxPending(2));
    var impatient = session.cancel("a").start();
    Received copy = expect(1, 0);
    impatient.cancel(true);
    assertThat(cluster.next().request().hasResolve()).isTrue();
    var read = session.zone().queues().start();
    Received readCopy = cluster.next();

    copy.refuse(ErrorCode.NO_QUORUM);
    readCopy.answer(Reply.newBuilder());
    read.get();
    var calls = Stream.of("b", "c").map(task -> session.cancel(task).start()).toList();

    assertThat(calls).noneMatch(CompletableFuture::isDone);
    expect(2, 0);
    expect(3, 2);
  }

  @Test
  void nothingRidesOnASecondRunPastAnUndecidedOperation() throws Exception {
    Session session = open(cluster.client());
    Operation<?> slow = session.cancel("slow");
    var _ = slow.id();
    Operation<?> twice = session.cancel("twice");
    var firstRun = twice.start();
    expect(2, 0).answer(cancelled());
    firstRun.get();

    var _ = slow.start();
    var _ = twice.start();
    var _ = session.cancel("last").start();
    Received unanswered = expect(1, 0);
    expectNothingElseSent(session);

    unanswered.answer(cancelled());
    expect(2, 0);
    expect(3, 2);
  }

  @Test
  void anIdThatWasTakenEarlyLetsNoResolveOutOfTurn() throws Exception {
    Session session = open(cluster.client());
    Operation<?> saved = session.cancel("saved");
    var _ = saved.id();
    var _ = session.cancel("a").start();
    var impatient = session.cancel("b").start();
    var _ = session.cancel("c").start();
    var _ = saved.start();
    expect(2, 0);
    expect(3, 2);
    expect(4, 3);

    impatient.cancel(true);
    var _ = session.zone().resolve(new OperationId("robot", 3)).start();

    expectNothingElseSent(session);
  }

  @Test
  void anOperationThatAnotherProcessResolvedLetsNoSuccessorPass() throws Exception {
    cluster.identify("site");
    Session session = open(cluster.client());
    for (String task : List.of("a", "b", "c")) {
      var _ = session.cancel(task).start();
    }
    Received first = expect(1, 0);
    Received second = expect(2, 1);
    Received last = expect(3, 2);
    second.refuse(ErrorCode.OPERATION_ABORTED);
    assertThat(last.write().getAfterApplied()).isTrue();

    last.refuse(ErrorCode.OUT_OF_ORDER);
    first.refuse(ErrorCode.DISK_FULL);
    expect(1, 0);
    expect(3, 1);
  }

  @Test
  void pipelinedOperationsAreAppliedOnceAndInOrderByUnreliableNodes() {
    UnreliableGroup group = new UnreliableGroup();
    cluster.script = group::receive;
    ViewqClient client = cluster.client().minHedgeDelay(Duration.ofMillis(5)).build();
    List<CompletableFuture<?>> answers = new ArrayList<>();
    List<Session> sessions = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      sessions.add(client.zone("dock").openSession("robot" + i).run());
    }
    List<Long> valid = new ArrayList<>();
    for (long seq = 1; seq <= 100; seq++) {
      String task = seq % 17 == 0 ? "" : "t";
      for (Session session : sessions) {
        answers.add(session.cancel(task).start().exceptionally(_ -> null));
      }
      if (!task.isEmpty()) {
        valid.add(seq);
      }
    }
    answers.forEach(CompletableFuture::join);

    for (Session session : sessions) {
      assertThat(group.appliedIn(session)).isEqualTo(valid);
    }
  }

  private Received expect(long seq, long after) throws InterruptedException {
    Received received = cluster.next();
    assertThat(List.of(received.write().getSeq(), received.write().getAfter()))
        .containsExactly(seq, after);
    return received;
  }

  // A read has no place in the order, so it arrives after all that has been sent.
  private void expectNothingElseSent(Session session) throws InterruptedException {
    var _ = session.zone().queues().start();
    assertThat(cluster.next().request().hasListQueues()).isTrue();
  }

  /** Deduplicates and honours {@code after} as a group does, behind nodes that fail at random. */
  private static final class UnreliableGroup {
    private final Random random = new Random(1);
    private final Set<OperationId> decided = new HashSet<>();
    private final List<OperationId> applied = new ArrayList<>();

    synchronized void receive(Received copy) {
      if (copy.write().getCancel().getTask().isEmpty()) {
        copy.refuse(ErrorCode.INVALID_REQUEST);
        return;
      }
      switch (random.nextInt(400)) {
        case 0, 1 -> copy.refuse(ErrorCode.OVERLOADED);
        case 2 -> copy.refuse(ErrorCode.NO_QUORUM);
        case 3, 4 -> {} // Lost on the way there.
        case 5, 6 -> deliver(copy.write()); // The answer is lost.
        case 7 -> {
          if (deliver(copy.write()) && random.nextBoolean()) {
            copy.hangUp();
          }
        }
        default -> {
          if (deliver(copy.write())) {
            copy.answer(cancelled().setSequencer(1 + applied.size() / 100 % 3));
          } else {
            copy.refuse(ErrorCode.OUT_OF_ORDER);
          }
        }
      }
    }

    private boolean deliver(Write write) {
      if (write.getAfter() != 0
          && !decided.contains(new OperationId(write.getSession(), write.getAfter()))) {
        return false;
      }
      if (decided.add(OperationId.of(write))) {
        applied.add(OperationId.of(write));
      }
      return true;
    }

    synchronized List<Long> appliedIn(Session session) {
      return applied.stream()
          .filter(id -> id.session().equals(session.id()))
          .map(OperationId::seq)
          .toList();
    }
  }
}
