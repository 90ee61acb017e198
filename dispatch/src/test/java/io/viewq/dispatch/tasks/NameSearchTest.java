package io.viewq.dispatch.tasks;

import static io.viewq.dispatch.tasks.TestBoard.completion;
import static io.viewq.dispatch.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NameSearchTest {
  private final TestBoard board = new TestBoard(60_000, 256 << 20);

  @Test
  void aHeldTaskIsFoundHoweverItsNamesAreTyped() {
    hold("Order-aB", "Robot-12/arm", "Palé 7\u00a0");
    hold("other", "Robot-127", "Palé 77");

    for (String typed :
        List.of(
            "Order-aB",
            " order-Ab\t",
            "robot-12",
            "ROBOT\u201312/Arm",
            "\u200bpalé7",
            "PALE\u0301 \uff17")) {
      assertThat(find(typed, 100)).as(typed).containsExactly("Order-aB");
    }
    assertThat(find("robot-1", 100)).isEmpty();
  }

  @Test
  void aTaskThatNobodyHoldsIsFoundByItsIdAlone() {
    board.apply(completion(hold("ORDER-1", "robot", "pallet")));
    board.enqueue("pick", task("order-1").setLock("pallet"));

    assertThat(find(" Order-1\u00a0", 100)).containsExactly("order-1", "ORDER-1");
    assertThat(find("pallet", 100)).isEmpty();
    assertThat(find("robot", 100)).isEmpty();
  }

  @Test
  void pagesOfAnySizeMissNothing() {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      board.zone = "zone-" + i % 3;
      board.apply(Configure.newBuilder().setQueue("first"));
      ids.add(hold("order-" + i, "robot", "pallet-" + i).getId());
      board.pass(100_000);
    }

    for (int limit = 1; limit < 14; limit++) {
      assertThat(find("robot", limit)).hasSameElementsAs(ids);
    }
  }

  @Test
  void aPageDoesBoundedWorkAmongManyHeldTasksAndZones() {
    for (int i = 0; i < 6 * NameSearch.STEPS_PER_PAGE; i++) {
      board.zone = i % 4 == 0 ? "zone-" + i : "busy";
      hold("order-" + i, "robot-" + i, "pallet-" + i);
    }
    board.restart();
    Search.Builder search = search("PALLET-5999");
    List<TaskInfo> found = new ArrayList<>();

    Found page;
    do {
      long getsBefore = board.store.gets;
      page = board.read(search).getFound();
      assertThat(board.store.gets - getsBefore).isLessThan(2 * NameSearch.STEPS_PER_PAGE);
      found.addAll(page.getTasksList());
      search.setAfter(page.getNext());
    } while (page.hasNext());

    assertThat(found).extracting(TaskInfo::getId).containsExactly("order-5999");
  }

  @Test
  void aLeaseThatMovesBehindTheCursorHidesNoExactLockOrWorker() {
    for (int i = 0; i < NameSearch.STEPS_PER_PAGE; i++) {
      hold("order-" + i, "forklift", "crate-" + i);
    }
    ClaimedTask last = hold("last", "robot", "pallet");

    for (String name : List.of("robot", "pallet")) {
      Extend.Builder extend = Extend.newBuilder().setTask("last").setToken(last.getToken());
      board.apply(extend.setLeaseMs(900_000));
      Found first = board.read(search(name)).getFound();
      board.apply(extend.setLeaseMs(1_000));
      Found second = board.read(search(name).setAfter(first.getNext())).getFound();

      assertThat(first.toBuilder().mergeFrom(second).getTasksList())
          .extracting(TaskInfo::getId)
          .containsExactly("last");
    }
  }

  private ClaimedTask hold(String id, String worker, String lock) {
    board.worker = worker;
    board.enqueue("pick", task(id).setLock(lock));
    return board.take("pick");
  }

  private static Search.Builder search(String name) {
    return Search.newBuilder().setSought(Sought.NAMED_TASKS).setName(name);
  }

  private List<String> find(String name, int limit) {
    Search.Builder search = search(name).setLimit(limit);
    List<String> ids = new ArrayList<>();
    Found page;
    do {
      page = board.read(search).getFound();
      assertThat(page.getTasksCount()).isLessThanOrEqualTo(limit);
      page.getTasksList().forEach(task -> ids.add(task.getId()));
      search.setAfter(page.getNext());
    } while (page.hasNext());
    return ids;
  }
}
