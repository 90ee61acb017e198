package io.viewq.api.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.RecordingCaller;
import io.viewq.api.gather.MapCheck;
import io.viewq.api.gather.TestMap;
import io.viewq.group.Clock;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Searches made-up groups that are split between any two of their answers. */
class SplitSearchTest {
  private static final List<String> ZONES =
      IntStream.range(100, 160).mapToObj(number -> "z" + number).toList();

  private final List<Integer> asked = new ArrayList<>();
  private final Random random = new Random(1);
  private final List<ZoneTable.Child> children = new ArrayList<>();

  @Test
  void eachZoneIsListedOnce() throws Exception {
    for (int run = 0; run < 200; run++) {
      children.clear();
      List<String> listed = new ArrayList<>();
      Found page = Found.newBuilder().setNext("0").build();
      while (page.hasNext()) {
        page =
            sweep(
                this::table,
                Search.newBuilder().setAfter(page.getNext()).setLimit(1 + random.nextInt(9)));
        page.getQueuesList().forEach(queue -> listed.add(queue.getZone()));
      }

      assertThat(listed).containsExactlyInAnyOrderElementsOf(ZONES);
    }
  }

  @Test
  void aNodeThatHasNotHeardOfASplitSaysThatTheListIsIncomplete() throws Exception {
    split(1);

    assertThat(sweep(() -> ZoneTable.of(2), Search.newBuilder()).getUnavailableGroupsList())
        .contains(1);
  }

  @Test
  void aSitesSearchSparesTheGroupFromWhichItsKeptZoneHasMoved() throws Exception {
    children.add(new ZoneTable.Child(4, 0, new ZoneChoice(List.of("a-kept"), 0), "a", true));
    ZoneTable table =
        new ZoneTable(2, Map.of("a", new ZoneTable.Range(3, 1)), Map.of("a-kept", 0), children);

    sweep(() -> table, Search.newBuilder().setZonePrefix("a-"));

    assertThat(asked).containsExactly(4, 3);
  }

  @Test
  void aSitesSearchSparesTheOtherHalfOfThatGroupToo() throws Exception {
    children.add(new ZoneTable.Child(4, 0, new ZoneChoice(List.of("a-kept"), 0), "a", true));
    children.add(new ZoneTable.Child(5, 0, new ZoneChoice(List.of(), 1), "", true));
    ZoneTable table =
        new ZoneTable(2, Map.of("a", new ZoneTable.Range(3, 1)), Map.of("a-kept", 0), children);

    sweep(() -> table, Search.newBuilder().setZonePrefix("a-"));

    assertThat(asked).containsExactly(4, 3);
  }

  @Test
  void aSitesSearchHasZonesThatMovedBeforeTheSiteWasAdded() throws Exception {
    children.add(new ZoneTable.Child(3, 0, new ZoneChoice(List.of("a-1"), 0), "", true));
    children.add(new ZoneTable.Child(4, 1, new ZoneChoice(List.of("a-2"), 0), "", true));
    children.add(new ZoneTable.Child(5, 4, new ZoneChoice(List.of("a-2"), 0), "", true));
    ZoneTable table =
        new ZoneTable(
            2, Map.of("a", new ZoneTable.Range(6, 1)), Map.of("a-1", 3, "a-2", 5), children);

    sweep(() -> table, Search.newBuilder().setZonePrefix("a-"));

    assertThat(asked).containsExactly(3, 5, 6);
    assertThat(table.groupsWithPrefix(ZonePrefix.of("a-")))
        .as("those that its feed reads")
        .containsExactly(0, 1, 3, 4, 5, 6);
  }

  @Test
  void aCursorInAChildThatThisNodeHasNotHeardOfAsksForARetry() throws Exception {
    split(0);
    Found page = Found.newBuilder().setNext("0").build();
    while (page.getNext().startsWith("0")) {
      page = sweep(this::table, Search.newBuilder().setAfter(page.getNext()).setLimit(1));
    }

    assertThat(Stream.of(page.getNext(), "99"))
        .map(cursor -> replyTo(() -> ZoneTable.of(2), Search.newBuilder().setAfter(cursor)))
        .map(reply -> reply.getFailure().getCode())
        .containsExactly(ErrorCode.NO_QUORUM, ErrorCode.INVALID_REQUEST);
  }

  private Found sweep(Supplier<ZoneTable> known, Search.Builder search)
      throws InterruptedException {
    return replyTo(known, search).getFound();
  }

  private Reply replyTo(Supplier<ZoneTable> known, Search.Builder search)
      throws InterruptedException {
    RecordingCaller caller = new RecordingCaller();
    new SearchPage(
            Request.newBuilder().setSearch(search).build(),
            caller,
            known,
            new MapCheck(new TestMap(known), Clock.following(() -> 0)),
            this::answer,
            new SharedBudget(1 << 20),
            Clock.following(() -> 0),
            Runnable::run)
        .begin();
    return caller.await();
  }

  private ZoneTable table() {
    return new ZoneTable(2, Map.of(), Map.of(), children);
  }

  private void split(int parent) {
    int number = 3 + children.size();
    children.add(new ZoneTable.Child(number, parent, new ZoneChoice(List.of(), number), "", true));
  }

  private void answer(ValidRequest request, Caller caller) {
    Search part = request.request().getSearch();
    asked.add(part.getGroup());
    ZoneTable table = table();
    List<String> left =
        ZONES.stream()
            .filter(
                zone ->
                    table.groupOf(zone) == part.getGroup() && zone.compareTo(part.getAfter()) >= 0)
            .toList();
    Found.Builder found = Found.newBuilder().setChildren(table.childrenOf(part.getGroup()).size());
    left.stream()
        .limit(part.getLimit())
        .forEach(zone -> found.addQueues(QueueInfo.newBuilder().setZone(zone)));
    left.stream().skip(part.getLimit()).findFirst().ifPresent(found::setNext);
    if (random.nextInt(3) == 0) {
      split(
          random.nextBoolean()
              ? part.getGroup()
              : table.groups().get(random.nextInt(table.groups().size())));
    }
    caller.reply(Reply.newBuilder().setFound(found).build());
  }
}
