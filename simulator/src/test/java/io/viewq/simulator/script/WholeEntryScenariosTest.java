package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View;
import io.viewq.group.message.Message;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Programs;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The nodes are of a release without slices. A replica that catches up gets entries whole too. */
final class WholeEntryScenariosTest extends SlowLinkStory {
  WholeEntryScenariosTest() {
    super(Setup.plain(5).beginningOn(Programs.OLDER));
  }

  @Test
  void aLargeEntryChangesNoViewAndIsSubmittedOnce() {
    int viewsBefore = story.views().size();
    story.limitBandwidth(BYTES_PER_SECOND);

    story.send(manager.prepare(largeEnqueue()), B);
    story.runFor(Duration.ofSeconds(15));

    assertThat(story.stateOf("large", C)).isEqualTo(TaskState.READY);
    assertThat(story.views().subList(viewsBefore, story.views().size())).isEmpty();
    assertThat(story.sent(packets().of(Message.Submit.class)))
        .filteredOn(SlowLinkStory::isLarge)
        .hasSize(1);
    story.finish();
  }

  @KnownIssue("a sequencer is blamed for its links, though all links are as slow")
  @Test
  void aLargeEntryCostsASettledSequencerItsRole() {
    settle();
    story.limitBandwidth(BYTES_PER_SECOND);

    story.send(manager.prepare(largeEnqueue()), B);
    story.runFor(Duration.ofSeconds(15));

    assertThat(story.stateOf("large", C)).isEqualTo(TaskState.READY);
    assertThat(story.views()).extracting(View::reason).contains("n1 has slow links");
    story.finish();
  }

  @Test
  void aFlushFetchesALargeEntry() {
    Interception appends = story.intercept(packets().to(B).of(Message.Append.class));
    succeed(manager, A, largeEnqueue());
    story.limitBandwidth(BYTES_PER_SECOND);

    story.favour(B);
    story.crash(A);
    appends.lift();
    story.runUntil("a view is delivered", () -> !causes().isEmpty());

    assertThat(story.sent(packets().of(Message.Fetched.class))).hasSize(1);
    assertThat(story.views().getLast().sequencer()).isEqualTo(B);
    story.finish();
  }

  @Test
  void aNodeThatIsMendedAndRestartedGetsItsGroupBack() {
    story.limitSize(A, LARGE_BYTES);
    story.send(manager.prepare(largeEnqueue()), B);
    story.runFor(Duration.ofSeconds(3));
    assertThat(story.sequencer()).contains(B);

    story.crash(A);
    story.limitSize(A, Integer.MAX_VALUE);
    story.start(A);
    story.runFor(Duration.ofSeconds(30));

    assertThat(story.sequencer()).contains(A);
    story.finish();
  }

  @ParameterizedTest
  @CsvSource({"12", "30"})
  void aNetworkThatIsSlowForAllChangesNoSequencer(int secondsOnTheWire) {
    settle();
    story.limitBandwidth(BYTES_PER_SECOND);

    Operation enqueue = manager.prepare(enqueueOf(secondsOnTheWire));
    for (int tries = 0; tries < 4; tries++) {
      story.send(enqueue, story.sequencer().orElseThrow());
      story.runFor(Duration.ofSeconds(3L * secondsOnTheWire));
    }

    assertThat(story.stateOf("large", C)).isEqualTo(TaskState.READY);
    assertThat(causes()).doesNotContain(View.Cause.FAILOVER);
    story.finish();
  }
}
