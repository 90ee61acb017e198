package io.viewq.api.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.api.feed.ModelGroups.Made;
import io.viewq.api.gather.TestMap;
import io.viewq.group.Clock;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.Replies;
import io.viewq.protocol.Requests;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.state.events.CursorFormat;
import io.viewq.state.events.Scope;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares readers by zone, by prefix and of all zones with the groups' own events, through splits,
 * new sites, restores, recoveries, expiry, cuts, old maps and the rise of the level. A reader is
 * excused only the events that were gone as it began, or as it was told so. {@code -Dseeds=N} makes
 * it longer.
 */
class FeedModelTest {
  private static final List<String> ZONES =
      List.of("a", "a-1", "a-2", "a-3", "b-1", "b-2", "office");

  private final Set<String> seen = new HashSet<>();

  @Test
  void noReaderMissesOrRepeatsAnEventUntold() {

    // In the rare one, a node that lacks a site twice leads its reader to an old child.
    IntStream rare = IntStream.of(17_390);
    for (int seed :
        IntStream.concat(rare, IntStream.range(0, Integer.getInteger("seeds", 1_000))).toArray()) {
      Story story = new Story(seed);
      try {
        story.run();
      } catch (AssertionError e) {
        throw new AssertionError(
            "seed %d: %s%n%s".formatted(seed, e.getMessage(), story.told()), e);
      }
    }
    assertThat(seen)
        .contains("event", "whole page", "named group", "expiry", "undone event", "no beginning");
  }

  @Test
  @KnownIssue("two groups of one cluster and era mark their events alike")
  void afterTwoRestoresAnUndoneGroupsPlaceCanPassInAnotherOfItsNumber() {
    assertThatThrownBy(new Story(6_507)::run).hasMessageContaining("believes");
  }

  private record Line(Caller reader, String text) {}

  private final class Story {
    private final List<Line> trace = new ArrayList<>();
    private final SplittableRandom random;
    private final boolean losesEvents;

    private final List<Reader> readers = new ArrayList<>();
    private final Set<Integer> cutOff = new HashSet<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private ModelGroups groups = new ModelGroups();
    private ModelGroups backup = new ModelGroups();
    private ZoneTable oldTable = groups.table();
    private ZoneTable table = oldTable;
    private long nowMillis = 1;
    private ZoneTable firstTable = table;
    private int cluster = 1;
    private boolean isAtLevel3;

    /** Counts the steps at which any group has dropped events, or lost them. */
    private int losses;

    /** For how many more of the groups' answers the node keeps its map. */
    private int answersUntilNewMap;

    private final TestMap map =
        new TestMap(() -> table) {
          @Override
          public int clusterMark() {
            return cluster;
          }

          @Override
          public boolean isFirstGroup(int group) {
            return firstTable.hasGroup(group);
          }
        };
    private ClusterFeed feed = newNode();

    Story(int seed) {
      this.random = new SplittableRandom(seed);
      this.losesEvents = seed % 4 != 0;
      this.isAtLevel3 = seed % 3 == 0;
    }

    /** Returns the changes, and the pages of the reader that read last. */
    String told() {
      return trace.stream()
          .filter(line -> line.reader() == null || line.reader().equals(trace.getLast().reader()))
          .map(Line::text)
          .collect(Collectors.joining("\n"));
    }

    private void tell(Object... words) {
      trace.add(new Line(null, Arrays.toString(words)));
    }

    /** It has none of the late answers from before a restore or a recovery. */
    private ClusterFeed newNode() {
      return new ClusterFeed(
          map,
          this::answer,
          new SharedBudget(1 << 24),
          new Clock() {
            @Override
            public long monotonicMillis() {
              return nowMillis;
            }

            @Override
            public long wallMillis() {
              throw new AssertionError("a node's wall clock may be wrong");
            }
          },
          tasks::add,
          (_, _) -> {});
    }

    void run() {

      for (boolean isFromNow : List.of(false, true)) {
        Stream.of("", "a-", "a-1", "b")
            .forEach(prefix -> readers.add(new Reader(new Scope(prefix, true), isFromNow)));
        readers.add(new Reader(new Scope("a-1", false), isFromNow));
        readers.add(new Reader(new Scope("a-", true, /* withSiteZone= */ true), isFromNow));
      }
      for (int step = 1; step <= 80; step++) {
        change(step);
        isAtLevel3 |= random.nextInt(100) == 0;
        int index = random.nextInt(readers.size());
        if (random.nextInt(10) == 0) {
          readers.set(index, new Reader(readers.get(index).scope, random.nextBoolean()));
        }
        Reader reader = readers.get(index);
        answersUntilNewMap = random.nextInt(12);
        table = random.nextInt(4) == 0 ? oldTable : groups.table();
        IntStream.range(0, random.nextInt(4)).forEach(_ -> reader.readPage());
      }
      cutOff.clear();
      table = groups.table();
      for (Reader reader : readers) {
        assertThat(IntStream.range(0, 200).anyMatch(_ -> reader.readPage()))
            .as("%s catches up", reader.scope)
            .isTrue();
      }
    }

    private void change(int step) {
      String zone = ZONES.get(random.nextInt(ZONES.size()));
      passTime(10);
      switch (random.nextInt(losesEvents ? 0 : 3, 20)) {
        case 0 -> {
          tell("time passes");
          passTime(ModelGroups.KEEP_MILLIS * 2 / 5);
        }
        case 1 -> {
          tell("restore");
          groups = new ModelGroups(backup, step);
          firstTable = groups.table();
          cluster++;
          losses++;
          feed = newNode();
          oldTable = groups.table();
        }
        case 2 -> {
          if (random.nextInt(4) == 0) {
            int group = random.nextInt(2);
            tell("start empty", group);
            groups.startEmpty(group, step, nowMillis);
            losses++;
            feed = newNode();
            // An earlier backup would bring undone events back, which rightly come again.
            backUp(step);
          }
        }
        case 3 -> backUp(step);
        case 4, 5 -> {
          int parent = groups.table().groupOf(zone);
          groups.split(zone, random.nextInt(4) == 0);
          tell("split", zone, parent, groups.table().groupOf(zone));
        }
        case 6 -> {
          groups.addSite(random.nextBoolean() ? "a" : "b", ZONES);
          tell("sites", groups.table().sites().keySet(), groups.table().namedZones());
        }
        case 7 -> cutOff.add(groups.table().groupOf(zone));
        case 8 -> cutOff.clear();
        case 9 -> oldTable = groups.table();
        default -> {
          tell("t" + step, zone, groups.table().groupOf(zone));
          groups.add(zone, "t" + step, nowMillis);
        }
      }
    }

    private void passTime(long millis) {
      long before = groups.firstEvents(nowMillis);
      nowMillis += millis;
      losses += groups.firstEvents(nowMillis) > before ? 1 : 0;
    }

    private void backUp(int step) {
      tell("back up");
      backup = new ModelGroups(groups, step);
    }

    private void answer(ValidRequest request, Caller caller) {
      table = answersUntilNewMap-- == 0 ? groups.table() : table;
      ReadEvents read = request.request().getReadEvents();
      caller.reply(readFrom(read.getGroup(), Scope.of(request.request()), read));
    }

    private Reply readFrom(int group, Scope scope, ReadEvents read) {
      return cutOff.contains(group)
          ? Replies.failure(ErrorCode.NO_QUORUM, "cut off")
          : groups.read(group, scope, read, nowMillis);
    }

    private final class Reader implements Caller {
      private final Scope scope;
      private final ReadEvents.Builder read = ReadEvents.newBuilder();

      /** The events that it has got, and has not been told to forget. */
      private final Set<Made> believed = new HashSet<>();

      private final Set<Made> excused = new HashSet<>();
      private Reply reply;

      /** The {@link #losses} as it began, unless its first cursor could not hold all its places. */
      private int lossesAtFirst = -1;

      Reader(Scope scope, boolean isFromNow) {
        this.scope = scope;
        if (isFromNow) {
          read.setAfter("now");
        }
      }

      /** Returns whether the page says that the reader has all that there is. */
      boolean readPage() {
        ask();
        trace.add(new Line(this, describe()));
        boolean isFirst = Requests.lacksCursor(Request.newBuilder().setReadEvents(read).build());
        if (reply.getFailure().getCode() == ErrorCode.NO_QUORUM) {
          assertThat(isFirst || !scope.isPrefix()).as("only a first page fails").isTrue();
          seen.add("no beginning");
          return false;
        }
        List<Made> truth = eventsOf(scope.isPrefix());
        // A child still has the effects of the events that its parent has lost.
        List<Made> inForce =
            Stream.concat(truth.stream(), eventsOf(/* isByPrefix= */ false).stream()).toList();
        if (read.getAfter().equals("now")) {
          excused.addAll(truth);
        } else if (!read.hasAfter() || reply.hasFailure()) {
          excused.addAll(groups.dropped(scope, nowMillis));
        }
        if (isFirst || reply.hasFailure()) {
          inForce.stream().filter(event -> !truth.contains(event)).forEach(excused::add);
        }
        if (reply.hasFailure()) {
          assertThat(reply.getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
          assertThat(losses).as("the losses since %s began", scope).isGreaterThan(lossesAtFirst);
          assertThat(losesEvents).as("a cause for the expiry of %s", scope).isTrue();
          seen.add(believed.retainAll(inForce) ? "undone event" : "expiry");
          read.setAfter(reply.getFailure().getNext());
          return false;
        }
        EventPage page = reply.getEvents();
        page.getEventsList().forEach(event -> take(event, truth));
        read.setAfter(page.getNext());
        if (isFirst && isAtLevel3 && page.getUnavailableGroupsCount() == 0) {
          lossesAtFirst = losses;
        }
        if (page.getMore() || page.getUnavailableGroupsCount() > 0) {
          seen.add(page.getMore() ? "more" : "named group");
          return false;
        }
        assertThat(inForce.stream().filter(this::isOwed)).as("what %s has missed", scope).isEmpty();
        assertThat(believed).as("what %s believes", scope).isSubsetOf(inForce);
        seen.add("whole page");
        return true;
      }

      private List<Made> eventsOf(boolean isByPrefix) {
        return ZONES.stream()
            .filter(scope::has)
            .flatMap(zone -> groups.eventsOf(zone, isByPrefix).stream())
            .toList();
      }

      private String describe() {
        EventPage page = reply.getEvents();
        return "by %s: %s %s, more %b, unavailable %s, next %s"
            .formatted(
                table.groups(),
                reply.hasFailure() ? reply.getFailure().getCode() : "",
                page.getEventsList().stream().map(Event::getTask).toList(),
                page.getMore(),
                page.getUnavailableGroupsList(),
                CursorFormat.parse(scope, page.getNext() + reply.getFailure().getNext()));
      }

      private void ask() {
        read.setProtobufCursors(isAtLevel3);
        read.setLimit(random.nextBoolean() ? 1 + random.nextInt(3) : 100);
        if (scope.isPrefix()) {
          reply = null;
          feed.read(Request.newBuilder().setReadEvents(scope.asPrefix().setIn(read)).build(), this);
          while (!tasks.isEmpty()) {
            tasks.remove().run();
          }
        } else {
          Request request = Request.newBuilder().setZone(scope.name()).setReadEvents(read).build();
          new FormerOwnerCheck(request, this, groups::table, _ -> 0, Story.this::answer)
              .reply(readFrom(groups.table().groupOf(scope.name()), scope, read.build()));
        }
      }

      private void take(Event event, List<Made> truth) {
        List<Made> ofZone = truth.stream().filter(it -> it.zone().equals(event.getZone())).toList();
        int index = ofZone.stream().map(Made::id).toList().indexOf(event.getTask());
        assertThat(index).as("%s got %s, which never was", scope, event.getTask()).isNotNegative();
        assertThat(believed.add(ofZone.get(index)))
            .as("%s got %s once", scope, event.getTask())
            .isTrue();
        assertThat(ofZone.subList(0, index)).as("what %s skipped", scope).noneMatch(this::isOwed);
        seen.add("event");
      }

      private boolean isOwed(Made event) {
        return !believed.contains(event) && !excused.contains(event);
      }

      @Override
      public void reply(Reply answer) {
        reply = EncodedEvents.decoded(answer);
      }

      @Override
      public boolean isGone() {
        return false;
      }
    }
  }
}
