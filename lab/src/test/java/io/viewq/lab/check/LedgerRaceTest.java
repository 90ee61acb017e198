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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two threads give a ledger two answers at the same moment, which are wrong only together. */
@Timeout(120)
class LedgerRaceTest {
  private static final int ROUNDS = 1_000;
  private static final int SPINS_BEFORE_SLEEPING = 2_000;
  private static final Operation.Claim CLAIM = new Operation.Claim("q");
  private static final Catalog.Contents ONE_LOCK =
      new Catalog.Contents(20, 1, 0, 1, new Catalog.Pool("lock-", 1), /* hasTags= */ false);
  private static final Catalog.Contents NO_LOCKS =
      new Catalog.Contents(20, 1, 0, 0, new Catalog.Pallets(), /* hasTags= */ false);

  private record Race(Runnable one, Runnable other) {}

  /** A fresh ledger with a backlog. */
  private static final class Round {
    final Violations violations = new Violations();
    final Ledger ledger = new Ledger("z", Instant.EPOCH, /* finishedAreKept= */ true, violations);
    final List<NewTask> tasks;

    Round(Catalog.Contents contents) {
      ledger.addQueue("q", contents);
      Operation.Enqueue backlog = ledger.issueBacklog("q", 20);
      answer(backlog, 1, State.OTHER).run();
      ledger.backlogIsWhole();
      tasks = backlog.tasks();
    }

    Grant grant(int index, int attempt, long token) {
      NewTask task = tasks.get(index);
      return new Grant(task.id(), "q", task.payload(), 0, attempt, token, task.lock());
    }

    /** Sends the operation now, and returns its answer's arrival. */
    Runnable answer(Operation operation, long position, State state, Grant... grants) {
      Ledger.Sent sent = ledger.sending(operation);
      return () -> ledger.answered(sent, new Answer(position, false, true, List.of(grants), state));
    }

    Runnable claim(long position, Grant... grants) {
      return answer(CLAIM, position, State.OTHER, grants);
    }

    Grant hold(int index, long position) {
      Grant grant = grant(index, 1, position);
      claim(position, grant).run();
      return grant;
    }

    List<Kind> found() {
      return violations.first().stream().map(Violation::kind).toList();
    }
  }

  @Test
  void findsATaskHeldTwice() {
    assertThat(
            race(
                NO_LOCKS,
                r -> new Race(r.claim(10, r.grant(0, 1, 10)), r.claim(11, r.grant(0, 1, 11)))))
        .containsOnly(List.of(Kind.TASK_HELD_TWICE));
  }

  @Test
  void findsALockHeldTwice() {
    assertThat(
            race(
                ONE_LOCK,
                r -> new Race(r.claim(10, r.grant(0, 1, 10)), r.claim(11, r.grant(1, 1, 11)))))
        .containsOnly(List.of(Kind.LOCK_HELD_TWICE));
  }

  @Test
  void findsALockTakenBeforeItsRelease() {
    assertThat(race(ONE_LOCK, r -> handOver(r, 12, 11)))
        .containsOnly(List.of(Kind.LOCK_HELD_TWICE));
  }

  @Test
  void acceptsALockTakenAfterItsRelease() {
    assertThat(race(ONE_LOCK, r -> handOver(r, 11, 12))).containsOnly(List.of());
  }

  @Test
  void findsTokensThatFall() {
    assertThat(
            race(
                NO_LOCKS,
                r -> new Race(r.claim(10, r.grant(0, 1, 11)), r.claim(11, r.grant(1, 1, 10)))))
        .containsOnly(List.of(Kind.TOKEN_OUT_OF_ORDER));
  }

  @Test
  void findsATaskBothCancelledAndClaimed() {
    assertThat(
            race(
                NO_LOCKS,
                r ->
                    new Race(
                        r.answer(
                            new Operation.Cancel("q", r.tasks.get(0).id()), 10, State.CANCELLED),
                        r.claim(11, r.grant(0, 1, 11)))))
        .isSubsetOf(List.of(List.of(Kind.WRONG_STATE), List.of(Kind.CLAIMED_AFTER_COMPLETION)));
  }

  @Test
  void remembersTheHigherOfTwoPositionsAndTheFurtherOfTwoClaims() {
    for (Round round :
        run(
            NO_LOCKS,
            r -> new Race(r.claim(10, r.grant(0, 1, 10)), r.claim(12, r.grant(2, 1, 12))))) {
      round.answer(round.ledger.issue("q", 1), 11, State.OTHER).run();
      round.hold(1, 13);

      assertThat(round.found())
          .containsExactly(Kind.POSITION_OUT_OF_ORDER, Kind.CLAIMED_OUT_OF_ORDER);
    }
  }

  @Test
  void remembersTwoNeighboursThatWereReleasedAtOnce() {
    for (Round round : run(NO_LOCKS, LedgerRaceTest::releaseFour)) {
      round.ledger.counted("q", new Counts(18, 0, 2, 0, 0));
      assertThat(round.found()).isEmpty();
      for (int index = 0; index < 4; index++) {
        round.hold(index, 40 + index);
      }
      round.claim(50).run();
      round.ledger.counted("q", new Counts(19, 0, 1, 0, 0));

      assertThat(round.found())
          .containsExactly(
              Kind.CLAIMED_AFTER_COMPLETION,
              Kind.CLAIMED_AFTER_COMPLETION,
              Kind.WRONG_ATTEMPT,
              Kind.WRONG_ATTEMPT,
              Kind.LOST_TASK,
              Kind.MISCOUNTED);
    }
  }

  private static Race handOver(Round r, long releasedAt, long claimedAt) {
    return new Race(
        r.answer(new Operation.Complete(r.hold(0, 10), null), releasedAt, State.OTHER),
        r.claim(claimedAt, r.grant(1, 1, claimedAt)));
  }

  /** Completes tasks 0 and 1, and requeues 2 and 3. Each thread sends two, then hears of them. */
  private static Race releaseFour(Round r) {
    List<Grant> held = List.of(r.hold(0, 10), r.hold(1, 11), r.hold(2, 12), r.hold(3, 13));
    Runnable[] arrivals = new Runnable[4];
    AtomicInteger stillSending = new AtomicInteger(2);
    Function<Integer, Runnable> sender =
        i ->
            () -> {
              arrivals[i] =
                  r.answer(new Operation.Complete(held.get(i), null), 20 + i, State.OTHER);
              arrivals[i + 2] =
                  r.answer(new Operation.Requeue(held.get(i + 2)), 22 + i, State.READY);
              meet(stillSending);
              arrivals[i].run();
              arrivals[i + 2].run();
            };
    return new Race(sender.apply(0), sender.apply(1));
  }

  private static List<List<Kind>> race(Catalog.Contents contents, Function<Round, Race> setUp) {
    return run(contents, setUp).stream().map(Round::found).toList();
  }

  private static List<Round> run(Catalog.Contents contents, Function<Round, Race> setUp) {
    List<Round> rounds = Stream.generate(() -> new Round(contents)).limit(ROUNDS).toList();
    List<Race> races = rounds.stream().map(setUp).toList();
    List<AtomicInteger> starts = Stream.generate(() -> new AtomicInteger(2)).limit(ROUNDS).toList();
    Function<Function<Race, Runnable>, CompletableFuture<Void>> runner =
        side ->
            CompletableFuture.runAsync(
                () -> {
                  for (int i = 0; i < ROUNDS; i++) {
                    meet(starts.get(i));
                    side.apply(races.get(i)).run();
                  }
                },
                task -> Thread.ofPlatform().daemon().start(task));
    CompletableFuture.allOf(runner.apply(Race::one), runner.apply(Race::other)).join();
    return rounds;
  }

  /** It spins, since a thread that is woken starts far too late to race. */
  private static void meet(AtomicInteger absent) {
    absent.decrementAndGet();
    for (int spins = 0; absent.get() > 0; spins++) {
      if (spins < SPINS_BEFORE_SLEEPING) {
        Thread.onSpinWait();
      } else {
        LockSupport.parkNanos(1);
      }
    }
  }
}
