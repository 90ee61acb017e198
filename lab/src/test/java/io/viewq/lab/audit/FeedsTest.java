package io.viewq.lab.audit;

import static io.viewq.lab.audit.Story.grant;
import static io.viewq.lab.audit.Story.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.lab.audit.model.Rule;
import io.viewq.lab.history.Entry.FeedsRead;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task is enqueued, claimed, overdue and completed, and a reader of all zones is told of it. */
class FeedsTest {
  @TempDir private Path scratch;
  private Consumer<Story> seeOverdue = story -> story.count(QueueInfo.newBuilder().setOverdue(1));

  @Test
  void theTruePagePasses() throws IOException {
    assertThat(rulesBrokenBy(_ -> {})).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void catchesAnyEventThatIsLostRepeatedOrOutOfOrder(int index) throws IOException {
    assertThat(rulesBrokenBy(feed -> feed.remove(index))).containsExactly(Rule.EVENTS);
    assertThat(rulesBrokenBy(feed -> feed.add(index, feed.get(index))))
        .containsExactly(Rule.EVENTS);
    assertThat(rulesBrokenBy(feed -> Collections.swap(feed, index, (index + 1) % feed.size())))
        .containsExactly(Rule.EVENTS);
  }

  @Test
  void catchesAnEmptyFeedAndAWrongHolder() throws IOException {
    assertThat(rulesBrokenBy(List::clear)).containsExactly(Rule.EVENTS);
    assertThat(rulesBrokenBy(feed -> feed.set(1, feed.get(1).toBuilder().setWorker("b").build())))
        .containsExactly(Rule.EVENTS);
  }

  @Test
  void catchesTheLostEndOfALeaseThatOnlyAReadOfTheTaskShowed() throws IOException {
    TaskInfo.Builder overdue =
        TaskInfo.newBuilder()
            .setId("t")
            .setQueue("q")
            .setState(TaskState.OVERDUE)
            .setAttempt(1)
            .setHolder("a")
            .setPayload(ByteString.EMPTY);
    seeOverdue =
        story ->
            story.read(
                Story.request().setGetTask(GetTask.newBuilder().setTask("t")),
                Reply.newBuilder().setTask(overdue));

    assertThat(rulesBrokenBy(_ -> {})).isEmpty();
    assertThat(rulesBrokenBy(feed -> feed.remove(2))).containsExactly(Rule.EVENTS);
  }

  private Set<Rule> rulesBrokenBy(Consumer<List<Event>> fault) throws IOException {
    Story story = new Story();
    List<Event> feed = new ArrayList<>();
    story.enqueue(task("t"));
    feed.add(event(Kind.ENQUEUED, story.position).setAttempt(0).clearWorker().build());
    story.claim("a", grant("t", 1));
    feed.add(event(Kind.CLAIMED, story.position).build());
    story.pass(5_000);
    feed.add(event(Kind.OVERDUE, ++story.position).clearBy().build());
    seeOverdue.accept(story);
    story.complete("a", "t", 1);
    feed.add(event(Kind.COMPLETED, story.position).build());
    story.settle();

    fault.accept(feed);
    story.exchange(
        Request.newBuilder().setReadEvents(ReadEvents.newBuilder().setZonePrefix("z")).build(),
        Reply.newBuilder().setEvents(EventPage.newBuilder().addAllEvents(feed)));
    story.entries.add(new FeedsRead(1));
    return story.audit(scratch.resolve("record")).examples().keySet();
  }

  private static Event.Builder event(Kind kind, long position) {
    return Event.newBuilder()
        .setZone("z")
        .setTask("t")
        .setQueue("q")
        .setKind(kind)
        .setPosition(position)
        .setAttempt(1)
        .setWorker("a")
        .setBy("a");
  }
}
