package io.viewq.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.lab.check.Violation.Kind;
import io.viewq.lab.link.Answer;
import io.viewq.lab.link.Answer.State;
import io.viewq.lab.link.Counts;
import io.viewq.lab.link.Grant;
import io.viewq.lab.link.Operation;
import io.viewq.lab.link.Operation.NewTask;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each check is shown the one wrong answer that it exists for. Both tasks have the same lock. */
class LedgerTest {
  private static final Operation.Claim CLAIM = new Operation.Claim("q");

  private final Violations violations = new Violations();
  private final Ledger ledger = ledger(violations);
  private final List<NewTask> tasks = ledger.issue("q", 2).tasks();
  private final NewTask a = tasks.get(0);
  private final NewTask b = tasks.get(1);

  @Test
  void acceptsAHandOverWhoseAnswersOvertakeEachOther() {
    Grant first = claim(10, grant(a, 1, 100));
    Ledger.Sent requeue = ledger.sending(new Operation.Requeue(first));
    Grant second = claim(12, grant(a, 2, 101));
    ledger.answered(requeue, answer(11));
    ledger.answered(
        ledger.sending(new Operation.Complete(second, CLAIM)), answer(13, grant(b, 1, 102)));
    ledger.counted("q", new Counts(0, 1, 1, 0, 0));
    assertFound();
  }

  @ParameterizedTest
  @CsvSource({"20, false", "21, true"})
  void findsAnAisleWithTooManyHoldersThoughTheReleaseIsAnsweredLater(
      long releasedAt, boolean isCrowded) {
    Catalog.Locks aisle = new Catalog.Aisles("aisle-", 1);
    ledger.addQueue("aisles", new Catalog.Contents(20, 1, 0, 1, aisle, /* hasTags= */ false));
    Map<String, NewTask> byPallet = new LinkedHashMap<>();
    ledger.issue("aisles", 20).tasks().forEach(task -> byPallet.putIfAbsent(task.lock(), task));
    Iterator<NewTask> apart = byPallet.values().iterator();
    Grant first = claimInAisle(10, apart.next());
    claimInAisle(11, apart.next());
    claimInAisle(12, apart.next());

    Ledger.Sent release = ledger.sending(new Operation.Complete(first, null));
    claimInAisle(20, apart.next());
    assertFound();
    ledger.answered(release, answer(releasedAt));
    assertThat(violations.count()).isEqualTo(isCrowded ? 1 : 0);

    claimInAisle(30, apart.next());
    assertThat(violations.first())
        .extracting(Violation::kind)
        .containsOnly(Kind.CAPACITY_PASSED)
        .hasSize(isCrowded ? 2 : 1);
  }

  @Test
  void findsATaskThatNobodyEnqueued() {
    claim(10, new Grant("q-1-00000002", "q", a.payload(), 0, 1, 100, a.lock()));
    claim(11, new Grant("q-x", "q", a.payload(), 0, 1, 101, a.lock()));
    assertFound(Kind.UNKNOWN_TASK, Kind.UNKNOWN_TASK);
  }

  @Test
  void findsMoreTasksThanWereAskedFor() {
    ledger.answered(ledger.sending(CLAIM), answer(10, grant(a, 1, 100), grant(b, 1, 101)));
    assertFound(Kind.UNKNOWN_TASK);
  }

  @Test
  void findsASwappedPayloadAndADroppedLock() {
    claim(10, new Grant(a.id(), "q", b.payload(), 0, 1, 100, a.lock()));
    claim(11, new Grant(a.id(), "q", a.payload(), 0, 1, 101, null));
    assertFound(Kind.DAMAGED_TASK, Kind.DAMAGED_TASK);
  }

  @Test
  void findsAChangeToAnyByteOfAPayloadOrToItsLength() {
    List<byte[]> wrong = new ArrayList<>();
    for (int i = 0; i < a.payload().length; i++) {
      wrong.add(a.payload().clone());
      wrong.getLast()[i]++;
    }
    wrong.add(new byte[0]);
    wrong.add(Arrays.copyOf(a.payload(), a.payload().length + 1));
    int position = 10;
    for (byte[] payload : wrong) {
      claim(position++, new Grant(a.id(), "q", payload, 0, 1, 100, a.lock()));
    }
    assertThat(violations.count()).isEqualTo(wrong.size());
    assertThat(violations.first()).extracting(Violation::kind).containsOnly(Kind.DAMAGED_TASK);
  }

  @Test
  void findsATaskHeldTwice() {
    claim(10, grant(a, 1, 100));
    claim(11, grant(a, 2, 101));
    assertFound(Kind.TASK_HELD_TWICE);
  }

  @Test
  void findsALockHeldTwice() {
    claim(10, grant(a, 1, 100));
    claim(11, grant(b, 1, 101));
    assertFound(Kind.LOCK_HELD_TWICE);
  }

  @Test
  void findsAnOverlapWhenTheReleaseIsAnsweredLast() {
    Ledger.Sent requeue = ledger.sending(new Operation.Requeue(claim(10, grant(a, 1, 100))));
    claim(11, grant(a, 2, 101));
    ledger.answered(requeue, answer(12));
    assertFound(Kind.TASK_HELD_TWICE, Kind.LOCK_HELD_TWICE);
  }

  @Test
  void findsAnOverlapWhenTheClaimIsAnsweredLast() {
    Grant held = claim(10, grant(a, 1, 100));
    Ledger.Sent claim = ledger.sending(CLAIM);
    ledger.answered(ledger.sending(new Operation.Complete(held, null)), answer(12));
    ledger.answered(claim, answer(11, grant(b, 1, 101)));
    assertFound(Kind.LOCK_HELD_TWICE);
  }

  @Test
  void findsATaskGivenOutAfterItsCompletion() {
    complete(11, claim(10, grant(a, 1, 100)));
    claim(12, grant(a, 2, 101));
    assertFound(Kind.CLAIMED_AFTER_COMPLETION);
  }

  @Test
  void findsAClaimThatNoDeviceHeardOf() {
    claim(10, grant(a, 2, 100));
    assertFound(Kind.WRONG_ATTEMPT);
  }

  @Test
  void findsATokenThatDoesNotRise() {
    complete(11, claim(10, grant(a, 1, 100)));
    claim(12, grant(b, 1, 100));
    assertFound(Kind.TOKEN_OUT_OF_ORDER);
  }

  @Test
  void findsAPositionThatDoesNotRise() {
    complete(10, claim(10, grant(a, 1, 100)));
    assertFound(Kind.POSITION_OUT_OF_ORDER);
  }

  @Test
  void findsAnOperationWithoutEffect() {
    ledger.answered(ledger.sending(ledger.issue("q", 1)), new Answer(10, false, false, List.of()));
    assertFound(Kind.NO_EFFECT);
  }

  @Test
  void findsAHeldTaskThatIsCancelledOrShownAsReady() {
    claim(10, grant(a, 1, 100));
    ask(new Operation.LookUp("q", a.id()), 10, State.READY, grant(a, 1, 0));
    ask(new Operation.Cancel("q", a.id()), 11, State.CANCELLED);
    assertFound(Kind.WRONG_STATE, Kind.WRONG_STATE);
  }

  @Test
  void findsATaskThatNobodyFinishedOrThatHasGone() {
    ask(new Operation.LookUp("q", a.id()), 10, State.COMPLETED);
    ask(new Operation.LookUp("q", a.id()), 10, State.CANCELLED);
    ask(new Operation.LookUp("q", a.id()), 10, State.NOT_FOUND);
    assertFound(Kind.WRONG_STATE, Kind.WRONG_STATE, Kind.LOST_TASK);
  }

  @Test
  void findsALookUpThatShowsAnotherTaskOrThePast() {
    ask(new Operation.LookUp("q", a.id()), 10, State.READY, grant(b, 0, 0));
    ask(new Operation.LookUp("q", a.id()), 9, State.READY, grant(a, 0, 0));
    assertFound(Kind.DAMAGED_TASK, Kind.POSITION_OUT_OF_ORDER);
  }

  @Test
  void findsARequeueThatForgetsTheRequestToCancel() {
    Grant held = claim(10, grant(a, 1, 100));
    ask(new Operation.Cancel("q", a.id()), 11, State.HELD);
    ledger.answered(ledger.sending(new Operation.Requeue(held)), answer(12));
    assertFound(Kind.WRONG_STATE);
  }

  @Test
  void remembersAttemptsLongAfterItHasForgottenTheHold() {
    ledger.answered(ledger.sending(new Operation.Requeue(claim(1, grant(a, 1, 1)))), answer(2));
    int position = 3;
    for (NewTask other : ledger.issue("q", 1_000).tasks()) {
      complete(position + 1, claim(position, grant(other, 1, position)));
      position += 2;
    }
    claim(position, grant(a, 1, position));
    claim(position + 1, grant(a, 2, position + 1));
    assertFound(Kind.WRONG_ATTEMPT);
  }

  @Test
  void findsCountsThatDiffer() {
    ledger.counted("q", new Counts(1, 0, 1, 0, 0));
    assertFound(Kind.MISCOUNTED);
  }

  @Test
  void remembersNumbersInFullAndPartialPages() {
    NumberSet numbers = new NumberSet();
    for (int number = 0; number < 10_000; number++) {
      if (number != 5_000) {
        numbers.add(number);
      }
    }
    for (int number = 0; number < 20_000; number++) {
      assertThat(numbers.contains(number)).isEqualTo(number < 10_000 && number != 5_000);
    }
    assertThat(numbers.nextAbsent(0)).isEqualTo(5_000);
    assertThat(numbers.nextAbsent(5_001)).isEqualTo(10_000);
  }

  private static Ledger ledger(Violations violations) {
    Ledger ledger = new Ledger("z", Instant.EPOCH, /* finishedAreKept= */ true, violations);
    ledger.addQueue(
        "q", new Catalog.Contents(20, 1, 0, 1, new Catalog.Pool("lock-", 1), /* hasTags= */ false));
    return ledger;
  }

  private void ask(Operation.ById operation, long position, State state, Grant... seen) {
    ledger.answered(
        ledger.sending(operation), new Answer(position, false, true, List.of(seen), state));
  }

  private Grant claim(long position, Grant grant) {
    return ledger.answered(ledger.sending(CLAIM), answer(position, grant));
  }

  private Grant claimInAisle(long position, NewTask task) {
    Grant grant =
        new Grant(task.id(), "aisles", task.payload(), 0, 1, position, task.lock(), task.aisle());
    return ledger.answered(ledger.sending(new Operation.Claim("aisles")), answer(position, grant));
  }

  private void complete(long position, Grant grant) {
    ledger.answered(ledger.sending(new Operation.Complete(grant, null)), answer(position));
  }

  private static Grant grant(NewTask task, int attempt, long token) {
    return new Grant(task.id(), "q", task.payload(), 0, attempt, token, task.lock());
  }

  private static Answer answer(long position, Grant... grants) {
    return new Answer(position, false, true, List.of(grants), State.READY);
  }

  private void assertFound(Kind... kinds) {
    assertThat(violations.first()).extracting(Violation::kind).containsExactly(kinds);
  }
}
