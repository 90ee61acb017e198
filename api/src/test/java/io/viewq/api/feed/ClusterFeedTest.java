package io.viewq.api.feed;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.api.gather.TestMap;
import io.viewq.group.Clock;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.state.events.CursorFormat;
import io.viewq.state.events.EventCursor;
import io.viewq.state.events.Place;
import io.viewq.state.events.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads made-up groups, whose delays and failures the test sets, on a clock of its own. */
class ClusterFeedTest {
  private static final Scope SCOPE = new Scope("", true);
  private static final long FIRST = Place.ORIGIN.next();
  private static final int MEMORY_BYTES = 4 << 20;

  private final class Group {
    final String zone;
    final List<Event> events = new ArrayList<>();
    final List<Integer> children = new ArrayList<>();

    /** How many events it had at each of its splits. */
    final List<Integer> splitAt = new ArrayList<>();

    boolean hasZones = true;
    int dropped;
    long delayMillis = 1;
    boolean refuses;

    Group(String zone) {
      this.zone = zone;
    }

    void add(int count, int resultBytes) {
      for (int i = 0; i < count; i++) {
        Event.Builder event = Event.newBuilder().setZone(zone).setTask("t" + events.size());
        events.add(
            event.setAtMs(nowMillis).setResult(ByteString.copyFrom(new byte[resultBytes])).build());
      }
    }

    /** Returns null while the read waits. */
    Reply answer(ReadEvents read, boolean mayWait) {
      if (refuses) {
        return Replies.failure(ErrorCode.NO_QUORUM, "down");
      }
      int from = read.hasAfter() ? events.size() : dropped;
      if (CursorFormat.parse(SCOPE, read.getAfter()) instanceof EventCursor.InGroup cursor) {
        from = (int) (cursor.place().next() - FIRST);
      }
      if (from < dropped) {
        Failure.Builder gone = Failure.newBuilder().setCode(ErrorCode.EVENTS_EXPIRED);
        return Reply.newBuilder().setFailure(gone.setNext(cursorAt(dropped))).build();
      }
      int to = Math.min(events.size(), from + read.getLimit());
      EventPage.Builder page = EventPage.newBuilder().addAllEvents(events.subList(from, to));
      page.setStart(read.hasAfter() ? "" : cursorAt(from));
      page.setChildren((int) splitAt.stream().filter(at -> at <= to).count());
      return from == to && mayWait && page.getChildren() <= read.getChildren()
          ? null
          : Reply.newBuilder()
              .setEvents(page.setNext(cursorAt(to)).setMore(to < events.size()))
              .build();
    }

    private String cursorAt(int index) {
      return format.format(SCOPE, new EventCursor.InGroup(new Place(1, FIRST, FIRST + index)));
    }
  }

  private final class MadeUpMap extends TestMap {
    MadeUpMap() {
      super(() -> ZoneTable.of(1));
    }

    @Override
    public List<Integer> groupsWithPrefix(ZonePrefix prefix) {
      return List.copyOf(groups.keySet());
    }

    @Override
    public List<Integer> presentGroupsWithPrefix(ZonePrefix prefix) {
      return groups.keySet().stream().filter(group -> groups.get(group).hasZones).toList();
    }

    @Override
    public boolean hasGroup(int group) {
      return groups.containsKey(group);
    }

    @Override
    public List<Integer> childrenOf(int group) {
      return groups.get(group).children;
    }
  }

  private record Asked(ReadEvents read, Caller caller, long atMillis) {}

  private static final class Reader implements Caller {
    Reply reply;
    boolean isGone;

    @Override
    public void reply(Reply reply) {
      assertThat(this.reply).as("a second answer").isNull();
      this.reply = EncodedEvents.decoded(reply);
    }

    @Override
    public boolean isGone() {
      return isGone;
    }
  }

  private final Map<Integer, Group> groups =
      new TreeMap<>(Map.of(0, new Group("a"), 1, new Group("b"), 70, new Group("c")));
  private final Group a = groups.get(0);
  private final Group b = groups.get(1);
  private final Group c = groups.get(70);
  private final List<Asked> asked = new ArrayList<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Map.Entry<Long, Runnable>> timers = new ArrayDeque<>();
  private final SharedBudget memory = new SharedBudget(MEMORY_BYTES);
  private Reply tokenVerdict = Reply.getDefaultInstance();
  private long nowMillis;
  private CursorFormat format = CursorFormat.PROTOBUF;
  private final ClusterFeed feed =
      new ClusterFeed(
          new MadeUpMap(),
          (request, caller) -> {
            if (request.request().hasSearch()) {
              caller.reply(tokenVerdict);
            } else {
              asked.add(new Asked(request.request().getReadEvents(), caller, nowMillis));
            }
          },
          memory,
          Clock.following(() -> nowMillis),
          tasks::add,
          (delayMillis, task) -> timers.add(Map.entry(nowMillis + delayMillis, task)));

  @AfterEach
  void allMemoryIsGivenBack() {
    pass(15_000);
    assertThat(memory.used()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aReaderGetsEveryEventOnceWhateverIsSlowOrDown(int seed) {
    format = seed % 2 == 0 ? CursorFormat.PROTOBUF : CursorFormat.FORMER;
    Random random = new Random(seed * 7_919L);
    List<Event> got = new ArrayList<>();
    ReadEvents.Builder read = afterFirstPage();
    for (int step = 0; step < 1_000; step++) {
      for (Group group : groups.values()) {
        boolean isCalm = step >= 100;
        group.add(isCalm ? 0 : random.nextInt(4), random.nextInt(20) == 0 ? 900_000 : 0);
        group.refuses = !isCalm && random.nextInt(8) == 0;
        group.delayMillis =
            isCalm || random.nextInt(8) > 0 ? random.nextInt(5) : random.nextInt(900);
      }
      int limit = 1 + random.nextInt(12);
      EventPage page = page(read.setLimit(limit).setWaitMs(random.nextInt(2) * 100));
      assertThat(page.getEventsCount()).isLessThanOrEqualTo(limit);
      got.addAll(page.getEventsList());
      read.setAfter(page.getNext());
    }

    assertThat(got.stream().collect(groupingBy(Event::getZone)))
        .isEqualTo(Map.of("a", a.events, "b", b.events, "c", c.events));
  }

  @Test
  void oneBusyGroupFillsThePageAndDoesNotCrowdOutADistantOne() {
    a.add(50_000, 0);
    pass(1);
    c.add(2, 0);
    c.delayMillis = 200;
    EventPage page = page(ReadEvents.newBuilder());

    assertThat(page.getEventsList()).hasSize(10_000).endsWith(c.events.toArray(Event[]::new));
    assertThat(page.getMore()).isTrue();
  }

  @Test
  void aSilentGroupDelaysOnePageAndItsEventsComeWhenItIsBack() {
    ReadEvents.Builder read = afterFirstPage();
    a.add(1, 0);
    b.add(1, 0);
    b.delayMillis = 4_000;
    EventPage first = page(read);
    a.add(1, 0);
    long beganMillis = nowMillis;
    EventPage second = page(after(first.getNext()));

    assertThat(nowMillis - beganMillis).isLessThan(10);
    assertThat(List.of(first, second))
        .allMatch(page -> page.getUnavailableGroupsList().equals(List.of(1)));
    assertThat(second.getEventsList()).containsExactly(a.events.getLast());
    b.delayMillis = 1;
    pass(1);
    assertThat(page(after(second.getNext())).getEventsList()).isEqualTo(b.events);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void aGroupThatIsLateForEveryPageIsAskedOnceAtATimeAndStillDelivers(int waitMillis) {
    ReadEvents.Builder read = afterFirstPage().setWaitMs(waitMillis);
    c.add(2_000, 0);
    c.delayMillis = 3 * FeedPage.PATIENCE_MILLIS;
    List<Event> got = new ArrayList<>();
    while (nowMillis < 30_000) {
      a.add(1, 0);
      EventPage page = page(read);
      got.addAll(page.getEventsList());
      read.setAfter(page.getNext());
      pass(100);
      assertThat(asked).filteredOn(ask -> ask.read().getGroup() == 70).hasSizeLessThan(2);
    }

    assertThat(got.stream().collect(groupingBy(Event::getZone)))
        .isEqualTo(Map.of("a", a.events, "c", c.events));
  }

  @Test
  void aWaitEndsWithTheFirstEventOfAnyGroupAlsoOfOneThatWasDown() {
    String start = page(after("now")).getNext();
    b.refuses = true;
    Reader reader = submit(after(start).setWaitMs(60_000));
    pass(3_000);
    b.refuses = false;
    pass(FeedPage.RETRY_MILLIS + ClusterFeed.TICK_MILLIS + 5);
    assertThat(reader.reply).isNull();

    b.add(1, 0);
    pass(2);
    assertThat(reader.reply.getEvents().getEventsList()).isEqualTo(b.events);
    pass(1);
    assertThat(asked).as("the other groups' waits").isEmpty();
  }

  @Test
  void aWaitWithoutEventsEndsOnTimeAndOneWhoseReaderLeftEndsAtOnce() {
    Reader staying = submit(after("now").setWaitMs(1_000));
    Reader leaving = submit(after("now").setWaitMs(60_000));
    pass(990);
    leaving.isGone = true;
    assertThat(staying.reply).isNull();
    pass(ClusterFeed.TICK_MILLIS + 5);

    assertThat(staying.reply.getEvents().getNext()).isNotEmpty();
    assertThat(staying.reply.getEvents().getUnavailableGroupsList()).isEmpty();
    assertThat(asked).isEmpty();
  }

  @Test
  void thePresentIsRefusedWhileAGroupIsOutOfReach() {
    c.refuses = true;
    c.delayMillis = 2_000;

    assertThat(answer(after("now")).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void soIsTheOldestEventButASlowGroupIsWaitedFor() {
    c.add(1, 0);
    c.delayMillis = 2_000;
    assertThat(page(ReadEvents.newBuilder()).getEventsList()).isEqualTo(c.events);

    c.refuses = true;
    assertThat(answer(ReadEvents.newBuilder()).getFailure().getCode())
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void anExpiredCursorSkipsOnlyWhatIsGone() {
    String start = page(after("now")).getNext();
    groups.values().forEach(group -> group.add(3, 0));
    b.dropped = 2;
    c.dropped = 3;
    Failure gone = answer(after(start)).getFailure();

    assertThat(gone.getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(page(after(gone.getNext())).getEventsList())
        .map(event -> event.getZone() + event.getTask())
        .containsExactlyInAnyOrder("at0", "at1", "at2", "bt2");
  }

  @Test
  void aChildWhoseEventsAreGoneIsNotBegunBeforeItsParentsHaveBeenGiven() {
    String cursor = page(after("now")).getNext();
    a.add(30, 0);
    Group child = split(a);
    child.add(9, 1);
    child.dropped = 1;
    List<Event> read = new ArrayList<>();
    int expiries = 0;

    for (int pages = 0; pages < 20; pages++) {
      Reply reply = answer(after(cursor).setLimit(expiries == 0 ? 1_000 : 12));
      expiries += reply.hasFailure() ? 1 : 0;
      cursor = reply.hasFailure() ? reply.getFailure().getNext() : reply.getEvents().getNext();
      read.addAll(reply.getEvents().getEventsList());
    }

    assertThat(expiries).isOne();
    assertThat(read.subList(0, 30)).isEqualTo(a.events);
    assertThat(read.subList(30, read.size())).isEqualTo(child.events.subList(1, 9));
  }

  @Test
  void aGroupThatIsMadeLaterIsReadFromItsBeginning() {
    String start = page(after("now")).getNext();
    groups.put(71, new Group("d"));
    groups.get(71).add(2, 0);

    assertThat(page(after(start)).getEventsCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aZoneThatMovesAgainAndAgainKeepsItsOrderWhateverIsSlowOrDown(int seed) {
    format = seed % 2 == 0 ? CursorFormat.PROTOBUF : CursorFormat.FORMER;
    Random random = new Random(seed * 7_919L);
    List<Group> owners = new ArrayList<>(List.of(a));
    List<Event> got = new ArrayList<>();
    ReadEvents.Builder read = afterFirstPage();
    for (int step = 0; step < 600; step++) {
      boolean isCalm = step >= 100;
      if (!isCalm && random.nextInt(12) == 0) {
        owners.add(split(owners.getLast()));
      }
      owners.getLast().add(isCalm ? 0 : random.nextInt(6), owners.size());
      groups.values().forEach(group -> group.refuses = !isCalm && random.nextInt(4) == 0);
      EventPage page =
          page(read.setLimit(1 + random.nextInt(12)).setWaitMs(random.nextInt(2) * 100));
      got.addAll(page.getEventsList());
      read.setAfter(page.getNext());
    }

    assertThat(got).isEqualTo(owners.stream().flatMap(owner -> owner.events.stream()).toList());
  }

  @Test
  void thePresentSkipsWhatChildrenHaveHadAndAWaitEndsWithANewChildsEvent() {
    Group last = a;
    for (int depth = 0; depth < 5; depth++) {
      last = split(last);
      last.add(2, 0);
    }
    Reader reader = submit(after(page(after("now")).getNext()).setWaitMs(60_000));
    pass(200);

    Group newest = split(last);
    newest.add(1, 7);
    pass(200);

    assertThat(reader.reply.getEvents().getEventsList()).isEqualTo(newest.events);
  }

  @Test
  void aNodeThatHasNotHeardOfASplitSaysThatThePageIsIncomplete() {
    a.splitAt.add(0);

    assertThat(page(ReadEvents.newBuilder()).getUnavailableGroupsList()).containsExactly(0);
  }

  @Test
  void aGroupThatAllTheZonesHaveLeftIsReadToItsSplitAndThenNotMissed() {
    a.add(1, 0);
    Group child = split(a);
    a.hasZones = false;
    EventPage first = page(ReadEvents.newBuilder());
    a.refuses = true;
    child.add(1, 7);

    EventPage second = page(after(first.getNext()));

    assertThat(first.getEventsList()).isEqualTo(a.events);
    assertThat(second.getEventsList()).isEqualTo(child.events);
    assertThat(second.getUnavailableGroupsList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFeedBeginsAtThePresentWithoutAGroupThatAllItsZonesHaveLeft(boolean isSilent) {
    a.add(3, 0);
    Group child = split(a);
    a.hasZones = false;
    a.refuses = !isSilent;
    a.delayMillis = isSilent ? 1_000_000 : 1;

    String start = page(after("now")).getNext();
    child.add(1, 0);

    EventPage cutOff = page(after(start));
    assertThat(cutOff.getEventsList()).isEqualTo(child.events);
    assertThat(cutOff.getUnavailableGroupsList()).isEmpty();
    assertThat(nowMillis).isLessThan(2 * FeedPage.PATIENCE_MILLIS);
    a.refuses = false;
    a.delayMillis = 1;
    assertThat(page(after(start)).getEventsList()).isEqualTo(child.events);
  }

  @Test
  void pagesThatAreSmallerThanTheNumberOfNewChildrenReachThemAll() {
    List<Group> children = List.of(split(a), split(b), split(c));
    children.forEach(child -> child.add(2, 0));

    assertThat(readSmallPages(() -> {}))
        .containsExactlyInAnyOrderElementsOf(
            children.stream().flatMap(child -> child.events.stream()).toList());
  }

  @Test
  void aGroupThatFillsEveryPageDoesNotCrowdOutANewChild() {
    List<Group> children = List.of(split(a), split(b));
    children.forEach(child -> child.add(1, 0));

    assertThat(readSmallPages(() -> c.add(5, 0))).containsAll(children.getFirst().events);
  }

  @Test
  void norDoNearGroupsCrowdOutADistantOne() {
    c.delayMillis = 40;
    c.add(1, 0);

    assertThat(readSmallPages(() -> List.of(a, b).forEach(it -> it.add(1, 0))))
        .containsAll(c.events);
  }

  @Test
  void aWaitingPageDoesNotEndWithoutANewChildsEventsAndSayNoMore() {
    String after = page(ReadEvents.newBuilder().setAfter("now")).getNext();
    Group near = split(a);
    Group far = split(b);
    far.delayMillis = 40;
    near.add(1, 0);
    far.add(1, 0);

    assertThat(page(ReadEvents.newBuilder().setAfter(after).setWaitMs(1_000)).getEventsList())
        .containsAll(far.events);
  }

  private List<Event> readSmallPages(Runnable beforeEach) {
    List<Event> got = new ArrayList<>();
    ReadEvents.Builder read = ReadEvents.newBuilder().setLimit(2);
    for (int pages = 0; pages < 30; pages++) {
      beforeEach.run();
      EventPage page = page(read);
      got.addAll(page.getEventsList());
      read.setAfter(page.getNext());
    }
    return got;
  }

  private Group split(Group parent) {
    int number = 100 + groups.size();
    groups.put(number, new Group(parent.zone));
    parent.children.add(number);
    parent.splitAt.add(parent.events.size());
    return groups.get(number);
  }

  @Test
  void aBusyGroupNeedsNoSecondRoundOnLaterPages() {
    a.add(50, 0);
    String cursor = page(ReadEvents.newBuilder().setLimit(90)).getNext();
    a.add(50, 0);
    a.delayMillis = 100;
    long askedMillis = nowMillis;

    assertThat(page(after(cursor).setLimit(90)).getEventsCount()).isEqualTo(50);
    assertThat(nowMillis - askedMillis).isLessThan(2 * a.delayMillis);
  }

  /** Returns a cursor of the present, which all groups have just given promptly. */
  private String addManyGroups() {
    for (int number = 100; number < 120; number++) {
      groups.put(number, new Group("z" + number));
    }
    return page(after("now")).getNext();
  }

  @Test
  void aWaitingReadersEventsAreNotHeldForAGroupThatIsSlowForAMoment() {
    String start = addManyGroups();
    a.add(1, 0);
    b.add(1, 0);
    b.delayMillis = 60;
    long askedMillis = nowMillis;
    EventPage first = page(after(start).setWaitMs(1_000));

    assertThat(nowMillis - askedMillis).isLessThan(2 * FeedPage.PROMPT_PATIENCE_MILLIS);
    assertThat(first.getEventsList()).isEqualTo(a.events);
    assertThat(first.getMore()).isTrue();
    assertThat(first.getUnavailableGroupsList()).isEmpty();
    assertThat(page(after(first.getNext()).setWaitMs(1_000)).getEventsList()).isEqualTo(b.events);
    assertThat(page(after(start)).getEventsList()).as("without a wait").hasSize(2);
  }

  @Test
  void aGroupThatStaysSlowIsWaitedForAgain() {
    ReadEvents.Builder read = after(addManyGroups()).setWaitMs(1_000);
    b.add(1, 0);
    b.delayMillis = 60;
    List<Event> got = new ArrayList<>();
    while (nowMillis < 500) {
      a.add(1, 0);
      EventPage page = page(read);
      got.addAll(page.getEventsList());
      read.setAfter(page.getNext());
    }

    assertThat(got.stream().collect(groupingBy(Event::getZone)))
        .isEqualTo(Map.of("a", a.events, "b", b.events));
  }

  @Test
  void aLateAnswerIsNotHandedToATokenThatHasBeenRevokedSince() {
    String start = page(after("now")).getNext();
    c.add(1, 0);
    c.delayMillis = 2 * FeedPage.PATIENCE_MILLIS;
    String cursor = page(after(start)).getNext();
    pass(c.delayMillis);

    groups.values().forEach(group -> group.refuses = true);
    tokenVerdict = Replies.failure(ErrorCode.NO_QUORUM, "this node is cut off");

    assertThat(answer(after(cursor))).isEqualTo(tokenVerdict);
  }

  @Test
  void aReaderWaitsAlsoWhileAllGroupsAreSlow() {
    String cursor = page(after("now")).getNext();
    groups.values().forEach(group -> group.delayMillis = 4_000);
    page(after(cursor).setWaitMs(1_000));

    long askedMillis = nowMillis;
    page(after(cursor).setWaitMs(1_000));

    assertThat(nowMillis - askedMillis).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void aWaitEndsOnceAGroupHasLongBeenUnavailable() {
    String cursor = page(after("now")).getNext();
    b.refuses = true;

    assertThat(page(after(cursor).setWaitMs(50_000)).getUnavailableGroupsList()).containsExactly(1);
    assertThat(nowMillis).isBetween(FeedPage.UNAVAILABLE_MILLIS, FeedPage.UNAVAILABLE_MILLIS + 500);
  }

  @Test
  void aCursorOfAnotherPrefixIsRefused() {
    String start = page(after("now")).getNext();

    assertThat(answer(after(start).setZonePrefix("a")).getFailure().getCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  private ReadEvents.Builder afterFirstPage() {
    return after(page(ReadEvents.newBuilder()).getNext());
  }

  private static ReadEvents.Builder after(String cursor) {
    return ReadEvents.newBuilder().setAfter(cursor);
  }

  private EventPage page(ReadEvents.Builder read) {
    Reply reply = answer(read);
    assertThat(reply.hasEvents()).as("%s", reply).isTrue();
    return reply.getEvents();
  }

  private Reply answer(ReadEvents.Builder read) {
    Reader reader = submit(read);
    for (long endMillis = nowMillis + read.getWaitMs() + 5_000; reader.reply == null; pass(1)) {
      assertThat(nowMillis).isLessThan(endMillis);
    }
    return reader.reply;
  }

  private Reader submit(ReadEvents.Builder read) {
    Reader reader = new Reader();
    feed.read(
        Request.newBuilder()
            .setReadEvents(read.setProtobufCursors(format == CursorFormat.PROTOBUF))
            .setBearer(Bearer.getDefaultInstance())
            .build(),
        reader);
    return reader;
  }

  private void pass(long millis) {
    for (long left = millis; left > 0; left--) {
      if (++nowMillis % ClusterFeed.TICK_MILLIS == 0) {
        feed.tick();
      }
      asked.removeIf(this::answerIfDue);
      while (!timers.isEmpty() && timers.element().getKey() <= nowMillis) {
        tasks.add(timers.remove().getValue());
      }
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }

  private boolean answerIfDue(Asked ask) {
    Group group = groups.get(ask.read().getGroup());
    if (ask.caller().isGone() || nowMillis < ask.atMillis() + group.delayMillis) {
      return ask.caller().isGone();
    }
    Reply reply = group.answer(ask.read(), nowMillis < ask.atMillis() + ask.read().getWaitMs());
    if (reply != null) {
      ask.caller().reply(reply);
    }
    return reply != null;
  }
}
