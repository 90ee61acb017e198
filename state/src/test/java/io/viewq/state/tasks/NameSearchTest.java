package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.rows.Name;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NameSearchTest {
  private final TestBoard board = new TestBoard(60_000, 256 << 20);

  @Test
  void aBlockedTaskIsFoundByItsLock() {
    findBlockedTask(_ -> {});
  }

  @Test
  void soIsOneThatWasEnqueuedAtTheFirstLevel() {
    findBlockedTask(it -> unindex(it, Stream.of("pallet-7")));
  }

  @Test
  void soIsOneBehindPagesOfOthers() {
    board.enqueue("q", task("dead"));
    board.apply(TestBoard.requeueOf(board.take("q")).setDead(true));
    board.enqueue("q", task("pick"));
    for (int i = 0; i < 2 * NameSearch.STEPS_PER_PAGE; i++) {
      board.enqueue("q", task("pack-" + i).setLock("pallet-" + i).addAfter("pick"));
    }
    unindex(board, IntStream.range(0, 2 * NameSearch.STEPS_PER_PAGE).mapToObj(i -> "pallet-" + i));
    Search.Builder search =
        Search.newBuilder().setSought(Sought.NAMED_TASKS).setName("PALLET-1999");
    Found page = board.read(search).getFound();
    for (int i = 0; i < 2; i++) {
      assertThat(page.getTasksList()).isEmpty();
      page = board.read(search.setAfter(page.getNext())).getFound();
    }
    assertThat(page.getTasksList()).map(TaskInfo::getId).containsExactly("pack-1999");
    assertThat(page.hasNext()).isFalse();
  }

  /** Leaves the blocked task of each lock as level 1 stored it. */
  private static void unindex(TestBoard steps, Stream<String> locks) {
    Tables tables = steps.board.tables();
    locks
        .map(lock -> Keys.blockedWith(Name.of(steps.zone), Name.of(lock)))
        .forEach(index -> tables.indexes().remove(index, tables.indexes().first(index).rank()));
    tables.ledger().lastTicketOfFirstLevel = tables.ledger().lastTicket();
  }

  private static void findBlockedTask(Consumer<TestBoard> afterEnqueue) {
    TestBoard steps = new TestBoard(1_000, 1 << 20);

    steps.enqueue("q", task("pick"), task("pack").setLock("pallet-7").addAfter("pick"));
    afterEnqueue.accept(steps);
    steps.runTimers();
    Search.Builder search = Search.newBuilder().setSought(Sought.NAMED_TASKS).setName("pallet-7");
    assertThat(steps.read(search).getFound().getTasksList())
        .map(TaskInfo::getId)
        .containsExactly("pack");
    steps.cancel("pick");
    assertThat(steps.read(search).getFound().getTasksList()).isEmpty();
  }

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
  void aFinishedTaskIsFoundByItsIdAndAWaitingOneAlsoByItsLock() {
    board.apply(completion(hold("ORDER-1", "robot", "pallet")));
    board.enqueue("pick", task("order-1").setLock("pallet"));
    board.enqueue("pack", task("later").setLock("pallet").setDelayMs(9_000));

    assertThat(find(" Order-1\u00a0", 100)).containsExactly("order-1", "ORDER-1");
    assertThat(find(" Pallet", 100)).containsExactly("order-1", "later");
    assertThat(find("robot", 100)).isEmpty();
  }

  @Test
  void aLockIsFoundInADeepBacklogAndShowsItsFirstFewTasks() {
    NewTask.Builder[] batch = new NewTask.Builder[1_000];
    Arrays.setAll(batch, i -> task("order-" + i).setLock(i < 900 ? "pallet-" + i / 2 : "dock"));
    board.enqueue("pick", batch);
    board.restart();

    assertThat(board.store.contents(Table.RUNS)).isNotEmpty();
    assertThat(find("PALLET-300", 100)).containsExactly("order-600", "order-601");
    assertThat(find("dock", 100)).hasSize(NameSearch.MOST_WAITING).startsWith("order-900");
    assertThat(find("dock", 3)).hasSize(3);
  }

  @Test
  void aDeadTaskIsFoundHoweverItsLockOrIdIsTyped() {
    board.apply(Configure.newBuilder().setQueue("first"));
    board.apply(Configure.newBuilder().setQueue("pick").setMaxAttempts(1));
    for (int i = 0; i < 2 * NameSearch.STEPS_PER_PAGE; i++) {
      board.apply(TestBoard.requeueOf(hold("Order-" + i, "robot", "Pallet-" + i)));
    }

    assertThat(find("pallet 1999", 100)).containsExactly("Order-1999");
    assertThat(find("order 7", 1)).containsExactly("Order-7");
  }

  @Test
  void aCursorOfTheLastReleaseIsRefused() {
    Search.Builder search = search("pallet").setAfter("named_tasks-0-0-0-1-1-0-0-7");

    assertThat(board.read(search).getFailure().getMessage()).contains("begin again");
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

  @ParameterizedTest
  @ValueSource(strings = {"robot", "pallet", "ROBOT", "Pallet", "LaSt"})
  void aLeaseThatMovesBehindTheCursorHidesNothing(String name) {
    for (int i = 0; i < 2 * NameSearch.STEPS_PER_PAGE; i++) {
      ClaimedTask other = hold("order-" + i, "forklift", "crate-" + i);
      board.apply(extension(other).setLeaseMs(200_000));
    }
    ClaimedTask last = hold("lasT", "robot", "pallet");
    Found page = board.read(search(name)).getFound();
    List<TaskInfo> found = new ArrayList<>(page.getTasksList());
    for (int leaseMillis = 1_000; page.hasNext(); leaseMillis--) {
      board.apply(extension(last).setLeaseMs(leaseMillis));
      board.restart();
      page = board.read(search(name).setAfter(page.getNext())).getFound();
      found.addAll(page.getTasksList());
    }

    assertThat(found).extracting(TaskInfo::getId).containsOnly("lasT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"order", "robot", "pallet", "all"})
  void anExactNameIsListedOnceThoughALookUpAndTwoIndexesFindIt(String name) {
    for (ClaimedTask held : List.of(hold("order", "robot", "pallet"), hold("all", "all", "all"))) {
      board.apply(extension(held).setLeaseMs(200_000));
      board.apply(extension(held).setLeaseMs(1_000));
    }

    assertThat(find(name, 100)).containsExactly(name.equals("all") ? "all" : "order");
  }

  @ParameterizedTest
  @CsvSource({
    "İZMİR-7, İzmir-7",
    "İZMİR-7, izmir-7",
    "ışık, IŞIK",
    "STRAẞE, strasse",
    "pallet-7, pallet-7\ufe0f",
    "pallet-7\u3164, pallet-7",
    "palé, pale\u034f\u0301",
    "pallet-7, pallet\u22127",
    "pallet-7, pallet\u30fc7",
    "pallet-7, pallet 7",
    "pallet7, pallet-7",
    "A-1-12, a 1 12",
    "PALLET-003456, pallet 003 456",
    "sscc34012345, SSCC-3401 2345",
    "A-1-12345, a 1 12 345"
  })
  void aLockIsFoundInAnyAlphabetsCaseAndWithAnyDash(String lock, String typed) {
    hold("wanted", "robot", lock);
    hold("other", "robot", "A-11-2");

    assertThat(find(typed, 100)).containsExactly("wanted");
  }

  @Test
  void aLockIsFoundThoughItsHolderGoesOnInAnotherQueue() {
    board.enqueue("early", task("second").setLock("PALLET-7"));
    for (int i = 0; i < NameSearch.STEPS_PER_PAGE; i++) {
      hold("other-" + i, "robot", "bin-" + i);
    }
    ClaimedTask first = hold("first", "robot", "PALLET-7");
    Search.Builder search = search("pallet-7").setLimit(100);
    Found page = board.read(search).getFound();
    List<TaskInfo> found = new ArrayList<>(page.getTasksList());

    board.apply(Complete.newBuilder().setTask(first.getId()).setToken(first.getToken()));
    var _ = board.take("early");
    found.addAll(board.read(search.setAfter(page.getNext())).getFound().getTasksList());

    assertThat(found).isNotEmpty();
  }

  private static Extend.Builder extension(ClaimedTask claim) {
    return Extend.newBuilder().setTask(claim.getId()).setToken(claim.getToken());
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
