package io.viewq.api.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.gather.TestMap;
import io.viewq.group.Clock;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.state.events.Scope;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reader of many zones is told of dropped events just if they may have been its own. */
class FeedExpiryTest {
  private static final long LONG_MILLIS = 2 * ModelGroups.KEEP_MILLIS;

  private final ModelGroups groups = new ModelGroups();
  private final Set<Integer> cutOff = new HashSet<>();
  private final ReadEvents.Builder read = ReadEvents.newBuilder();
  private long nowMillis = 1;
  private int answers;

  @Test
  void aGroupThatItHadFinishedDoesNotJudgeItAgainForAFurtherSite() {
    groups.add("a-1", "kept", nowMillis);
    groups.addSite("a", List.of("a-1"));
    groups.split("a-1", /* isInHalf= */ false);
    read.setZonePrefix("a-");
    assertThat(page().getEvents().getEventsList()).hasSize(1);
    dropEventsOfSharedGroups();
    assertThat(page().hasEvents()).isTrue();

    groups.addSite("a-annex", List.of());

    assertThat(page().hasEvents()).isTrue();
  }

  @Test
  void aNodeThatHasMissedItsSiteSaysWhatItLacks() {
    dropEventsOfSharedGroups();
    ZoneTable old = groups.table();
    groups.addSite("a", List.of());
    read.setZonePrefix("a-").setAfter("now");
    page();
    groups.add("a-1", "first", nowMillis);

    cutOff.add(1);
    assertThat(pageAt(() -> old, 0).getEvents().getUnavailableGroupsList()).contains(0, 1);
    cutOff.clear();

    assertThat(page().getEvents().getEventsList()).hasSize(1);
  }

  @Test
  void aFastClockAtItsFirstNodeHidesNoGap() {
    groups.add("office", "unread", nowMillis);
    cutOff.add(groups.table().groupOf("office"));
    pageAt(groups::table, 2 * LONG_MILLIS);
    dropEventsOfOffice();
    cutOff.clear();

    assertThat(page().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(page().hasEvents()).isTrue();
  }

  @Test
  void norIfTheGroupsThatAnsweredItsFirstPageAreCutOffInTurn() {
    groups.add("office", "unread", nowMillis);
    int late = groups.table().groupOf("office");
    cutOff.add(late);
    pageAt(groups::table, 2 * LONG_MILLIS);
    dropEventsOfOffice();
    cutOff.remove(late);
    cutOff.add(1 - late);

    assertThat(page().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(page().hasEvents()).isTrue();
  }

  @Test
  void aLateGroupThatDroppedNothingSinceItBeganGivesItsEventsThoughAnotherIsAway() {
    groups.add("office", "gone", nowMillis);
    dropEventsOfOffice();
    groups.add("office", "kept", nowMillis);
    int late = groups.table().groupOf("office");
    cutOff.add(late);
    page();
    cutOff.remove(late);
    cutOff.add(1 - late);

    assertThat(page().getEvents().getEventsList()).hasSize(1);
  }

  @Test
  void norIfNoGroupAnsweredAndItSeemsToBeginInTheFuture() {
    groups.add("office", "unread", nowMillis);
    cutOff.addAll(List.of(0, 1));
    pageAt(groups::table, 2 * LONG_MILLIS);
    dropEventsOfOffice();
    cutOff.clear();

    assertThat(page().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(page().hasEvents()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "only that node's clock dates the reader",
      withExceptions = AssertionError.class)
  void norIfNoGroupAnsweredAndItSeemsToHaveBegunLater() {
    groups.add("office", "unread", nowMillis);
    cutOff.addAll(List.of(0, 1));
    pageAt(groups::table, LONG_MILLIS + 5_000);
    dropEventsOfOffice();
    cutOff.clear();

    assertThat(page().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
  }

  @Test
  void aNodeThatTakesAMoveForUnfinishedLetsItPassOverTheParent() {
    groups.add("a-1", "kept", nowMillis);
    groups.addSite("a", List.of("a-1"));
    ZoneTable before = groups.table();
    int parent = before.groupOf("a-1");
    groups.split("a-1", /* isInHalf= */ false);
    ZoneTable.Child child =
        new ZoneTable.Child(
            groups.table().groupOf("a-1"),
            parent,
            new ZoneChoice(List.of("a-1"), 0),
            "",
            /* isFounded= */ false);
    read.setZonePrefix("a-").setAfter("now");
    cutOff.add(parent);
    page();
    cutOff.clear();
    groups.add("a-1", "first", nowMillis);

    Reply reply =
        pageAt(() -> new ZoneTable(2, before.sites(), before.namedZones(), List.of(child)), 0);

    assertThat(reply.getEvents().getEventsList()).hasSize(1);
  }

  @Test
  void aSiteThatNeverHadAZoneDoesNotJudgeItsReader() {
    Scope zone = new Scope("a-annex-1", false);
    groups.add(zone.name(), "kept", nowMillis);
    groups.addSite("a", List.of(zone.name()));
    groups.add("a-1", "other", nowMillis);
    nowMillis += LONG_MILLIS;
    Supplier<Reply> ofOwner =
        () -> groups.read(groups.table().groupOf(zone.name()), zone, read.build(), nowMillis);
    read.setAfter(ofOwner.get().getEvents().getNext());
    groups.addSite("a-annex", List.of());
    List<Reply> replies = new ArrayList<>();
    Request request = Request.newBuilder().setZone(zone.name()).setReadEvents(read).build();

    new FormerOwnerCheck(request, collecting(replies), groups::table, this::answer)
        .reply(ofOwner.get());

    assertThat(answers).as("the former owners that were asked").isEqualTo(2);
    assertThat(replies.getFirst().hasEvents()).isTrue();
  }

  @Test
  void aParentThatIsStartedEmptyHidesNoEventOfItsChildsTasks() {
    int parent = groups.table().groupOf("office");
    page();
    groups.add("office", "unread", nowMillis);
    groups.split("office", /* isInHalf= */ false);
    groups.startEmpty(parent, 1, nowMillis);

    assertThat(page().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(page().hasEvents()).isTrue();
  }

  @Test
  void aNewSiteHidesNoGapInAGroupThatItsZoneHadMovedTo() {
    read.setZonePrefix("a-");
    page();
    groups.split("a-1", /* isInHalf= */ false);
    groups.add("a-1", "unread", nowMillis);
    nowMillis += LONG_MILLIS;
    groups.addSite("a", List.of());

    assertThat(page().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(page().hasEvents()).isTrue();
  }

  @Test
  void norIfItsMapArrivesDuringAPageThatLacksTheFormerOwner() {
    read.setZonePrefix("a-");
    page();
    ZoneTable old = groups.table();
    groups.add("a-1", "unread", nowMillis);
    nowMillis += LONG_MILLIS;
    groups.addSite("a", List.of());
    cutOff.add(old.groupOf("a-1"));
    int before = answers;
    pageAt(() -> answers == before ? old : groups.table(), 0);
    cutOff.clear();

    assertThat(page().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
  }

  private void dropEventsOfOffice() {
    nowMillis += LONG_MILLIS;
    Scope zone = new Scope("office", /* isPrefix= */ false);
    groups.read(groups.table().groupOf("office"), zone, ReadEvents.getDefaultInstance(), nowMillis);
    nowMillis += 10_000;
  }

  private void dropEventsOfSharedGroups() {
    IntStream.range(0, 10).forEach(i -> groups.add("office" + i, "t", nowMillis));
    nowMillis += LONG_MILLIS;
  }

  private Reply page() {
    return pageAt(groups::table, 0);
  }

  private Reply pageAt(Supplier<ZoneTable> map, long clockErrorMillis) {
    Queue<Runnable> tasks = new ArrayDeque<>();
    List<Reply> replies = new ArrayList<>();
    new ClusterFeed(
            new TestMap(map),
            this::answer,
            new SharedBudget(1 << 24),
            Clock.following(() -> nowMillis + clockErrorMillis),
            tasks::add,
            (_, _) -> {})
        .read(Request.newBuilder().setReadEvents(read).build(), collecting(replies));
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    Reply reply = replies.getFirst();
    read.setAfter(reply.getEvents().getNext() + reply.getFailure().getNext());
    return reply;
  }

  private static Caller collecting(List<Reply> replies) {
    return new Caller() {
      @Override
      public void reply(Reply reply) {
        replies.add(reply);
      }

      @Override
      public boolean isGone() {
        return false;
      }
    };
  }

  private void answer(ValidRequest request, Caller caller) {
    answers++;
    ReadEvents asked = request.request().getReadEvents();
    caller.reply(
        cutOff.contains(asked.getGroup())
            ? Replies.failure(ErrorCode.NO_QUORUM, "cut off")
            : groups.read(asked.getGroup(), Scope.of(request.request()), asked, nowMillis));
  }
}
