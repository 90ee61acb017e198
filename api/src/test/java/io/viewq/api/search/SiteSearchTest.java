package io.viewq.api.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.RecordingCaller;
import io.viewq.api.gather.MapCheck;
import io.viewq.api.gather.TestMap;
import io.viewq.group.Clock;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.GivenAway;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import io.viewq.state.zones.SplitCounters;
import io.viewq.state.zones.SplitHistory;
import io.viewq.state.zones.ZoneSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** The shared groups 0 and 1 have given zones to the site "wh". Each group has one task. */
class SiteSearchTest {
  private static final ZoneTable WITH_SITE =
      new ZoneTable(2, Map.of("wh", new ZoneTable.Range(3, 1)), Map.of());

  private ZoneTable table = ZoneTable.of(2);
  private final TestMap map = new TestMap(() -> table);
  private GivenAway ofSite = GivenAway.getDefaultInstance();
  private Runnable whileWaiting = () -> {};
  private long nowMillis;

  @Test
  void aNodeThatHasNotHeardOfTheSiteSaysThatTheSearchIsIncomplete() throws Exception {
    map.isDirectoryUp = false;

    assertThat(search(Search.newBuilder()).getFound().getUnavailableGroupsList())
        .containsExactly(0, 1);
  }

  @Test
  void onlyTheDirectoryCanSayThatAPlannedSiteHasNoTasksYet() throws Exception {
    map.plannedSites.add("wh");
    assertThat(search(Search.newBuilder()).getFound().getUnavailableGroupsList()).isEmpty();

    map.isDirectoryUp = false;
    assertThat(search(Search.newBuilder()).getFound().getUnavailableGroupsList()).isNotEmpty();
  }

  @Test
  void aSearchGoesOnToASiteOfWhichTheDirectoryTellsIt() throws Exception {
    map.isDirectoryUp = false;
    whileWaiting =
        () -> {
          table = WITH_SITE;
          map.isDirectoryUp = true;
        };

    Found first = search(Search.newBuilder()).getFound();

    assertThat(first.getUnavailableGroupsList()).isEmpty();
    assertThat(idsAfter(first.getNext(), "")).containsExactly("3");
  }

  @Test
  void aCursorOutlastsTheSitesComing() throws Exception {
    String cursor =
        search(Search.newBuilder().setZonePrefix("wh-").setLimit(1)).getFound().getNext();
    table = WITH_SITE;

    assertThat(idsAfter(cursor, "wh-")).containsExactly("3");
  }

  @Test
  void aNodeWithAnOlderMapThanTheLastPagesAsksForARetry() throws Exception {
    table = WITH_SITE;
    String cursor = search(Search.newBuilder().setLimit(1)).getFound().getNext();
    table = ZoneTable.of(2);

    assertThat(search(Search.newBuilder().setAfter(cursor)).getFailure().getCode())
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void aRestoredGroupThatKeepsOneOfTheSitesZonesIsNamedUntilItHasServed() throws Exception {
    table = WITH_SITE;
    ZoneSet share = new ZoneSet("wh", 0, 1, Set.of("wh-dock"), Map.of());
    ofSite = new SplitHistory(share, SplitCounters.NONE).givenAway(ZonePrefix.of("wh-"));
    Search.Builder search = Search.newBuilder().setZonePrefix("wh-");
    assertThat(search(search).getFound().getUnavailableGroupsList()).containsExactly(0);

    table = new ZoneTable(2, WITH_SITE.sites(), Map.of("wh-dock", 0));
    assertThat(search(search).getFound().getUnavailableGroupsList()).isEmpty();
  }

  private List<String> idsAfter(String cursor, String prefix) throws InterruptedException {
    Reply page = search(Search.newBuilder().setZonePrefix(prefix).setAfter(cursor));
    return page.getFound().getTasksList().stream().map(TaskInfo::getId).toList();
  }

  private Reply search(Search.Builder search) throws InterruptedException {
    RecordingCaller caller = new RecordingCaller();
    Clock clock = Clock.following(() -> nowMillis);
    Executor soon =
        task -> {
          nowMillis += SearchPage.POLL_MILLIS;
          whileWaiting.run();
          task.run();
        };
    Request request = Request.newBuilder().setSearch(search).build();
    new SearchPage(
            request,
            caller,
            map::table,
            new MapCheck(map, clock),
            this::answer,
            new SharedBudget(1 << 20),
            clock,
            soon)
        .begin();
    return caller.await();
  }

  private void answer(ValidRequest request, Caller caller) {
    int group = request.request().getSearch().getGroup();
    caller.reply(
        Reply.newBuilder()
            .setFound(
                Found.newBuilder().addTasks(TaskInfo.newBuilder().setId(Integer.toString(group))))
            .setGivenAway(group < 2 ? GivenAway.newBuilder().addSites("wh").build() : ofSite)
            .build());
  }
}
