package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class EventFeedTest extends ScriptedTest {
  @Test
  void followsTheCursorsOverAnEmptyPageUntilOneHasExpired() {
    var expired = Failure.newBuilder().setCode(ErrorCode.EVENTS_EXPIRED).setNext("9");
    Map<String, Reply> pages =
        Map.of(
            "now", page("1", "a", "b"),
            "1", page("2"),
            "2", page("3", "c"),
            "3", Reply.newBuilder().setFailure(expired).build());
    Map<String, Boolean> waits = new ConcurrentHashMap<>();
    cluster.script =
        copy -> {
          ReadEvents read = copy.request().getReadEvents();
          waits.put(read.getAfter(), read.getWaitMs() > 0);
          copy.answer(pages.getOrDefault(read.getAfter(), page("?", "?")).toBuilder());
        };
    try (ViewqClient client = ViewqClient.connect(cluster.node(1).address())) {
      Iterator<Event> feed =
          client.zone("dock").follow(ReadEvents.newBuilder().setAfter("now").build()).iterator();

      assertThat(List.of(feed.next(), feed.next(), feed.next()))
          .extracting(Event::getTask)
          .containsExactly("a", "b", "c");
      assertThatThrownBy(feed::next)
          .isInstanceOfSatisfying(
              EventsExpiredException.class, e -> assertThat(e.next()).isEqualTo("9"));
      assertThat(waits).containsEntry("now", false).containsEntry("1", true);
    }
  }

  @Test
  void threadsThatShareAnIteratorGetEachEventOnce() throws Exception {
    try (ViewqClient client = ViewqClient.connect(cluster.node(1).address());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.script =
          copy -> {
            String after = copy.request().getReadEvents().getAfter();
            copy.answer(page(after + "+", after).toBuilder());
          };
      Iterator<Event> feed = client.follow(ReadEvents.getDefaultInstance()).iterator();

      var taken = threads.invokeAll(Collections.<Callable<Event>>nCopies(20, feed::next));

      assertThat(taken).map(it -> it.get().getTask()).hasSize(20).doesNotHaveDuplicates();
    }
  }

  @Test
  void aFeedFromNowTakesItsPlaceAsItIsMade() {
    cluster.script = copy -> copy.answer(page("early").toBuilder());
    try (ViewqClient client = ViewqClient.connect(cluster.node(1).address())) {
      EventFeed feed = client.follow(ReadEvents.newBuilder().setAfter("now").build());
      cluster.script = copy -> copy.answer(page("late").toBuilder());

      assertThat(feed.pages().iterator().next().getNext()).isEqualTo("early");
    }
  }

  @Test
  void aReadFromNowWaitsOnlyWithACursor() {
    Map<String, Boolean> waits = new ConcurrentHashMap<>();
    cluster.script =
        copy -> {
          ReadEvents read = copy.request().getReadEvents();
          waits.put(read.getAfter(), read.getWaitMs() > 0);
          copy.answer((read.getWaitMs() > 0 ? page("2", "a") : page("1")).toBuilder());
        };
    try (ViewqClient client = ViewqClient.connect(cluster.node(1).address())) {
      EventPage page =
          client.events(ReadEvents.newBuilder().setAfter("now").setWaitMs(60_000).build()).run();

      assertThat(page.getEventsCount()).isOne();
      assertThat(waits).isEqualTo(Map.of("now", false, "1", true));
    }
  }

  @Test
  void aReaderLeavesANodeThatReachesNoGroup() {
    List<Integer> asked = new CopyOnWriteArrayList<>();
    cluster.script =
        copy -> {
          asked.add(copy.node().number);
          copy.answer(
              Reply.newBuilder()
                  .setEvents(EventPage.newBuilder().setNext("1").addUnavailableGroups(0)));
        };
    try (ViewqClient client =
        ViewqClient.connect(cluster.node(1).address(), cluster.node(2).address())) {
      Iterator<EventPage> pages = client.follow(ReadEvents.getDefaultInstance()).pages().iterator();
      pages.next();
      pages.next();

      assertThat(asked).contains(1, 2);
    }
  }

  private static Reply page(String next, String... tasks) {
    EventPage.Builder page = EventPage.newBuilder().setNext(next);
    for (String task : tasks) {
      page.addEvents(Event.newBuilder().setTask(task));
    }
    return Reply.newBuilder().setEvents(page).build();
  }
}
