package io.viewq.state.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Recalled;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.rows.Table;
import io.viewq.state.tasks.ReferenceZone.Item;
import io.viewq.state.zones.SplitCounters;
import io.viewq.state.zones.SplitHistory;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Like {@link ModelTest}, with tags, and with entries so small that other commands and reads come
 * between the steps of a bulk operation. The reference knows none of this: it gets one command for
 * each task, all at once.
 */
class WavesModelTest {
  private static final int STEPS = 1_200;
  private static final long KEEP_MILLIS = 1_000_000;

  /** One for each test, over all its seeds. */
  private static final Map<Method, VerbTally> TALLIES = new ConcurrentHashMap<>();

  private final Map<Long, MessageLite.Builder> running = new HashMap<>();
  private final Map<Item, String> tags = new HashMap<>();
  private final List<Reply> awaited = new ArrayList<>();
  private final ReferenceZone reference = new ReferenceZone("zone", KEEP_MILLIS);
  private final List<String> enqueued = new ArrayList<>();
  private Random random;
  private RandomCommands commands;
  private TestBoard calm;
  private TestBoard harried;
  private VerbTally tally;

  static LongStream seeds() {
    return new Random(1).longs(Long.getLong("viewq.modelSeeds", 40));
  }

  @BeforeEach
  void findTally(TestInfo test) {
    tally = TALLIES.computeIfAbsent(test.getTestMethod().orElseThrow(), _ -> new VerbTally());
  }

  @AfterAll
  static void everyVerbHasSucceeded() {
    for (VerbTally each : TALLIES.values()) {
      each.assertSuccessOf(VerbTally.OF_ONE_TASK);
      each.assertSuccessOf(List.of("Complete many", "Cancel where", "Update where"));
    }
  }

  private void begin(long seed) {
    random = new Random(seed);
    EntryLimits limits =
        new EntryLimits(random.nextInt(3), random.nextInt(6), 4 + random.nextInt(12));
    calm = new TestBoard(KEEP_MILLIS, limits, Long.MAX_VALUE);
    harried =
        new TestBoard(KEEP_MILLIS, limits, random.nextBoolean() ? 0 : random.nextInt(100_000));
    harried.overrunBytes = seed % 2 == 0 ? 0 : harried.overrunBytes;
    harried.restart();
    commands = new RandomCommands(random, reference);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRecallIsSeenAsIfItHadEndedInItsFirstEntry(long seed) {
    begin(seed);
    // Level 3 defers a completion for its `next`, which must then always be exact.
    reference.mayLeaveNextEmpty = seed % 3 != 0;
    calm.version =
        harried.version = reference.mayLeaveNextEmpty ? LogVersion.CURRENT : LogVersion.V8;
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(60)) {
        case 0 -> recall(where());
        case 1 -> overlapOperations();
        case 2, 3 -> completionOf(reference.held(commands.worker())).ifPresent(this::compare);
        case 4, 5, 6, 7, 8, 9 -> runTimers(random.nextInt(50));
        default -> {
          MessageLite.Builder command = commands.next();
          if (command instanceof Enqueue.Builder enqueue) {
            // A reply comes only as its task is reached, and would take another ticket.
            edit(enqueue, NewTask.Builder::clearReplyTo);
          }
          compare(command);
        }
      }
      checkSomeRead();
    }
    finishJobs();
    assertThat(calm.ended).containsExactlyInAnyOrderElementsOf(awaited);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void replicasAgreeOnAnyMixOfOperationsWhichLeavesNothingBehind(long seed) {
    begin(seed);
    applyAnyMix();
    finishJobs();
    assertThat(harried.board.eventDigest()).isEqualTo(calm.board.eventDigest());
    cancelEverything();
    for (TestBoard board : List.of(calm, harried)) {
      board.pass(3 * KEEP_MILLIS);
      board.writeBack();
      assertThat(board.store.contents(Table.ROWS)).noneMatch(row -> row.startsWith("6"));
      assertThat(board.store.contents(Table.INDEXES))
          .noneMatch(row -> row.startsWith("6") || row.startsWith("50") || row.startsWith("7"));
    }
  }

  /** Jobs and timers are left running, and go on beside the purge. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aZoneThatIsSplitOffAmidAnyMixIsNeverSeenAndLeavesNothingBehind(long seed) {
    begin(seed);
    applyAnyMix();
    ZoneSplit split = new ZoneSplit(1, new ZoneChoice(List.of("zone"), 0), /* isChild= */ false, 0);
    SplitHistory splits =
        new SplitHistory(
            ZoneSet.ALL.with(split),
            SplitCounters.NONE.withChild(new SplitCounters.Point(0, 0, calm.board.eventsEnd())));
    calm.zone = "";
    String present = calm.read(ReadEvents.newBuilder().setAfter("now")).getEvents().getNext();

    for (TestBoard board : List.of(calm, harried)) {
      board.board.noteSplits(splits);
      board.board.beginPurge();
    }
    while (calm.board.taskCount() > 0) {
      assertThat(calm.board.nextPurgeMillis()).isLessThan(calm.nowMillis + 10);
      runTimers(random.nextInt(500));
      harried.restart();
      harried.board.noteSplits(splits);
      assertThat(harried.board.taskCount()).isEqualTo(calm.board.taskCount());
      assertThat(harried.board.stranded()).isEqualTo(Stranded.NONE);
    }

    assertThat(harried.board.eventDigest()).isEqualTo(calm.board.eventDigest());
    assertThat(calm.read(ReadEvents.newBuilder().setAfter(present)).getEvents().getEventsList())
        .isEmpty();
    for (TestBoard board : List.of(calm, harried)) {
      IntStream.range(0, 100).forEach(_ -> board.pass(10));
      board.pass(3 * KEEP_MILLIS);
      board.writeBack();
      // Tags from 0x20 are those of queues, holders, locks, pages, jobs, tags and steps.
      assertThat(board.store.contents(Table.ROWS))
          .noneMatch(row -> row.matches("(?s)(10|[2-7]).*"));
      assertThat(board.store.contents(Table.INDEXES)).noneMatch(row -> row.matches("(?s)[2-7].*"));
      assertThat(board.store.contents(Table.RUNS)).isEmpty();
      assertThat(board.store.contents(Table.PAYLOADS)).isEmpty();
    }
  }

  private void applyAnyMix() {
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(30)) {
        case 0 -> apply(Cancel.newBuilder().setWhere(where()));
        case 1 -> apply(update());
        case 2 ->
            apply(
                Release.newBuilder()
                    .setWhere(where())
                    .setState(commands.chance(50) ? TaskState.DEAD : TaskState.OVERDUE));
        case 3, 4 ->
            completionOf(calm.board.worker("zone", commands.worker(), 0).getHeldList())
                .ifPresent(this::apply);
        case 5, 6, 7, 8, 9, 10 -> runTimers(random.nextInt(50));
        default -> applyWithSteps(tagged(aimed(commands.next())));
      }
    }
  }

  /**
   * The reference hears nothing of a mix, so the tasks and tokens that come from it are unknown.
   */
  private MessageLite.Builder aimed(MessageLite.Builder command) {
    List<ClaimedTask> held = calm.board.worker("zone", commands.worker(), 0).getHeldList();
    if (held.isEmpty() || commands.chance(10)) {
      return command;
    }
    ClaimedTask claim = held.get(random.nextInt(held.size()));
    return switch (command) {
      case Complete.Builder it -> it.setTask(claim.getId()).setToken(claim.getToken());
      case Requeue.Builder it -> it.setTask(claim.getId()).setToken(claim.getToken());
      case Extend.Builder it -> it.setTask(claim.getId()).setToken(claim.getToken());
      case Release.Builder it -> it.setTask(commands.chance(50) ? claim.getId() : recentId());
      case ClaimTask.Builder it -> it.setTask(recentId());
      case Cancel.Builder it -> it.setTask(recentId());
      case Update.Builder it -> it.setTask(recentId());
      default -> command;
    };
  }

  private void applyWithSteps(MessageLite.Builder command) {
    if (command instanceof Enqueue.Builder enqueue && !enqueued.isEmpty()) {
      for (int round = 0; round < 2; round++) {
        edit(enqueue, task -> commands.chance(25) ? task.addAfter(recentId()) : task);
      }
    }
    Reply reply = apply(command);
    if (reply != null) {
      reply.getEnqueued().getTasksList().forEach(task -> enqueued.add(task.getId()));
    }
  }

  private String recentId() {
    return enqueued.reversed().get(random.nextInt(Math.min(20, enqueued.size())));
  }

  private void cancelEverything() {
    // The second round is for the replies.
    for (int round = 0; round < 2; round++) {
      for (QueueInfo queue : calm.read(ListQueues.newBuilder()).getQueues().getQueuesList()) {
        for (TestBoard board : List.of(calm, harried)) {
          board.apply(Cancel.newBuilder().setWhere(Where.newBuilder().setQueue(queue.getQueue())));
          board.pass(400_000);
          board.apply(
              Release.newBuilder()
                  .setWhere(Where.newBuilder().setQueue(queue.getQueue()))
                  .setState(TaskState.OVERDUE));
          board.pass(0);
        }
      }
    }
  }

  private String tag() {
    return "wave-" + random.nextInt(3);
  }

  private Where where() {
    Where.Builder where = Where.newBuilder().setTag(tag()).setQueue(commands.queue());
    return (commands.chance(40)
            ? where.clearQueue()
            : commands.chance(60) ? where.clearTag() : where)
        .build();
  }

  private Update.Builder update() {
    Update.Builder update =
        Update.newBuilder().setWhere(where()).setPriority(random.nextInt(3) - 1);
    return commands.chance(50) ? update.setQueue(commands.queue()) : update;
  }

  private MessageLite.Builder tagged(MessageLite.Builder command) {
    if (command instanceof Enqueue.Builder enqueue) {
      edit(enqueue, task -> commands.chance(75) ? task.setTag(tag()) : task);
    }
    return command;
  }

  private static void edit(Enqueue.Builder enqueue, UnaryOperator<NewTask.Builder> change) {
    for (int i = 0; i < enqueue.getTasksCount(); i++) {
      enqueue.setTasks(i, change.apply(enqueue.getTasks(i).toBuilder()));
    }
  }

  private List<Item> matching(Where where) {
    return reference
        .all()
        .filter(
            item ->
                !item.isFinished()
                    && (!where.hasTag() || where.getTag().equals(tags.get(item)))
                    && (!where.hasQueue() || where.getQueue().equals(item.info.getQueue())))
        .toList();
  }

  /** Returns null if it is deferred. */
  private Reply apply(MessageLite.Builder command) {
    if (commands.chance(5)) {
      harried.restart();
    } else if (commands.chance(10)) {
      harried.writeBack();
    }
    calm.worker = harried.worker = commands.worker();
    calm.board.beginEntry();
    harried.board.beginEntry();
    byte[] sent = calm.send(command);
    Reply reply = calm.applyInThisEntry(sent);
    assertThat(harried.applyInThisEntry(sent)).isEqualTo(reply);
    if (TestBoard.RUNNING.equals(reply)) {
      running.put(calm.lastBegun, command);
    } else if (reply != null) {
      tally.note(command, reply);
    }
    return reply;
  }

  private void compare(MessageLite.Builder command) {
    Reply reply = apply(tagged(command));
    if (reply == null) {
      reference.defer(command.build());
      return;
    }
    reference.granted = TestBoard.ids(reply.getCompleted().getNext().getTasksList());
    assertThat(plain(reply)).isEqualTo(reference.apply(calm.worker, command.build()));
    for (int i = 0; i < reply.getEnqueued().getTasksCount(); i++) {
      EnqueuedTask task = reply.getEnqueued().getTasks(i);
      if (task.getCreated()) {
        tags.put(
            reference.items.get(task.getId()), ((Enqueue.Builder) command).getTasks(i).getTag());
      }
    }
  }

  private Reply plain(Reply reply) {
    Reply.Builder plain = reply.toBuilder();
    if (reply.hasClaims()) {
      plain.setClaims(plain(reply.getClaims()));
    } else if (reply.getCompleted().hasNext()) {
      plain.setCompleted(
          reply.getCompleted().toBuilder().setNext(plain(reply.getCompleted().getNext())));
    }
    return plain.build();
  }

  private Claims plain(Claims claims) {
    Claims.Builder plain = Claims.newBuilder();
    for (ClaimedTask task : claims.getTasksList()) {
      assertThat(task.getTag()).isEqualTo(tags.get(reference.items.get(task.getId())));
      plain.addTasks(task.toBuilder().clearTag());
    }
    return plain.build();
  }

  /** A recalled task gets its time of finishing as it is reached. */
  private static TaskInfo timeless(TaskInfo task) {
    return task.toBuilder().clearTag().clearFinishedAtMs().build();
  }

  private void recall(Where where) {
    Reply reply = apply(Cancel.newBuilder().setWhere(where));
    if (reply != null) {
      List<Item> covered = matching(where);
      long held = covered.stream().filter(item -> item.info.hasHolder()).count();
      covered.forEach(
          item ->
              reference.apply(calm.worker, Cancel.newBuilder().setTask(item.info.getId()).build()));
      expect(
          reply,
          Reply.newBuilder()
              .setRecalled(
                  Recalled.newBuilder()
                      .setCancelled(covered.size() - held)
                      .setCancelRequested(held)));
    }
  }

  private void updateAll() {
    Update.Builder update = update();
    Reply reply = apply(update);
    if (reply != null) {
      List<Item> covered = matching(update.getWhere());
      long changed = 0;
      for (Item item : covered) {
        changed +=
            reference.apply(calm.worker, update.setTask(item.info.getId()).build()).hasChanged()
                ? 1
                : 0;
      }
      expect(reply, Reply.newBuilder().setUpdated(changed));
    }
  }

  /** An update shows only as it goes. What is cancelled must be exact all along. */
  private void overlapOperations() {
    for (int left = 1 + random.nextInt(6); left > 0; left--) {
      switch (random.nextInt(4)) {
        case 0 -> recall(where());
        case 1 ->
            compare(
                Enqueue.newBuilder()
                    .setQueue(commands.queue())
                    .addTasks(TestBoard.task("late-" + tags.size())));
        default -> updateAll();
      }
      runTimers(0);
      checkWhatIsCancelled();
    }
    finishJobs();
  }

  private void checkWhatIsCancelled() {
    List<Item> cancelled =
        tags.keySet().stream().filter(item -> item.info.getState() == TaskState.CANCELLED).toList();
    assertThat(
            harried.read(ListQueues.newBuilder()).getQueues().getQueuesList().stream()
                .mapToLong(QueueInfo::getCancelled)
                .sum())
        .isEqualTo(cancelled.size());
    String tag = tag();
    assertThat(harried.read(GetTag.newBuilder().setTag(tag)).getTag().getCancelled())
        .isEqualTo(cancelled.stream().filter(item -> tag.equals(tags.get(item))).count());
    reference.items.forEach(
        (id, item) ->
            assertThat(calm.state(id) == TaskState.CANCELLED)
                .isEqualTo(item.info.getState() == TaskState.CANCELLED));
  }

  private void expect(Reply first, Reply.Builder result) {
    if (first.equals(TestBoard.RUNNING)) {
      awaited.add(result.build());
    } else {
      assertThat(first).isEqualTo(result.build());
    }
  }

  private Optional<Complete.Builder> completionOf(List<ClaimedTask> held) {
    Complete.Builder complete =
        Complete.newBuilder()
            .setNext(TestBoard.claimOf(commands.queue(), commands.queue()).setMax(3));
    held.stream()
        .limit(5)
        .forEach(
            task ->
                complete.addTasks(
                    Completion.newBuilder().setTask(task.getId()).setToken(task.getToken())));
    return Optional.of(complete).filter(it -> it.getTasksCount() > 0);
  }

  private void runTimers(long millis) {
    reference.pass(millis);
    reference.runTimers();
    for (TestBoard board : List.of(calm, harried)) {
      board.nowMillis += millis;
      board.runTimers();
    }
    assertThat(harried.ended).isEqualTo(calm.ended);
    if (running.containsKey(calm.lastEnded)) {
      tally.note(running.remove(calm.lastEnded), calm.ended.getLast());
    }
  }

  private void finishJobs() {
    while (calm.board.nextTimerMillis() == 0) {
      runTimers(0);
    }
  }

  private void checkSomeRead() {
    switch (random.nextInt(6)) {
      case 0 ->
          assertThat(harried.read(ListQueues.newBuilder()).getQueues().getQueuesList())
              .map(WavesModelTest::withoutWait)
              .isEqualTo(reference.queues().stream().map(WavesModelTest::withoutWait).toList());
      case 1 -> checkTag(tag());
      case 2 -> {
        String queue = commands.queue();
        TaskState state = TaskState.forNumber(1 + random.nextInt(5));
        assertThat(harried.list(queue, state, commands.oneOf(2, 30)))
            .map(WavesModelTest::timeless)
            .isEqualTo(
                reference.in(queue, state).map(item -> timeless(item.info.build())).toList());
      }
      default -> {
        Item item = reference.items.get(commands.anyId());
        if (item != null) {
          assertThat(timeless(harried.lookUp(item.info.getId()).getTask()))
              .isEqualTo(timeless(item.info.build()));
        }
      }
    }
  }

  private static QueueInfo withoutWait(QueueInfo queue) {
    return queue.toBuilder().clearOldestReadyMs().clearOldestReadyIsBound().build();
  }

  private void checkTag(String tag) {
    TagInfo counts = harried.read(GetTag.newBuilder().setTag(tag)).getTag();
    assertThat(
            List.of(
                counts.getReady(),
                counts.getDelayed(),
                counts.getClaimed(),
                counts.getOverdue(),
                counts.getDead(),
                counts.getCompleted(),
                counts.getCancelled()))
        .isEqualTo(
            IntStream.rangeClosed(1, 7)
                .mapToObj(
                    state ->
                        tags.entrySet().stream()
                            .filter(
                                it ->
                                    it.getValue().equals(tag)
                                        && it.getKey().info.getStateValue() == state)
                            .count())
                .toList());
  }
}
