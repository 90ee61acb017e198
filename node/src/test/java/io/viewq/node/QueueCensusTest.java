package io.viewq.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.Backend;
import io.viewq.group.Clock;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Search;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QueueCensusTest {
  private static final int SILENT = -1;

  private long nowMillis;
  private long millisPerPage;

  @Test
  void oneGroupMayUseTheRoomThatOthersLeave() {
    Backend.Queues found = census(1, QueueCensus.MAX_QUEUES - 3, 0, 2);

    assertThat(found.isWhole()).isTrue();
    assertThat(found.queues()).hasSize(QueueCensus.MAX_QUEUES).doesNotHaveDuplicates();
  }

  @Test
  void groupsWithTooManyQueuesShareTheRoom() {
    Backend.Queues found = census(50_000, 10, 50_000);

    assertThat(found.isWhole()).isFalse();
    assertThat(countsByGroup(found)).isEqualTo(Map.of("0", 995L, "1", 10L, "2", 995L));
  }

  @Test
  void eachKeepsItsDeepestAndThoseWithDeadTasks() {
    assertThat(census(50_000, 10, 50_000).queues())
        .filteredOn(queue -> queue.getZone().equals("2"))
        .extracting(QueueInfo::getReady)
        .containsExactlyInAnyOrderElementsOf(
            LongStream.concat(LongStream.of(0), LongStream.range(50_000 - 994, 50_000))
                .boxed()
                .toList());
  }

  @Test
  void aSilentGroupHidesNoOther() {
    Backend.Queues found = census(SILENT, 3);

    assertThat(found.isWhole()).isFalse();
    assertThat(countsByGroup(found)).isEqualTo(Map.of("1", 3L));
  }

  @Test
  void noRoundBeginsLate() {
    millisPerPage = QueueCensus.PATIENCE_MILLIS + 1;

    Backend.Queues found = census(1_500);

    assertThat(found.isWhole()).isFalse();
    assertThat(found.queues()).hasSize(Limits.TASKS_PER_REQUEST);
  }

  @Test
  void aNodeThatSequencesNothingLacksNothing() {
    assertThat(census()).isEqualTo(new Backend.Queues(List.of(), true));
  }

  @Test
  void theDeepestOfTooManyQueuesIsReported() {
    assertThat(census(QueueCensus.MAX_QUEUES + 1).queues())
        .extracting(QueueInfo::getReady)
        .contains((long) QueueCensus.MAX_QUEUES);
  }

  private Backend.Queues census(int... queuesByGroup) {
    List<Integer> groups = IntStream.range(0, queuesByGroup.length).boxed().toList();
    return QueueCensus.of(
            groups,
            ZonePrefix.of(""),
            (request, caller) -> answer(queuesByGroup, request, caller),
            Clock.following(() -> nowMillis))
        .join();
  }

  private void answer(int[] queuesByGroup, ValidRequest request, Caller caller) {
    Search search = request.request().getSearch();
    int count = queuesByGroup[search.getGroup()];
    if (count == SILENT) {
      return;
    }
    nowMillis += millisPerPage;
    int from = search.hasAfter() ? Integer.parseInt(search.getAfter()) : 0;
    int to = Math.min(count, from + search.getLimit());
    Found.Builder page = Found.newBuilder();
    for (int queue = from; queue < to; queue++) {
      page.addQueues(
          QueueInfo.newBuilder()
              .setZone(Integer.toString(search.getGroup()))
              .setQueue("q" + queue)
              .setDead(queue == 0 ? 1 : 0)
              .setReady(queue));
    }
    if (to < count) {
      page.setNext(Integer.toString(to));
    }
    caller.reply(Reply.newBuilder().setFound(page).build());
  }

  private static Map<String, Long> countsByGroup(Backend.Queues found) {
    return found.queues().stream().collect(groupingBy(QueueInfo::getZone, counting()));
  }
}
