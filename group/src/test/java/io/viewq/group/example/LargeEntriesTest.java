package io.viewq.group.example;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Delivery;
import io.viewq.group.EntryMemory;
import io.viewq.group.ForwardingJournal;
import io.viewq.group.Journal;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.message.Message;
import io.viewq.group.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many groups on three nodes, each with an entry that overshoots its windows. */
final class LargeEntriesTest {
  private static final int GROUPS = 16;
  private static final int POOL_BYTES = 4 << 20;
  private static final byte[] LARGE = new byte[3 << 19];
  private static final byte[] SMALL = new byte[100];

  private final EntryMemory[] memories = {newMemory(), newMemory(), newMemory()};
  private final List<TestGroup> groups = Stream.generate(TestGroup::new).limit(GROUPS).toList();
  private final TestGroup quiet = new TestGroup();

  @BeforeEach
  void found() {
    run(1_000);
  }

  @Test
  void aNodeThatAppliesSlowlyKeepsFewEntriesInMemoryAndStillDeliversSmallOnes() {
    groups.forEach(group -> group.third.isApplying = false);

    groups.forEach(group -> group.multicast(1, LARGE));
    run(100);
    quiet.multicast(1, SMALL);
    run(20);

    assertThat(groups).allMatch(group -> group.first.messages == 1);
    assertThat(groups.stream().filter(group -> group.third.messages == 1)).hasSizeBetween(1, 3);
    assertThat(memories[2].tails().usedBytes()).isLessThanOrEqualTo(POOL_BYTES);
    assertThat(quiet.third.messages).isOne();

    groups.forEach(group -> group.third.resume());
    run(200);

    assertThat(groups).allMatch(group -> group.third.messages == 1);
    assertThat(memories[2].deliveries().usedBytes()).isZero();
  }

  @Test
  void aRestartedNodeDoesNotKeepTheLastEntryOfEveryGroupInMemory() {
    groups.forEach(group -> group.multicast(1, LARGE));
    run(100);

    memories[2] = newMemory();
    groups.forEach(group -> group.third.restart());

    assertThat(memories[2].tails().usedBytes()).isLessThanOrEqualTo(POOL_BYTES);
    run(200);
    assertThat(groups).allMatch(group -> group.third.messages == 1);
  }

  @Test
  void entriesThatAreReadForAReplicaThatCatchesUpAreNotKeptWhileItsLinkIsFull() {
    TestGroup group = groups.getFirst();
    group.host.crash(3);
    for (int i = 0; i < 4; i++) {
      group.multicast(1, LARGE);
    }
    run(100);
    List<Message> sent = new ArrayList<>();
    group.host.network =
        message ->
            !(message instanceof Message.Append append)
                || append.entries().isEmpty()
                || sent.add(message);
    // Other groups fill the link while the first read is under way.
    group.first.onRead = () -> group.host.linksHaveRoom = false;

    group.third.restart();
    run(500);

    assertThat(sent).hasSize(1);
    assertThat(memories[0].peerReads().usedBytes()).isZero();
  }

  @Test
  void aFullLinkHoldsLargeEntriesBackButNotAQuietGroupsSmallOnes() {
    TestGroup busy = groups.getFirst();
    busy.host.linksHaveRoom = false;
    quiet.host.linksHaveRoom = false;

    busy.multicast(1, LARGE);
    quiet.multicast(1, SMALL);
    run(20);

    assertThat(busy.first.messages).isZero();
    assertThat(quiet.first.messages).isOne();
  }

  @Test
  void aLargeBundleIsSentAgainOnlyAfterItHasHadTimeToArriveAndTheLinkHasRoom() {
    List<Message> copies = new ArrayList<>();
    quiet.host.network = message -> !(message instanceof Message.Submit && copies.add(message));

    quiet.multicast(2, LARGE);
    run(800);
    quiet.host.linksHaveRoom = false;
    run(800);
    assertThat(copies).hasSize(1);

    quiet.host.linksHaveRoom = true;
    quiet.host.network = _ -> true;
    run(20);
    assertThat(quiet.first.messages).isOne();
  }

  private void run(int millis) {
    for (int passed = 0; passed < millis; passed += Replica.TICK_MILLIS) {
      groups.forEach(group -> group.host.run(Replica.TICK_MILLIS));
      quiet.host.run(Replica.TICK_MILLIS);
    }
  }

  private static EntryMemory newMemory() {
    return new EntryMemory(POOL_BYTES, POOL_BYTES, POOL_BYTES);
  }

  private final class TestGroup {
    final CounterHost host = new CounterHost(node -> memories[node - 1]);
    final Member first = new Member(host, 1);
    final Member third = new Member(host, 3);

    TestGroup() {
      List.of(first, new Member(host, 2), third).forEach(Member::restart);
    }

    void multicast(int node, byte[] message) {
      host.replica(node).multicast(message);
    }
  }

  /** Counts its messages. It saves nothing, so each start replays the whole log. */
  private static final class Member implements Application {
    private final CounterHost host;
    private final int node;
    private final Journal journal;
    private Runnable onRead = () -> {};
    private Checkpoint delivered = Checkpoint.ORIGIN;
    private boolean isApplying = true;
    private int messages;

    Member(CounterHost host, int node) {
      this.host = host;
      this.node = node;
      this.journal =
          new ForwardingJournal(host.emptyJournal()) {
            @Override
            public void read(long from, long to, int maxBytes, Consumer<List<byte[]>> entries) {
              onRead.run();
              super.read(from, to, maxBytes, entries);
            }
          };
    }

    void restart() {
      messages = 0;
      host.start(node, this, journal);
    }

    void resume() {
      isApplying = true;
      reached(delivered);
    }

    @Override
    public void deliver(Delivery delivery) {
      messages += delivery.messages().size();
      reached(delivery.after());
    }

    @Override
    public void viewChanged(View view, Checkpoint after) {
      reached(after);
    }

    private void reached(Checkpoint after) {
      delivered = after;
      if (isApplying) {
        host.replica(node).applied(after);
      }
    }

    @Override
    public void barrierPassed(long barrier) {}

    @Override
    public void statusChanged(Status status) {}

    @Override
    public CompletableFuture<Snapshot> snapshot() {
      throw new AssertionError("no log is ever trimmed");
    }

    @Override
    public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
      throw new AssertionError("no log is ever trimmed");
    }
  }
}
