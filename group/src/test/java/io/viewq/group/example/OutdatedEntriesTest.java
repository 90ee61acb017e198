package io.viewq.group.example;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.ForwardingJournal;
import io.viewq.group.Journal;
import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import io.viewq.group.replica.Replica;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two counters of an older release subtract. One of a newer release, which cannot, joins them. */
final class OutdatedEntriesTest {
  private final CounterHost host = new CounterHost();
  private ReplicatedCounter third;
  private Replica thirdReplica;
  private ReplicatedCounter second;

  @BeforeEach
  void subtractWhileTheThirdIsDown() {
    start(1, wholeLog());
    second = start(2, wholeLog());
    third = start(3, wholeLog());
    thirdReplica = host.replica(3);
    host.run(1_000);
    host.crash(3);
    for (long amount : new long[] {10, -3, 5}) {
      second.add(amount);
      host.run(1_000);
    }
  }

  @Test
  void anEmptyDiskTakesASnapshotInsteadOfTheLog() {
    ReplicatedCounter newer = startNewer();
    host.run(3_000);

    assertServesFrom12(newer);
  }

  @Test
  void itAcknowledgesNoneOfThemAndIsNotSentThemAgainWhileItWaits() {
    AtomicInteger batches = new AtomicInteger();
    host.network =
        message -> {
          if (message instanceof Message.Append append && !append.entries().isEmpty()) {
            batches.incrementAndGet();
          }
          return !(message instanceof Message.Chunk);
        };
    ReplicatedCounter newer = startNewer();
    host.run(1_000);
    batches.set(0);
    host.run(10_000);

    assertThat(batches).hasValue(0);
    assertThat(host.replica(3).status().ready()).isFalse();
    assertThat(newer.value()).isLessThanOrEqualTo(10);

    host.network = _ -> true;
    host.run(10_000);
    assertServesFrom12(newer);
  }

  @Test
  void aCandidateThatFetchesOneTakesASnapshotAndThenLeads() {
    AtomicBoolean hasFetched = new AtomicBoolean();
    host.network =
        message -> {
          hasFetched.compareAndSet(false, message instanceof Message.Fetched);
          return true;
        };
    host.replica(2).retire();
    host.crash(1);
    third.dropSubtraction();
    host.resume(3, thirdReplica);
    host.run(10_000);

    assertThat(hasFetched).isTrue();
    assertThat(host.replica(3).status().sequencer()).isEqualTo(new NodeId(3));
    assertServesFrom12(third);
  }

  private void assertServesFrom12(ReplicatedCounter newer) {
    assertThat(host.replica(3).status().ready()).isTrue();
    newer.add(100);
    host.run(100);
    assertThat(newer.value()).isEqualTo(112);
    assertThat(second.value()).isEqualTo(112);
  }

  private ReplicatedCounter startNewer() {
    ReplicatedCounter counter = new ReplicatedCounter(() -> host.replica(3));
    counter.dropSubtraction();
    host.start(3, counter, host.emptyJournal());
    return counter;
  }

  private ReplicatedCounter start(int number, Journal journal) {
    ReplicatedCounter counter = new ReplicatedCounter(() -> host.replica(number));
    host.start(number, counter, journal);
    return counter;
  }

  private Journal wholeLog() {
    return new UntrimmedJournal(host.emptyJournal());
  }

  private static final class UntrimmedJournal extends ForwardingJournal {
    UntrimmedJournal(Journal journal) {
      super(journal);
    }

    @Override
    public void release(long savedIndex, long wantedIndex) {}
  }
}
