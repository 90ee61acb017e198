package io.viewq.state.tasks;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.SharedNames;
import io.viewq.rows.Slot;
import org.jspecify.annotations.Nullable;

/** A queue's row: its settings and counts. */
final class TaskQueue extends Slot {

  static final QueueSettings DEFAULT_SETTINGS =
      QueueSettings.newBuilder()
          .setLeaseMs(300_000)
          .setMaxAttempts(25)
          .setOnOverdue(OnOverdue.HOLD)
          .setBackoffMs(0)
          .setMaxBackoffMs(3_600_000)
          .build();

  static final long NEVER_ATTENDED = -1;

  final Name zone;
  final Name name;

  /** Unique in the group; it stands for the queue in indexes. */
  final long number;

  /** The keys of the indexes that nearly every operation uses, built once. */
  final Key offeredIndex;

  final Key blockedIndex;
  final Key runsIndex;
  final Key zonesHeldIndex;
  private final Key claimedIndex;

  QueueSettings settings = DEFAULT_SETTINGS;

  /** Whether it is paused only because a release before 0.5.0 restored its cluster. */
  boolean pausedByRestore;

  /** How many tasks are {@link Keys#offered}, or in {@link Runs}. */
  long offered;

  /** How many of its held tasks have {@link Task#isCrashLooping}. */
  long crashLooping;

  /**
   * How many {@link FormerPlaces} it has, and the event of the last that it dropped early, or 0.
   */
  long formerPlaces;

  long lastDroppedUpdate;

  /** How many unfinished tasks have it as their {@link Task#firstQueue}. */
  long movedAway;

  /** How many of its ready and delayed tasks have several locks. */
  long withSeveralLocks;

  /** When a claim last reached it while it had such a task: see {@link KeptLocks}. */
  long attendedAtMillis = NEVER_ATTENDED;

  @Nullable Rank attendanceAlarm;

  /** Not stored: the first of its runs, if {@link RunRows} knows it. */
  @Nullable IndexEntry firstRun;

  /** Not stored: some of its open runs, which {@link RunRows} finds sooner here than in its map. */
  final @Nullable Run[] openRuns = new Run[8];

  final ReadAhead readAhead = new ReadAhead();
  final Idleness idleness = new Idleness();
  final ArrivalTimes inflow = new ArrivalTimes();

  // How far it has got in each Timetable.
  private long delaysPassedMillis;
  private long leasesPassedMillis;

  /** Rows, by the state's number less one. The overdue are counted among the claimed too. */
  private final long[] counts = new long[TaskState.BLOCKED_VALUE];

  TaskQueue(Key key, SharedNames names, long number) {
    super(key);
    Key.Reader fields = key.fields();
    this.zone = names.of(fields.text());
    this.name = fields.name();
    this.number = number;
    this.offeredIndex = Keys.offered(number);
    this.blockedIndex = Keys.blocked(number);
    this.runsIndex = Keys.runsOf(number);
    this.zonesHeldIndex = Keys.heldIn(zone);
    this.claimedIndex = Keys.inState(number, TaskState.CLAIMED);
  }

  /** Returns the key of the index of its tasks whose rows are delayed, claimed, dead or blocked. */
  Key indexOf(TaskState state) {
    return state == TaskState.CLAIMED ? claimedIndex : Keys.inState(number, state);
  }

  /** Whether a claim that is waiting for it should show itself, though it may find no task. */
  boolean awaitsClaim() {
    return withSeveralLocks > 0 && attendanceAlarm == null && !settings.getPaused();
  }

  /** Returns its place in an index of all zones' queues. */
  Rank rankAmongAll() {
    return ZoneOrder.rank(zone.text(), number);
  }

  /** Changes the settings that the command names. */
  void configure(Configure command) {
    QueueSettings.Builder changed = settings.toBuilder();
    if (command.hasPaused() && (pausedByRestore || !command.getIfPausedByRestore())) {
      changed.setPaused(command.getPaused());
      pausedByRestore = false;
    }
    if (command.hasLeaseMs()) {
      changed.setLeaseMs(command.getLeaseMs());
    }
    if (command.hasMaxAttempts()) {
      changed.setMaxAttempts(command.getMaxAttempts());
    }
    if (command.hasOnOverdue()) {
      changed.setOnOverdue(command.getOnOverdue());
    }
    if (command.hasBackoffMs()) {
      changed.setBackoffMs(command.getBackoffMs());
    }
    if (command.hasMaxBackoffMs()) {
      changed.setMaxBackoffMs(command.getMaxBackoffMs());
    }
    if (command.getRequeueGraceMs() == Limits.EXACT_INTEGER) {
      changed.clearRequeueGraceMs();
    } else if (command.hasRequeueGraceMs()) {
      changed.setRequeueGraceMs(command.getRequeueGraceMs());
    }
    settings = changed.build();
  }

  /**
   * Whether it requeues a lapsed task within a set time, whatever its holder may be waiting for.
   */
  boolean limitsGrace() {
    return settings.hasRequeueGraceMs() && settings.getOnOverdue() == OnOverdue.REQUEUE;
  }

  /** Returns the delay after that many attempts, which are at least one. */
  long backoffMillis(int countedAttempts) {
    long first = settings.getBackoffMs();
    // Further doublings would overflow, and these already pass any maximum.
    int doublings = Math.min(countedAttempts, Long.numberOfLeadingZeros(first)) - 1;
    return Math.min(first << doublings, settings.getMaxBackoffMs());
  }

  void addToCount(TaskState state, long change) {
    counts[state.getNumber() - 1] += change;
  }

  long count(TaskState state) {
    return counts[state.getNumber() - 1];
  }

  /**
   * Whether it has no unfinished task, and the default settings. Tasks that have been moved away
   * count, since its {@link ImportLabels} must outlast them.
   */
  boolean isIdle() {
    return unfinished() == 0 && movedAway == 0 && settings.equals(DEFAULT_SETTINGS);
  }

  /** Whether that state's count is part of {@link #unfinished}. The overdue count as claimed. */
  static boolean addsToUnfinished(TaskState state) {
    return state != TaskState.OVERDUE
        && state != TaskState.COMPLETED
        && state != TaskState.CANCELLED;
  }

  long unfinished() {
    long unfinished =
        -count(TaskState.OVERDUE) - count(TaskState.COMPLETED) - count(TaskState.CANCELLED);
    for (long count : counts) {
      unfinished += count;
    }
    return unfinished;
  }

  long passedMillis(TaskState timed) {
    return timed == TaskState.DELAYED ? delaysPassedMillis : leasesPassedMillis;
  }

  void pass(TaskState timed, long millis) {
    if (timed == TaskState.DELAYED) {
      delaysPassedMillis = millis;
    } else {
      leasesPassedMillis = millis;
    }
  }

  /** Takes one of its held tasks. */
  boolean isOverdue(Task task) {
    return task.dueMillis <= leasesPassedMillis;
  }

  QueueInfo.Builder describeSettings() {
    return QueueInfo.newBuilder()
        .setQueue(name.text())
        .setSettings(settings)
        .setPausedByRestore(pausedByRestore);
  }

  record Codec(SharedNames names) implements RowCodec<TaskQueue> {
    @Override
    public void write(TaskQueue queue, RowWriter out) {
      out.unsigned(queue.number)
          .flag(queue.settings.getPaused())
          .unsigned(queue.settings.getLeaseMs())
          .unsigned(queue.settings.getMaxAttempts())
          .unsigned(queue.settings.getOnOverdueValue())
          .flag(queue.pausedByRestore)
          .unsigned(queue.offered)
          .unsigned(queue.delaysPassedMillis)
          .unsigned(queue.leasesPassedMillis);
      for (int i = 0; i < TaskState.CANCELLED_VALUE; i++) {
        out.unsigned(queue.counts[i]);
      }
      queue.idleness.write(out);
      out.unsigned(queue.settings.getBackoffMs()).unsigned(queue.settings.getMaxBackoffMs());
      out.unsigned(queue.crashLooping).unsigned(queue.count(TaskState.BLOCKED));
      // Each of the remaining parts is written if it, or a later one, has anything to say.
      boolean hasGrace = queue.settings.hasRequeueGraceMs();
      boolean hasAttendance =
          hasGrace || queue.withSeveralLocks != 0 || queue.attendedAtMillis != NEVER_ATTENDED;
      if (queue.formerPlaces == 0 && queue.movedAway == 0 && !hasAttendance) {
        queue.inflow.write(out);
      } else {
        queue
            .inflow
            .writeEvenIfNone(out)
            .unsigned(queue.formerPlaces)
            .unsigned(queue.lastDroppedUpdate);
      }
      if (queue.movedAway != 0 || hasAttendance) {
        out.unsigned(queue.movedAway);
      }
      if (hasAttendance) {
        out.unsigned(queue.withSeveralLocks).signed(queue.attendedAtMillis);
        LockAlarms.write(queue.attendanceAlarm, out);
      }
      if (hasGrace) {
        out.unsigned(queue.settings.getRequeueGraceMs());
      }
    }

    @Override
    public TaskQueue read(Key key, RowReader in) {
      TaskQueue queue = new TaskQueue(key, names, in.unsigned());
      queue.settings =
          DEFAULT_SETTINGS.toBuilder()
              .setPaused(in.flag())
              .setLeaseMs(in.unsigned())
              .setMaxAttempts(in.unsignedInt())
              .setOnOverdueValue(in.unsignedInt())
              .build();
      queue.pausedByRestore = in.flag();
      queue.offered = in.unsigned();
      queue.delaysPassedMillis = in.unsigned();
      queue.leasesPassedMillis = in.unsigned();
      for (int i = 0; i < TaskState.CANCELLED_VALUE; i++) {
        queue.counts[i] = in.unsigned();
      }
      if (in.hasMore()) { // Since release 0.3.0.
        queue.idleness.read(in);
        queue.settings =
            queue.settings.toBuilder()
                .setBackoffMs(in.unsigned())
                .setMaxBackoffMs(in.unsigned())
                .build();
        queue.crashLooping = in.unsigned();
        queue.addToCount(TaskState.BLOCKED, in.unsigned());
        queue.inflow.read(in);
      }
      if (in.hasMore()) {
        queue.formerPlaces = in.unsigned();
        queue.lastDroppedUpdate = in.unsigned();
      }
      queue.movedAway = in.hasMore() ? in.unsigned() : 0;
      if (in.hasMore()) {
        queue.withSeveralLocks = in.unsigned();
        queue.attendedAtMillis = in.signed();
        queue.attendanceAlarm = LockAlarms.read(in);
      }
      if (in.hasMore()) {
        queue.settings = queue.settings.toBuilder().setRequeueGraceMs(in.unsigned()).build();
      }
      if (queue.settings.equals(DEFAULT_SETTINGS)) {
        queue.settings =
            DEFAULT_SETTINGS; // Every claim reads them, and all queues can share these.
      }
      return queue;
    }

    @Override
    public int heapBytes(TaskQueue queue) {
      return 856 + 3 * queue.zone.length() + 2 * queue.name.length();
    }
  }
}
