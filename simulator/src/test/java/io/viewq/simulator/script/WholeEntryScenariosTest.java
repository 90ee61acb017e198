package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.message.Message;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Programs;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The nodes are of a release without slices. A replica that catches up gets entries whole too. */
final class WholeEntryScenariosTest extends SlowLinkStory {
  WholeEntryScenariosTest() {
    super(Setup.plain(5).beginningOn(Programs.OLDER));
  }

  @Test
  void aLargeEntryChangesNoViewAndIsSubmittedOnce() {
    settle();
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

  @Test
  @KnownIssue("an entry that travels whole has its place in the order before it has arrived")
  void aSmallWriteWaitsForALargeEntry() {
    settle();
    story.limitBandwidth(BYTES_PER_SECOND);
    story.send(manager.prepare(largeEnqueue()), A);
    story.runFor(Duration.ofMillis(100));

    var small = story.send(robot.prepare(Verbs.claim()), A);
    story.runFor(Duration.ofSeconds(2));

    assertThat(small.isAnswered()).isFalse();
    story.runFor(Duration.ofSeconds(15));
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
}
