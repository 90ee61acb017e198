package io.viewq.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.loop.Workers.Haste;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class WorkerThreadsTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final WorkerThreads workers = new WorkerThreads("test", 3, failures::add);

  @AfterEach
  void close() {
    workers.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void eachStrandRunsItsEventsOnceAndInOrder() throws InterruptedException {
    int events = 50_000;
    workers.start();
    List<List<Integer>> seen = new ArrayList<>();
    CountDownLatch done = new CountDownLatch(6);
    for (int i = 0; i < 6; i++) {
      // Not thread-safe, so that two turns at once would spoil it.
      List<Integer> numbers = new ArrayList<>();
      seen.add(numbers);
      Strand strand = new Strand(workers, () -> {});
      Thread.ofPlatform().start(() -> feed(strand, events, numbers, done));
    }

    done.await();
    List<Integer> expected = IntStream.range(0, events).boxed().toList();
    assertThat(seen).allMatch(expected::equals);
  }

  private static void feed(Strand strand, int events, List<Integer> numbers, CountDownLatch done) {
    for (int i = 0; i < events; i++) {
      int number = i;
      strand.addEvent(() -> numbers.add(number));
      strand.askForTurn(i % 3 == 0 ? Haste.URGENT : Haste.LEISURELY);
    }
    strand.addEvent(done::countDown);
    strand.askForTurn(Haste.URGENT);
  }

  @Test
  void theFixedStepComesAfterTheEvents() {
    List<String> steps = new ArrayList<>();
    CompletableFuture<List<String>> ended = new CompletableFuture<>();
    Strand strand = new Strand(workers, () -> ended.complete(List.copyOf(steps)));
    strand.addEvent(() -> steps.add("event"));
    strand.askForTurn(Haste.LEISURELY);
    workers.start();

    assertThat(ended.join()).containsExactly("event");
  }

  @Test
  void aStrandThatIsAheadEndsItsBacklogBeforeOthersGetATurn() throws InterruptedException {
    int backlog = 1_000;
    List<String> steps = new CopyOnWriteArrayList<>();
    CountDownLatch done = new CountDownLatch(backlog + 1);
    try (WorkerThreads one = new WorkerThreads("one", 1, failures::add)) {
      Strand other = new Strand(one, () -> {});
      other.addEvent(() -> steps.add("new work"));
      other.addEvent(done::countDown);
      other.askForTurn(Haste.URGENT);
      Strand replaying = new Strand(one, () -> {});
      replaying.setAhead(true);
      for (int i = 0; i < backlog; i++) {
        replaying.addEvent(() -> steps.add("replay"));
        replaying.addEvent(done::countDown);
      }
      replaying.askForTurn(Haste.LEISURELY);

      one.start();
      done.await();
    }

    assertThat(steps.indexOf("new work")).isEqualTo(backlog);
  }

  @Test
  void aLongEventLetsTheFixedStepPassTheOtherEvents() {
    List<String> steps = new ArrayList<>();
    CompletableFuture<List<String>> ended = new CompletableFuture<>();
    Strand strand = new Strand(workers, () -> steps.add("end of turn"));
    strand.addEvent(strand::putOffOtherEvents);
    strand.addEvent(() -> steps.add("event"));
    strand.addEvent(() -> ended.complete(List.copyOf(steps)));
    strand.askForTurn(Haste.URGENT);
    workers.start();

    assertThat(ended.join()).containsExactly("end of turn", "event");
  }

  @Test
  void aWakeupThatATurnAsksForComesAfterThatTurn() {
    List<String> steps = new ArrayList<>();
    CompletableFuture<List<String>> woken = new CompletableFuture<>();
    Strand strand = new Strand(workers, () -> steps.add("end of turn"));
    strand.addEvent(() -> Wakeups.request(() -> woken.complete(List.copyOf(steps))));
    strand.askForTurn(Haste.URGENT);

    workers.start();

    assertThat(woken.join()).containsExactly("end of turn");
  }

  @Test
  void aStrandThatBlocksHoldsUpNoOther() throws InterruptedException {
    workers.start();
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> disk = new CompletableFuture<>();
    Strand slow = new Strand(workers, () -> {});
    slow.addEvent(() -> blocked.complete(null));
    slow.addEvent(disk::join);
    slow.askForTurn(Haste.URGENT);
    blocked.join();

    CountDownLatch ran = new CountDownLatch(1);
    Strand other = new Strand(workers, ran::countDown);
    do {
      other.askForTurn(Haste.LEISURELY);
    } while (!ran.await(10, MILLISECONDS));

    assertThat(workers.activities()).anyMatch(Workers.Activity::isBusy);
    disk.complete(null);
  }
}
