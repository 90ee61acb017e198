package io.viewq.state.tasks;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.Table;
import io.viewq.state.tasks.ReferenceZone.Item;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives random commands to the reference and to two replicas. The calm one caches everything and is
 * never read. The harried one has a small cache, and is read, spilled, written back and restarted
 * at random. Most seeds have such small limits on an entry that claims are often deferred, and then
 * other commands come between. {@code -Dviewq.modelSeeds=N} runs more seeds.
 */
class ModelTest {
  private static final int STEPS = 1_500;

  /** Longer than a run's commands take. */
  private static final long KEEP_EVENTS_MILLIS = 9_000;

  /** An enqueue as it was sent some steps ago, with what its sender saw of its ids then. */
  private record InFlight(Enqueue.Builder command, byte[] sent) {}

  private static final VerbTally TALLY = new VerbTally();

  private final Queue<InFlight> inFlight = new ArrayDeque<>();
  private final ReadEvents.Builder feed = ReadEvents.newBuilder();
  private int eventsRead;
  private Random random;
  private ReferenceZone reference;
  private RandomCommands commands;
  private TestBoard calm;
  private TestBoard harried;

  static LongStream seeds() {
    // Neighbouring seeds would give Random nearly the same first draws.
    return new Random(0).longs(Long.getLong("viewq.modelSeeds", 90));
  }

  static LongStream seedsWithSharedLocks() {
    return new Random(1).longs(Long.getLong("viewq.modelSeeds", 24));
  }

  @AfterAll
  static void everyVerbHasSucceeded() {
    TALLY.assertSuccessOf(VerbTally.OF_ONE_TASK);
    TALLY.assertSuccessOf(VerbTally.OF_CHANGING_ORDERS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void replicasAgreeWithTheReferenceAndStoreTheSameRows(long seed) {
    run(seed, /* sharesLocks= */ false);
  }

  @ParameterizedTest
  @MethodSource("seedsWithSharedLocks")
  void andSoTheyDoWithSeveralLocksAndCapacities(long seed) {
    run(seed, /* sharesLocks= */ true);
  }

  private void run(long seed, boolean sharesLocks) {
    random = new Random(seed);
    long keepFinishedMillis = random.nextBoolean() ? random.nextInt(10) : random.nextInt(3_000);
    EntryLimits limits =
        random.nextInt(sharesLocks ? 2 : 4) == 0
            ? EntryLimits.DEFAULT
            : new EntryLimits(random.nextInt(3), random.nextInt(6), 1 + random.nextInt(10));
    // The reference passes an outcome on at once, as a replica does if its entries have room.
    boolean hasSteps = seed % 3 == 0;
    if (hasSteps) {
      limits = new EntryLimits(limits.lanesPerLock(), limits.lanesPerEntry(), 1 << 20);
    }
    calm = new TestBoard(keepFinishedMillis, limits, Long.MAX_VALUE);
    harried =
        new TestBoard(
            keepFinishedMillis, limits, random.nextBoolean() ? 0 : random.nextInt(100_000));
    if (seed % 2 == 0) {
      harried.overrunBytes = 0;
    }
    for (TestBoard board : List.of(calm, harried)) {
      board.keepEventsMillis = KEEP_EVENTS_MILLIS;
      board.restart();
    }
    reference = new ReferenceZone(calm.zone, keepFinishedMillis);
    commands = new RandomCommands(random, reference);
    commands.hasSteps = hasSteps;
    commands.sharesLocks = sharesLocks;
    reference.mayEndShort =
        sharesLocks && limits.lanesPerEntry() < EntryLimits.DEFAULT.lanesPerEntry();
    reference.mayLeaveNextEmpty = limits.lanesPerEntry() < EntryLimits.DEFAULT.lanesPerEntry();
    for (int step = 0; step < STEPS; step++) {
      changeAndCheckAnnouncement();
      harry();
    }
    checkFeed(1_000);
    assertSameRows();
    claimFromEveryQueue();
    finishEverything();
    assertSameRows();
    for (Table table : List.of(Table.FINISHED, Table.ARCHIVE, Table.HASHES, Table.PAYLOADS)) {
      assertThat(calm.store.contents(table)).isEmpty();
      assertThat(harried.store.contents(table)).isEmpty();
    }
    assertThat(calm.store.contents(Table.INDEXES))
        .as("the lists of queues, and their count")
        .hasSize(3);
    assertThat(sharedRows(calm))
        .filteredOn(row -> !(sharesLocks && row.startsWith(Keys.LAST_LOCK_TICKET + "=")))
        .hasSize(reference.queues().size() + /* the head of the events */ 1);
  }

  private void changeAndCheckAnnouncement() {
    String queue = commands.queue();
    boolean wasEmpty = claimable(queue) == 0;
    harried.announced.clear();
    if (commands.chance(20)) {
      passTime(random.nextInt(commands.oneOf(3, 50)));
    } else if (commands.chance(4)) {
      open(commands.worker());
    } else if (!inFlight.isEmpty() && commands.chance(5)) {
      InFlight enqueue = inFlight.remove();
      apply(enqueue.command(), enqueue.sent());
    } else {
      MessageLite.Builder command = commands.next();
      if (command instanceof Enqueue.Builder enqueue && commands.chance(20)) {
        inFlight.add(new InFlight(enqueue, send(enqueue)));
      } else {
        apply(command);
      }
    }
    assertThat(harried.board.stranded())
        .isEqualTo(new Stranded(countOf(TaskState.OVERDUE), countOf(TaskState.DEAD)));
    if (reference.next(queue).isPresent() && !hasLanesToReopen()) {
      assertThat(claimable(queue)).isPositive();
    }
    if (wasEmpty && claimable(queue) > 0) {
      assertThat(harried.announced).contains(harried.zone + "/" + queue);
    }
  }

  private long countOf(TaskState state) {
    return reference.all().filter(item -> item.is(state)).count();
  }

  private void apply(MessageLite.Builder command) {
    apply(command, send(command));
  }

  private byte[] send(MessageLite.Builder command) {
    return (random.nextBoolean() ? calm : harried).send(command);
  }

  /** Returns false if the command was deferred and then given up. */
  private boolean apply(MessageLite.Builder command, byte[] sent) {
    calm.worker = harried.worker = commands.worker();
    if (commands.chance(70)) {
      beginEntry();
    }
    Reply reply = calm.applyInThisEntry(sent);
    assertThat(harried.applyInThisEntry(sent)).isEqualTo(reply);
    if (reply == null) {
      reference.defer(command.build());
      return commands.chance(80) && apply(command, sent);
    }
    TALLY.note(command, reply);
    Claims granted = reply.hasCompleted() ? reply.getCompleted().getNext() : reply.getClaims();
    reference.granted = TestBoard.ids(granted.getTasksList());
    reference.blamed = reply.getFailure().getTask();
    Reply expected = reference.apply(calm.worker, command.build());
    reference.pass(0, this::isRemembered);
    Reply.Builder actual = reply.toBuilder();
    if (actual.hasFailure()) {
      actual.setFailure(actual.getFailure().toBuilder().clearMessage());
    }
    assertThat(actual.build()).as(command.getClass().getName()).isEqualTo(expected);
    if (command instanceof Claim.Builder claim && actual.getClaims().getTasksCount() == 0) {
      assertThat(claimable(claim.getQueues(0))).isZero();
    }
    return true;
  }

  private void open(String worker) {
    reference.open(worker);
    for (TestBoard replica : List.of(calm, harried)) {
      replica.board.noteOpening(replica.zone, worker, replica.version);
    }
    checkWorker(worker);
    if (reference.held(worker).size() > 1) {
      finishJobs();
    }
  }

  /** The reference does at once what takes the replicas some timer messages. */
  private void finishJobs() {
    while (calm.board.nextTimerMillis() == 0) {
      reference.runTimers();
      calm.runTimers();
      harried.runTimers();
      reference.pass(0, this::isRemembered);
    }
  }

  private void beginEntry() {
    calm.board.beginEntry();
    harried.board.beginEntry();
  }

  private boolean hasLanesToReopen() {
    return harried.board.nextTimerMillis() == 0;
  }

  private void passTime(long millis) {
    long nowMillis = calm.nowMillis + millis;
    calm.nowMillis = harried.nowMillis = nowMillis;
    reference.pass(millis, this::isRemembered);
    if (commands.chance(2)) {
      long until = nowMillis + random.nextInt(300);
      reference.leasesHeldUntilMillis = Math.max(reference.leasesHeldUntilMillis, until);
      calm.board.holdLeasesUntil(until);
      harried.board.holdLeasesUntil(until);
    }
    if (reference.hasDueTimer()) {
      assertThat(harried.board.nextTimerMillis()).isLessThanOrEqualTo(nowMillis);
    }
    if (commands.chance(70)) {
      reference.runTimers();
      calm.runTimers();
      harried.runTimers();
      reference.pass(0, this::isRemembered);
      if (!hasLanesToReopen()) {
        assertThat(harried.board.nextTimerMillis()).isGreaterThan(nowMillis);
      }
    }
  }

  private boolean isRemembered(String id) {
    return harried.lookUp(id).hasTask();
  }

  private void harry() {
    switch (random.nextInt(24)) {
      case 0 -> {
        harried.restart();
        beginEntry();
      }
      case 1, 2, 3 -> harried.writeBack();
      case 4, 5, 6, 7 -> checkTask(commands.anyId());
      case 8, 9 -> checkListing(commands.queue(), TaskState.forNumber(1 + random.nextInt(5)));
      case 10 -> checkWorker(commands.worker());
      case 11 ->
          assertThat(harried.read(ListQueues.newBuilder()).getQueues().getQueuesList())
              .isEqualTo(reference.queues());
      case 12 -> checkSearch(Sought.OVERDUE_TASKS, TaskState.OVERDUE);
      case 13 -> checkSearch(Sought.DEAD_TASKS, TaskState.DEAD);
      case 14 -> checkLock(commands.sharesLocks ? commands.sharedLock() : "lock-0");
      case 23 -> checkListing(commands.queue(), TaskState.BLOCKED);
      case 15 -> checkFeed(commands.oneOf(1, 7));
      case 16, 17, 18 -> harried.draft(random.nextInt(20_000));
      case 19, 20 -> carry();
      case 21 -> {
        carry();
        harried.open();
        beginEntry();
      }
      default -> {}
    }
  }

  private void carry() {
    harried.draft(0);
    harried.endWriteBack();
  }

  private void checkTask(String id) {
    Item item = reference.items.get(id);
    if (item == null) {
      assertThat(harried.lookUp(id).getFailure().getCode()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    } else {
      TaskInfo shown = harried.lookUp(id).getTask();
      boolean hasLostResult = reference.isPastItsTime(item) && !shown.hasResult();
      assertThat(shown)
          .isEqualTo((hasLostResult ? item.info.clone().clearResult() : item.info).build());
      assertThat(harried.history(id))
          .isEqualTo(item.history.stream().skip(Math.max(0, item.history.size() - 100)).toList());
      assertThat(harried.board.isHeldWith(harried.zone, id, item.ticket))
          .isEqualTo(item.info.hasHolder());
    }
  }

  /** One timer may record its tasks' events in any order, so only each task's order is compared. */
  private void checkFeed(int limit) {
    int from = eventsRead;
    List<Event> read = new ArrayList<>();
    EventPage page;
    do {
      page = harried.read(feed.setLimit(limit)).getEvents();
      read.addAll(page.getEventsList());
      feed.setAfter(page.getNext());
    } while (page.getMore());
    eventsRead += read.size();
    assertThat(read.stream().collect(groupingBy(Event::getTask)))
        .isEqualTo(reference.events.stream().skip(from).collect(groupingBy(Event::getTask)));
    assertThat(harried.board.eventDigest()).isEqualTo(calm.board.eventDigest());
  }

  private void checkListing(String queue, TaskState state) {
    assertThat(harried.list(queue, state, commands.oneOf(2, 30)))
        .isEqualTo(reference.in(queue, state).map(item -> item.info.build()).toList());
  }

  private void checkSearch(Sought sought, TaskState state) {
    assertThat(harried.search(sought, "", commands.oneOf(2, 30)))
        .flatMap(Found::getTasksList)
        .map(TaskInfo::getId)
        .containsExactlyInAnyOrderElementsOf(
            reference.all().filter(item -> item.is(state)).map(item -> item.info.getId()).toList());
  }

  private void checkLock(String lock) {
    LockInfo shown = harried.read(GetLock.newBuilder().setLock(lock)).getLock();
    ReferenceLocks locks = reference.locks();
    assertThat(shown.getCapacity()).isEqualTo(locks.capacityOf(lock));
    assertThat(shown.getHoldersList())
        .hasSize(shown.getHeld())
        .isEqualTo(
            locks.holdersOf(lock).stream()
                .map(item -> item.info.clone().clearPayload().clearReason().build())
                .toList());
  }

  private void checkWorker(String worker) {
    assertThat(harried.board.worker(harried.zone, worker, harried.nowMillis).getHeldList())
        .isEqualTo(reference.held(worker));
  }

  /** Other commands are given up now and then, so this shows that deferring has an end. */
  private void claimFromEveryQueue() {
    Claim.Builder claim = Claim.newBuilder().setMax(1_000);
    reference.queues().forEach(queue -> claim.addQueues(queue.getQueue()));
    int entries = 0;
    while (!apply(claim, calm.send(claim))) {
      assertThat(++entries).isLessThan(10 * STEPS);
    }
  }

  private void finishEverything() {
    // Each outcome may add a reply, which the next round cancels.
    while (!reference.all().allMatch(Item::isFinished)) {
      for (Item item : reference.all().filter(it -> !it.isFinished()).toList()) {
        apply(Cancel.newBuilder().setTask(item.info.getId()));
        if (item.info.hasHolder()) {
          apply(
              Release.newBuilder().setTask(item.info.getId()).setExpect(ReferenceZone.sight(item)));
        }
      }
    }
    for (String lock : List.copyOf(reference.capacities.keySet())) {
      Configure.Builder reset = Configure.newBuilder().setLock(lock).setCapacity(1);
      while (!apply(reset, calm.send(reset))) {
        beginEntry();
      }
    }
    // A last alarm is due within a second, and keeps steps from the time of its answer.
    for (long millis : new long[] {1_001, 10_000}) {
      reference.pass(millis);
      reference.runTimers();
      calm.pass(millis);
      harried.pass(millis);
    }
    assertThat(harried.board.nextTimerMillis()).isEqualTo(Long.MAX_VALUE);
  }

  /** Index pages, and the ledger that numbers them, depend on when claims were settled. */
  private void assertSameRows() {
    calm.writeBack();
    harried.writeBack();
    // Only the harried replica has runs. A refused release takes its task out of one.
    reference
        .all()
        .filter(item -> item.is(TaskState.READY))
        .forEach(item -> harried.apply(Release.newBuilder().setTask(item.info.getId())));
    harried.writeBack();
    beginEntry();
    assertThat(harried.store.contents(Table.RUNS)).isEmpty();
    assertThat(harried.store.contents(Table.FINISHED))
        .isEqualTo(calm.store.contents(Table.FINISHED));
    assertThat(harried.store.contents(Table.PAYLOADS))
        .isEqualTo(calm.store.contents(Table.PAYLOADS));
    List<String> pages = harried.store.contents(Table.INDEXES);
    byte[] rowCounter = harried.store.get(Table.INDEXES, Keys.PAGE_CENSUS.bytes());
    assertThat(new RowReader(rowCounter).unsigned()).isEqualTo(pages.size() - 1);
    assertThat(sharedRows(harried)).isEqualTo(sharedRows(calm));
  }

  /** Leaves out what is up to each replica. */
  private static List<String> sharedRows(TestBoard board) {
    List<Key> own =
        List.of(
            Keys.LEDGER,
            Keys.ARCHIVE_HEAD,
            Key.tagged(Keys.RUN_HASHES).build(),
            Key.tagged(Keys.FINISHED_HASHES).build());
    return board.store.contents(Table.ROWS).stream()
        .filter(row -> own.stream().noneMatch(key -> row.startsWith(key + "=")))
        .toList();
  }

  private long claimable(String queue) {
    return harried.board.claimable(harried.zone, queue);
  }
}
