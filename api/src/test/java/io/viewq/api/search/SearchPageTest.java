package io.viewq.api.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.api.RecordingCaller;
import io.viewq.api.gather.MapCheck;
import io.viewq.api.gather.TestMap;
import io.viewq.cluster.security.Role;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.group.Clock;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.service.Caller;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.Requester;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SearchPageTest {
  private static final int[] TASKS_BY_GROUP = {2, 0, 3, 1};

  private SharedBudget memory = new SharedBudget(1 << 20);
  private int groupWithoutQuorum = -1;
  private long millisPerGroup;
  private long nowMillis;
  private int mostPerAnswer = Integer.MAX_VALUE;

  @Test
  void pagesOfAnySizeListEachTaskOnce() throws Exception {
    for (int limit = 1; limit < 8; limit++) {
      List<String> ids = new ArrayList<>();
      Found page = Found.newBuilder().setNext("0").build();
      while (page.hasNext()) {
        page = sweep(search().setLimit(limit).setAfter(page.getNext())).getFound();
        assertThat(page.getTasksCount()).isLessThanOrEqualTo(limit);
        page.getTasksList().forEach(task -> ids.add(task.getId()));
      }
      assertThat(ids).containsExactly("0/0", "0/1", "2/0", "2/1", "2/2", "3/0");
    }
  }

  @Test
  void aPageOfQueuesIsFilledThoughEachGroupAnswersInParts() throws Exception {
    mostPerAnswer = 1;

    assertThat(sweep(search().setSought(Sought.ALL_QUEUES)).getFound().hasNext()).isFalse();
  }

  @Test
  void aGroupWithoutAQuorumIsNamedAndPassedOver() throws Exception {
    groupWithoutQuorum = 2;

    Found page = sweep(search()).getFound();

    assertThat(page.getTasksList())
        .extracting(TaskInfo::getId)
        .containsExactly("0/0", "0/1", "3/0");
    assertThat(page.getUnavailableGroupsList()).containsExactly(2);
  }

  @Test
  void aSlowGroupEndsThePage() throws Exception {
    millisPerGroup = SearchPage.PAGE_MILLIS;

    assertThat(sweep(search()).getFound().getNext()).isEqualTo("1");
  }

  @Test
  void aPageThatCannotBeHeldWhileAnotherGroupIsAskedEndsEarly() throws Exception {
    memory = new SharedBudget(0);

    Found page = sweep(search()).getFound();

    assertThat(page.getTasksList()).extracting(TaskInfo::getId).containsExactly("0/0", "0/1");
    assertThat(page.getNext()).isEqualTo("1");
  }

  @Test
  void aMadeUpCursorIsRefused() throws Exception {
    for (String cursor : List.of("", "4", "-1", "1.", "x")) {
      assertThat(sweep(search().setAfter(cursor)).getFailure().getCode())
          .isEqualTo(ErrorCode.INVALID_REQUEST);
    }
  }

  @Test
  void aTokenSearchesOnlyItsOwnZones() throws Exception {
    TokenGrant grant = TokenGrant.of(Role.SUPERVISOR, "sam").inZones("wh07-");

    assertThat(prefixFor(grant, "")).isEqualTo("wh07-");
    assertThat(prefixFor(grant, "wh")).isEqualTo("wh07-");
    assertThat(prefixFor(grant, "wh07-freezer")).isEqualTo("wh07-freezer");
    assertThatThrownBy(() -> prefixFor(grant, "wh08")).hasMessageContaining("only for zones");
    assertThatThrownBy(() -> prefixFor(TokenGrant.of(Role.DEVICE, "robot"), ""))
        .hasMessageContaining("may not search");
  }

  @Test
  void aTokenReadsOnlyItsOwnZonesEventsAndADevicesOnlyZoneByZone() throws Exception {
    TokenGrant reader = TokenGrant.of(Role.READ_ONLY, "wms").inZones("wh07-");
    TokenGrant robot = TokenGrant.of(Role.DEVICE, "robot").inZones("wh07-");

    assertThat(feedFor(reader, "", "wh").getZonePrefix()).isEqualTo("wh07-");
    assertThatThrownBy(() -> feedFor(reader, "", "wh08")).hasMessageContaining("only for zones");
    assertThatThrownBy(() -> feedFor(reader, "wh08", "")).hasMessageContaining("only for zones");
    assertThatThrownBy(() -> feedFor(robot, "", "wh07-")).hasMessageContaining("may not search");
    assertThat(feedFor(robot, "wh07-dock", "")).isEqualTo(ReadEvents.getDefaultInstance());
  }

  private static ReadEvents feedFor(TokenGrant grant, String zone, String prefix)
      throws InvalidRequestException {
    Request.Builder request = Request.newBuilder().setZone(zone);
    request.setReadEvents(ReadEvents.newBuilder().setZonePrefix(prefix));
    return grant.permit(ValidRequest.of(request.build()), Requester.NONE).request().getReadEvents();
  }

  private static String prefixFor(TokenGrant grant, String asked) throws InvalidRequestException {
    Request request = Request.newBuilder().setSearch(search().setZonePrefix(asked)).build();
    return grant
        .permit(ValidRequest.of(request), Requester.NONE)
        .request()
        .getSearch()
        .getZonePrefix();
  }

  private static Search.Builder search() {
    return Search.newBuilder().setSought(Sought.DEAD_TASKS);
  }

  private Reply sweep(Search.Builder search) throws InterruptedException {
    RecordingCaller caller = new RecordingCaller();
    Request request = Request.newBuilder().setSearch(search).build();
    Supplier<ZoneTable> table = () -> ZoneTable.of(TASKS_BY_GROUP.length);
    Clock clock = Clock.following(() -> nowMillis);
    new SearchPage(
            request,
            caller,
            table,
            new MapCheck(new TestMap(table), clock),
            this::answer,
            memory,
            clock,
            Runnable::run)
        .begin();
    assertThat(memory.used()).as("memory that is still held").isZero();
    return caller.await();
  }

  private void answer(ValidRequest request, Caller caller) {
    nowMillis += millisPerGroup;
    Search part = request.request().getSearch();
    if (part.getGroup() == groupWithoutQuorum) {
      caller.reply(Replies.failure(ErrorCode.NO_QUORUM, "down"));
      return;
    }
    Found.Builder found = Found.newBuilder();
    int next = part.hasAfter() ? Integer.parseInt(part.getAfter()) : 0;
    while (next < TASKS_BY_GROUP[part.getGroup()]
        && found.getTasksCount() < Math.min(part.getLimit(), mostPerAnswer)) {
      found.addTasks(TaskInfo.newBuilder().setId(part.getGroup() + "/" + next++));
    }
    if (next < TASKS_BY_GROUP[part.getGroup()]) {
      found.setNext(Integer.toString(next));
    }
    caller.reply(Reply.newBuilder().setFound(found).build());
  }
}
