package io.viewq.api.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.feed.ModelGroups.Made;
import io.viewq.api.gather.TestMap;
import io.viewq.group.Clock;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.state.events.CursorFormat;
import io.viewq.state.events.EventCursor.InGroup;
import io.viewq.state.events.Place;
import io.viewq.state.events.Scope;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader of many zones is told of dropped events just if they may have been its own. */
class FeedExpiryTest {
  private static final long LONG_MILLIS = 2 * ModelGroups.KEEP_MILLIS;

  private ModelGroups groups = new ModelGroups();
  private final Set<Integer> cutOff = new HashSet<>();
  private final ReadEvents.Builder read = ReadEvents.newBuilder().setProtobufCursors(true);
  private long nowMillis = 1;
  private ZoneTable backup = groups.table();
  private int cluster = 1;
  private int answers;
  private long eraAboveSecondOwners;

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

  /** "other" is made by the parent between its recovery and its repeat of the split. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "nothing is lost,                      1, 0, 0, 0, t1 t2 t3",
    "the parent loses what was not read,   1, 2, 0, 0, t1 t2 t3",
    "it loses all its events,              0, 2, 0, 0, t1 t2 t3",
    "it makes as many as it has lost,      1, 1, 1, 0, t1 other 410 t2 t3",
    "the child goes back to before a task, 1, 0, 0, 1, t1 t2 410 t3",
    "it goes back to before all,           0, 0, 0, 2, t1 t2 410 t3"
  })
  void aSplitWhoseSidesHavePartedBeforeItSkipsAndUndoesNothingUntold(
      String history,
      int readFirst,
      int lostByParent,
      int others,
      int lostByChild,
      String expected) {
    int parent = groups.table().groupOf("a-1");
    IntStream.range(0, readFirst).forEach(_ -> groups.add("a-1", "t0", nowMillis));
    read.setZonePrefix("a-").setLimit(1);
    assertThat(requirePage().getEventsList()).hasSize(readFirst);
    List.of("t1", "t2").forEach(id -> groups.add("a-1", id, nowMillis));
    groups.split("a-1", /* isInHalf= */ false);
    if (lostByParent > 0) {
      Made other = new Made("a-1", "other", nowMillis, 0, 1);
      groups.loseEventsBeforeSplit(parent, lostByParent, 1, Collections.nCopies(others, other));
    } else if (lostByChild > 0) {
      groups.restoreFromParent(groups.table().groupOf("a-1"), parent, lostByChild, 1);
    }
    groups.add("a-1", "t3", nowMillis);

    assertThat(told()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "100, 0", "1, 1"})
  void aReaderThatBeginsAfterAMoveGetsTheEventsThatOnlyTheChildStillHas(int limit, int pages) {
    int parent = groups.table().groupOf("a-1");
    List.of("t0", "t1", "t2").forEach(id -> groups.add("a-1", id, nowMillis));
    groups.split("a-1", /* isInHalf= */ false);
    groups.add("a-1", "t3", nowMillis);
    read.setZonePrefix("a-").setLimit(limit);
    IntStream.range(0, pages).forEach(_ -> assertThat(requirePage().getEventsList()).hasSize(1));

    groups.loseEventsBeforeSplit(parent, 1, 1, List.of());

    assertThat(told()).isEqualTo(pages == 0 ? "t0 t1 t2 t3" : "t1 t2 t3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAdoptionUndoesTheSecondOwnersEventsAndTellsTheirReaderOnce(boolean hadReadTheSite) {
    read.setZonePrefix("a-");
    if (hadReadTheSite) {
      groups.addSite("a", List.of());
      assertThat(told()).isEmpty();
      groups = new ModelGroups();
    }
    groups.startEmpty(groups.table().groupOf("a-1"), /* era= */ 7, nowMillis);
    groups.add("a-1", "second-owner", nowMillis);
    assertThat(told()).isEqualTo("second-owner");

    groups.addSite("a", List.of());
    eraAboveSecondOwners = 8;
    groups.add("a-1", "site", nowMillis);

    assertThat(told()).isEqualTo("410 site");
    read.clearAfter();
    assertThat(told()).isEqualTo("site");
  }

  private String told() {
    List<String> told = new ArrayList<>();
    for (int pages = 0; pages < 12; pages++) {
      Reply reply = page();
      reply.getEvents().getEventsList().forEach(event -> told.add(event.getTask()));
      if (reply.hasFailure()) {
        told.add(reply.getFailure().getCode() == ErrorCode.EVENTS_EXPIRED ? "410" : "failure");
      }
    }
    return String.join(" ", told);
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

  @ParameterizedTest
  @ValueSource(longs = {-LONG_MILLIS, 0, LONG_MILLIS + 5_000, 2 * LONG_MILLIS})
  void itBeginsOnlyOnceAllGroupsAnswerSoNoClockCanHideAGap(long clockErrorMillis) {
    groups.add("office", "read", nowMillis);
    groups.add("office", "unread", nowMillis);
    int late = groups.table().groupOf("office");
    cutOff.add(late);
    Failure refusal = pageAt(groups::table, clockErrorMillis).getFailure();
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(refusal.getMessage()).contains("group " + late);

    cutOff.clear();
    read.setLimit(1);
    assertThat(pageAt(groups::table, clockErrorMillis).getEvents().getEventsList()).hasSize(1);
    dropEventsOfOffice();
    cutOff.add(1 - late);

    assertThat(page().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(page().hasEvents()).isTrue();
  }

  @Test
  void itsFirstPageAlsoFixesItsPlaceInChildrenThatItHasYetToReach() {
    groups.add("a-1", "gone", nowMillis);
    groups.split("a-1", /* isInHalf= */ false);
    groups.add("a-1", "gone too", nowMillis);
    groups.split("a-1", /* isInHalf= */ false);
    groups.add("a-1", "and this", nowMillis);
    nowMillis += LONG_MILLIS;
    List.of("a-1", "a-2", "a-3", "b-1", "office").forEach(it -> groups.add(it, it, nowMillis));
    read.setLimit(1);
    List<Event> got = new ArrayList<>(page().getEvents().getEventsList());
    String first = read.getAfter();

    IntStream.range(0, 10).forEach(_ -> got.addAll(requirePage().getEventsList()));
    assertThat(got).map(Event::getTask).hasSize(5).contains("a-1");

    nowMillis += LONG_MILLIS;
    read.setAfter(first);
    assertThat(page().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
  }

  @Test
  void aGroupThatItPassedOverIsReadAfterARestoreThoughItIsAwayUntilItsZoneLeavesAgain() {
    groups.add("a-1", "kept", nowMillis);
    groups.addSite("a", List.of("a-1"));
    ModelGroups restored = new ModelGroups(groups, 1);
    cutOff.add(groups.table().groupOf("a-1"));
    groups.split("a-1", /* isInHalf= */ false);
    read.setZonePrefix("a-").setAfter("now");
    requirePage();

    restore(restored);
    assertThat(page().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    groups.add("a-1", "unread", nowMillis);
    groups.split("a-1", /* isInHalf= */ false);
    cutOff.clear();

    assertThat(requirePage().getEventsList()).map(Event::getTask).contains("unread");
  }

  @Test
  void afterARestoreAFinishedGroupsDroppedEventsAreNoLossHoweverItWordsThat() {
    groups.add("a-1", "kept", nowMillis);
    groups.addSite("a", List.of("a-1"));
    groups.split("a-1", /* isInHalf= */ false);
    read.setZonePrefix("a-");
    requirePage();
    requirePage();
    dropEventsOfSharedGroups();

    restore(new ModelGroups(groups, 1));

    assertThat(requirePage().getUnavailableGroupsList()).isEmpty();
  }

  @Test
  void aSitesFeedBeginsWhileAllOtherGroupsAreCutOff() {
    groups.addSite("a", List.of());
    groups.addSite("b", List.of());
    groups.add("a-1", "first", nowMillis);
    cutOff.addAll(List.of(0, 1, groups.table().groupOf("b-1")));
    read.setZonePrefix("a-");

    EventPage page = requirePage();

    assertThat(page.getEventsList()).hasSize(1);
    assertThat(page.getUnavailableGroupsList()).isEmpty();
  }

  @Test
  void aZonesReaderIsToldThatARestoreUndidItsSiteThoughAnInnerOneHasTheZoneNow() {
    Scope zone = new Scope("a-annex-1", false);
    read.setAfter(CursorFormat.of(read.build()).format(zone, new InGroup("a", Place.ORIGIN)));
    groups.addSite("a-annex", List.of());
    List<Reply> replies = new ArrayList<>();
    Request request = Request.newBuilder().setZone(zone.name()).setReadEvents(read).build();

    new FormerOwnerCheck(
            request, collecting(replies), groups::table, _ -> eraAboveSecondOwners, this::answer)
        .reply(groups.read(groups.table().groupOf(zone.name()), zone, read.build(), nowMillis));

    assertThat(replies.getFirst().getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
  }

  @Test
  void aNodeOfTheLastReleaseLearnsThatAGroupWhichMissedItsFirstPageHasDroppedEvents() {
    Scope all = new Scope("", true);
    groups.add("office", "gone", nowMillis);
    int group = groups.table().groupOf("office");
    ReadEvents oldest =
        ReadEvents.newBuilder()
            .setAfter(CursorFormat.FORMER.format(all, new InGroup(Place.OLDEST)))
            .build();
    assertThat(groups.read(group, all, oldest, nowMillis).getEvents().hasDroppedAgoMs()).isFalse();

    EventPage late = groups.read(group, all, oldest, nowMillis + LONG_MILLIS).getEvents();

    assertThat(late.hasDroppedAgoMs() && late.getDroppedAgoMs() == 0).isTrue();
    assertThat(late.getStart()).startsWith("e1");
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

    new FormerOwnerCheck(
            request, collecting(replies), groups::table, _ -> eraAboveSecondOwners, this::answer)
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

  private void restore(ModelGroups restored) {
    groups = restored;
    backup = restored.table();
    cluster++;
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

  private EventPage requirePage() {
    Reply reply = page();
    assertThat(reply.hasEvents()).as("%s", reply).isTrue();
    return reply.getEvents();
  }

  private Reply page() {
    return pageAt(groups::table, 0);
  }

  private Reply pageAt(Supplier<ZoneTable> map, long clockErrorMillis) {
    Queue<Runnable> tasks = new ArrayDeque<>();
    List<Reply> replies = new ArrayList<>();
    new ClusterFeed(
            new TestMap(map) {
              @Override
              public int clusterMark() {
                return cluster;
              }

              @Override
              public long eraAboveSecondOwnersOf(int group) {
                return group > 1 ? eraAboveSecondOwners : 0;
              }

              @Override
              public boolean isFirstGroup(int group) {
                return backup.hasGroup(group);
              }
            },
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
    if (reply.getFailure().getCode() != ErrorCode.NO_QUORUM) {
      read.setAfter(reply.getEvents().getNext() + reply.getFailure().getNext());
    }
    return reply;
  }

  private static Caller collecting(List<Reply> replies) {
    return new Caller() {
      @Override
      public void reply(Reply reply) {
        replies.add(EncodedEvents.decoded(reply));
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
    Reply reply =
        cutOff.contains(asked.getGroup())
            ? Replies.failure(ErrorCode.NO_QUORUM, "cut off")
            : groups.read(asked.getGroup(), Scope.of(request.request()), asked, nowMillis);
    Failure reworded = reply.getFailure().toBuilder().setMessage("Nein.").build();
    caller.reply(reply.hasFailure() ? reply.toBuilder().setFailure(reworded).build() : reply);
  }
}
