package io.viewq.simulator.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.api.feed.FormerOwnerCheck;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Caller;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryStory.OldCopies;
import io.viewq.state.levels.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A reader keeps its cursor while a recovered directory forgets the site "west". */
final class ForgottenFeedScenariosTest {
  /** No probe writes there, so it has only this test's events. */
  private static final String ZONE = "west-dry";

  private final DirectoryStory story =
      new DirectoryStory(
          new World(1, Trace.Printing.NONE),
          3,
          List.of(DirectoryStory.FIRST_SITE),
          Program.CURRENT.highestLevel());
  private final Machines machines = story.machines;
  private final Operator operator = story.operator;
  private final OldCopies withoutWest = story.copy();

  @Test
  void aCursorIsRefusedInASiteThatIsAddedAgain() {
    addWest();
    enqueue("old", 50);
    String cursor = read(ReadEvents.newBuilder()).getNext();
    forgetWest();
    machines.installed().subList(3, 6).forEach(Node::crash);
    addWest();
    enqueue("new", 100);

    Failure gone =
        ask(Request.newBuilder().setReadEvents(ReadEvents.newBuilder().setAfter(cursor)))
            .getFailure();

    assertThat(gone.getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(tasksIn(read(ReadEvents.newBuilder().setAfter(gone.getNext())))).startsWith("new-0");
  }

  @Test
  void anAdoptionTellsTheReaderOfTheEventsThatItUndoes() {
    addWest();
    enqueue("site", 1);
    forgetWest();
    enqueue("second-owner", 1);
    EventPage seen = read(ReadEvents.newBuilder());
    assertThat(tasksIn(seen)).containsExactly("second-owner-0");
    story.reunite();

    operator.adopt(operator.forgotten().values().iterator().next().histories().getFirst());
    machines.runFor(20_000);

    Request.Builder lookUp =
        Request.newBuilder().setGetTask(GetTask.newBuilder().setTask("second-owner-0"));
    assertThat(ask(lookUp).getFailure().getCode()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    Failure gone = readAsANodeDoes(seen.getNext()).getFailure();
    assertThat(gone.getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(tasksIn(readAsANodeDoes(gone.getNext()).getEvents())).containsExactly("site-0");
  }

  private Reply readAsANodeDoes(String cursor) {
    Request.Builder read =
        Request.newBuilder().setZone(ZONE).setReadEvents(ReadEvents.newBuilder().setAfter(cursor));
    List<Reply> replies = new ArrayList<>();
    Caller reader =
        new Caller() {
          @Override
          public void reply(Reply reply) {
            replies.add(EncodedEvents.decoded(reply));
          }

          @Override
          public boolean isGone() {
            return false;
          }
        };
    Topology map = operator.map();
    new FormerOwnerCheck(
            read.build(),
            reader,
            map::zones,
            group -> SplitLineage.of(map, group).eraAboveSecondOwners(),
            (request, caller) ->
                caller.reply(
                    ask(
                        request.request().getReadEvents().getGroup(),
                        request.request().toBuilder())))
        .reply(ask(read));
    return replies.getFirst();
  }

  private void addWest() {
    assertThat(operator.add("west", 3) && operator.awaitSettled(30_000)).isTrue();
    machines.runFor(2_000);
  }

  private void forgetWest() {
    story.forget(withoutWest, Set.of());
    story.recoverGroups();
    machines.runFor(5_000);
  }

  private void enqueue(String prefix, int count) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("pick");
    for (int i = 0; i < count; i++) {
      enqueue.addTasks(
          NewTask.newBuilder().setId(prefix + "-" + i).setPayload(ByteString.copyFromUtf8("1")));
    }
    Reply reply = ask(Request.newBuilder().setWrite(Write.newBuilder().setEnqueue(enqueue)));
    assertThat(reply.hasEnqueued()).as("%s", reply.getFailure().getCode()).isTrue();
  }

  private EventPage read(ReadEvents.Builder read) {
    Reply reply = ask(Request.newBuilder().setReadEvents(read));
    assertThat(reply.hasEvents()).as("%s", reply.getFailure().getCode()).isTrue();
    return EncodedEvents.decoded(reply).getEvents();
  }

  private Reply ask(Request.Builder request) {
    return ask(operator.map().zones().groupOf(ZONE), request.setZone(ZONE));
  }

  private Reply ask(int group, Request.Builder request) {
    RunningNode node =
        machines.inReach().stream()
            .filter(it -> it.groups().contains(group))
            .findFirst()
            .orElseThrow();
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    ZoneProbes.send(node, group, request, reply::complete);
    return machines.answer(reply).orElseThrow();
  }

  private static List<String> tasksIn(EventPage page) {
    return page.getEventsList().stream().map(Event::getTask).toList();
  }
}
