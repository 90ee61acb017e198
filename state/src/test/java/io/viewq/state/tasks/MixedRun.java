package io.viewq.state.tasks;

import static io.viewq.state.tasks.BoardAudit.expect;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.rows.CleanRowAudit;
import io.viewq.state.zones.SplitCounters;
import io.viewq.state.zones.SplitHistory;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;

/**
 * One seed's {@link MixedCommands} on two replicas. The calm one caches everything. The harried one
 * has little or no cache, and is spilled, written back and restarted at random. After each message
 * they must agree, and both must pass a {@link BoardAudit}.
 */
final class MixedRun {
  static final long KEEP_MILLIS = 1_000_000;

  private static final List<String> WORKERS = List.of("robot-1", "robot-2", "robot-3");
  private static final int MOST_TIMER_MESSAGES = 100_000;
  private static final int MOST_TRIES = 300;

  /** What one of the {@link MixedCommands} may do beyond the limits, once it has begun. */
  private static final int MOST_FURTHER_WORK = 400;

  /** Each costs one, one more if it may be reopened, and four for the comparison of a repeat. */
  private static final int WORK_PER_NEW_TASK = 6;

  /** A command, with what its sender saw of its ids and locks. */
  private record Sent(MessageLite.Builder command, byte[] bytes) {}

  final TestBoard calm;
  final TestBoard harried;
  final long keepMillis;

  private final Dice dice;
  private final VerbTally tally;
  private final MixedCommands commands;
  private final List<TestBoard> both;
  private final AnswerChecks answers;
  private final int percentTimers;
  private final boolean doesLevelRise;
  private final LogVersion laterVersion;
  private final Queue<Sent> inFlight = new ArrayDeque<>();
  private final Map<Long, MessageLite.Builder> running = new HashMap<>();
  private final ReadEvents.Builder feed = ReadEvents.newBuilder().setLimit(1_000);

  MixedRun(long seed, VerbTally tally) {
    this.dice = new Dice(seed);
    this.tally = tally;
    laterVersion = seed % 3 == 0 ? LogVersion.V8 : LogVersion.CURRENT;
    EntryLimits limits =
        dice.chance(15)
            ? EntryLimits.DEFAULT
            : new EntryLimits(dice.below(3), dice.below(6), 1 + dice.below(dice.oneOf(12, 60)));
    keepMillis = dice.chance(25) ? dice.below(300) : KEEP_MILLIS;
    calm = new TestBoard(keepMillis, limits, Long.MAX_VALUE);
    harried = new TestBoard(keepMillis, limits, dice.chance(50) ? 0 : dice.below(60_000));
    harried.overrunBytes = dice.chance(30) ? 0 : harried.overrunBytes;
    both = List.of(calm, harried);
    LogVersion version = dice.chance(60) ? LogVersion.V7 : laterVersion;
    for (TestBoard board : both) {
      board.version = version;
      board.keepEventsMillis = KEEP_MILLIS;
      board.restart();
    }
    doesLevelRise = dice.chance(50);
    percentTimers = dice.oneOf(5, 15, 30);
    commands = new MixedCommands(dice, limits, /* padding= */ "");
    answers = new AnswerChecks(calm);
  }

  /** Has the rest of the run use lists of locks and capacities, at level 3 or later. */
  void shareLocks() {
    calm.version = harried.version = laterVersion;
    commands.shareLocks();
  }

  /** Likewise, for {@code on_cancelled} and {@code add_after}. */
  void changeOrders() {
    calm.version = harried.version = laterVersion;
    commands.changeOrders();
  }

  /** Leaves jobs and timers running. */
  void takeSteps(int steps) {
    for (int step = 0; step < steps; step++) {
      if (doesLevelRise && calm.board.hasJobs() && dice.chance(3)) {
        calm.version = harried.version = laterVersion;
      }
      calm.worker = harried.worker = dice.oneOf(WORKERS);
      dice.sometimes(80, this::beginEntry);
      takeStep();
    }
  }

  /** Holds each page of each tag's listings to the tasks, on both replicas. */
  void checkTagListings() {
    Map<List<Object>, Set<String>> expected = new HashMap<>();
    Set<String> tags = new TreeSet<>();
    BoardAudit.check(calm)
        .forEach(
            (id, task) -> {
              if (task.tag != null) {
                tags.add(task.tag.text());
                expected
                    .computeIfAbsent(
                        List.of(task.tag.text(), BoardAudit.stateOf(calm.board.tables(), task)),
                        _ -> new TreeSet<>())
                    .add(id);
              }
            });
    for (String tag : tags) {
      for (TaskState state : BoardAudit.UNFINISHED) {
        ListTasks.Builder listing = ListTasks.newBuilder().setTag(tag).setState(state);
        List<TaskInfo> listed = calm.list(listing.clone().setLimit(dice.oneOf(1, 3, 100)));
        expect(listed.equals(harried.list(listing)), "listings differ", tag);
        expect(
            listed.stream()
                .map(TaskInfo::getId)
                .sorted()
                .toList()
                .equals(List.copyOf(expected.getOrDefault(List.of(tag, state), Set.of()))),
            "wrong tasks are listed as " + state.name(),
            tag);
      }
    }
  }

  /** Gives the zone to another group, and purges it while the jobs and timers go on. */
  void splitOff() {
    ZoneSplit split =
        new ZoneSplit(1, new ZoneChoice(List.of(calm.zone), 0), /* isChild= */ false, 0);
    SplitHistory splits =
        new SplitHistory(
            ZoneSet.ALL.with(split),
            SplitCounters.NONE.withChild(new SplitCounters.Point(0, 0, calm.board.eventsEnd())));
    for (TestBoard board : both) {
      board.board.noteSplits(splits);
      board.board.beginPurge();
    }
    for (int sent = 0; calm.board.nextPurgeMillis() != Long.MAX_VALUE; sent++) {
      expect(sent < MOST_TIMER_MESSAGES, "the purge does not end", calm.zone);
      calm.writeBack();
      beginEntry();
      harried.board.noteSplits(splits);
      long millis = dice.below(50);
      for (TestBoard board : both) {
        board.nowMillis += millis;
        board.runTimers();
        CleanRowAudit.check(board.board.tables().room().cache());
      }
      expect(harried.board.eventDigest() == calm.board.eventDigest(), "events differ", calm.zone);
    }
    both.forEach(it -> expect(it.board.taskCount() == 0, "tasks are left", it.zone));
  }

  void finishJobs() {
    for (int sent = 0; calm.board.nextTimerMillis() == 0; sent++) {
      expect(sent < MOST_TIMER_MESSAGES, "jobs do not end", running);
      runTimers(0);
    }
    expect(running.isEmpty(), "an operation has no result", running);
  }

  private void takeStep() {
    if (dice.chance(percentTimers)) {
      runTimers(dice.below(50));
    } else if (!inFlight.isEmpty() && dice.chance(15)) {
      apply(inFlight.remove());
    } else if (dice.chance(2)) {
      both.forEach(it -> it.board.noteOpening(it.zone, it.worker, it.version));
      checkBoards();
    } else if (dice.chance(2)) {
      for (int left = dice.oneOf(2, 3); left > 0; left--) {
        beginEntry();
        apply(send(commands.bulkOperation()));
      }
    } else if (dice.below(300) == 0) {
      restore();
    } else if (dice.chance(10)) {
      inFlight.add(send(commands.next()));
    } else {
      apply(send(commands.next()));
    }
  }

  private void beginEntry() {
    switch (dice.below(20)) {
      case 0, 1 -> harried.restart();
      case 2, 3 -> harried.writeBack();
      case 4 -> {
        harried.draft(dice.below(20_000));
        harried.endWriteBack();
        dice.sometimes(50, harried::open);
      }
      case 5, 6 -> {
        CleanRowAudit.check(calm.board.tables().room().cache());
        calm.writeBack(); // So that it has clean rows for the next audit.
      }
      default -> {}
    }
    both.forEach(it -> it.board.beginEntry());
  }

  private Sent send(MessageLite.Builder command) {
    return new Sent(command, dice.oneOf(both).send(command));
  }

  private void apply(Sent sent) {
    if (tryToApply(sent)) {
      return;
    } else if (calm.version.isAtLeast(LogVersion.V9)
        && dice.chance(calm.board.hasJobs() ? 1 : 10)) {
      repeatUntilApplied(sent);
    } else {
      dice.sometimes(70, () -> inFlight.add(sent));
    }
  }

  /**
   * Timers come in between, at a pace at which every second try meets the alarms of kept locks. A
   * command may wait for jobs, so only the tries without any count.
   */
  private void repeatUntilApplied(Sent sent) {
    int tries = 0;
    int messages = 0;
    do {
      tries += calm.board.hasJobs() ? 0 : 1;
      expect(
          tries < MOST_TRIES && messages++ < MOST_TIMER_MESSAGES,
          "a repeated command does not end",
          sent.command());
      runTimers(KeptLocks.RECHECK_MILLIS / 2);
      beginEntry();
    } while (!tryToApply(sent));
  }

  /** Returns false if it was deferred. */
  private boolean tryToApply(Sent sent) {
    answers.before(sent.command());
    long workBefore = workDone();
    Reply reply = calm.applyInThisEntry(sent.bytes());
    expect(Objects.equals(harried.applyInThisEntry(sent.bytes()), reply), "replies differ", reply);
    checkWork(workBefore, sent.command());
    checkBoards();
    if (reply == null) {
      return false;
    } else if (reply.equals(TestBoard.RUNNING)) {
      running.put(calm.lastBegun, sent.command());
    } else {
      noteResult(sent.command(), reply);
    }
    return true;
  }

  private long workDone() {
    return calm.board.tables().budget().workDone();
  }

  private void checkWork(long workBefore, Object message) {
    long work = workDone() - workBefore;
    long tasks = message instanceof Enqueue.Builder enqueue ? enqueue.getTasksCount() : 0;
    expect(
        work <= 2L * calm.limits.workPerZone() + MOST_FURTHER_WORK + WORK_PER_NEW_TASK * tasks,
        "a message has done the work of " + work,
        message);
  }

  private void noteResult(MessageLite.Builder command, Reply reply) {
    answers.check(command, reply);
    commands.learn(reply);
    tally.note(command, reply);
  }

  private void runTimers(long millis) {
    for (TestBoard board : both) {
      board.ended.clear();
      board.nowMillis += millis;
      board.runTimers();
    }
    checkWork(0, "timers");
    expect(harried.ended.equals(calm.ended), "results differ", calm.ended);
    calm.ended.forEach(reply -> noteResult(running.remove(calm.lastEnded), reply));
    checkBoards();
  }

  private void restore() {
    long era = 1 + calm.board.lastTicket() / 1_000_000;
    both.forEach(board -> board.beginEra(era));
    while (calm.board.quarantine().isRenewingTokens()) {
      beginEntry();
      dice.sometimes(20, () -> apply(send(commands.bulkOperation())));
      runTimers(dice.below(50));
    }
    both.forEach(board -> board.board.resume(ZonePrefix.of("")));
    checkBoards();
    for (String worker : WORKERS) {
      WorkerInfo info = calm.board.worker(calm.zone, worker, 0);
      expect(harried.board.worker(calm.zone, worker, 0).equals(info), "tokens differ", info);
      info.getHeldList().forEach(commands::learn);
    }
  }

  private void checkBoards() {
    expect(harried.board.eventDigest() == calm.board.eventDigest(), "events differ", calm.zone);
    EventPage page;
    do {
      page = calm.read(feed).getEvents();
      page.getEventsList().forEach(commands::learn);
      page.getEventsList().forEach(answers::follow);
      feed.setAfter(page.getNext());
    } while (page.getMore());
    answers.checkTasks(BoardAudit.check(calm));
    BoardAudit.check(harried);
  }
}
