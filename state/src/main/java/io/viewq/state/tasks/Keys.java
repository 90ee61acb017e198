package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.List;

/** The key of every kind of row on the board. The tags are part of the disk format. */
final class Keys {
  static final Key LEDGER = Key.tagged(0x01).build();

  /** The counts of some kinds of row. */
  static final Key TASK_CENSUS = Key.tagged(0x07).build();

  static final Key PAGE_CENSUS = Key.tagged(0x08).build();
  static final Key HOLDER_CENSUS = Key.tagged(0x09).build();
  static final Key NOTICE_CENSUS = Key.tagged(0x0A).build();
  static final Key REOPENING_CENSUS = Key.tagged(0x0B).build();
  static final Key RANKING_CENSUS = Key.tagged(0x47).build();
  static final Key BRANCH_CENSUS = Key.tagged(0x51).build();
  static final Key JOB_CENSUS = Key.tagged(0x60).build();
  static final Key SURVEY_CENSUS = Key.tagged(0x5C).build();
  static final Key PENDING_LINKS_CENSUS = Key.tagged(0x68).build();

  static final Key ARCHIVE_HEAD = Key.tagged(0x0C).build();
  static final Key FINISHING_SPACE = Key.tagged(0x1F).build();
  static final Key LAST_LOCK_TICKET = Key.tagged(0x5A).build();
  static final Key QUARANTINE = Key.tagged(0x74).build();
  static final Key BULK_OPERATIONS = Key.tagged(0x64).build();

  /** The names under which some kinds of row are carried. */
  static final Key CARRIED_TASKS = Key.tagged(0x7C).number(1).build();

  static final Key CARRIED_PAGES = Key.tagged(0x7C).number(2).build();
  static final Key CARRIED_HOLDERS = Key.tagged(0x7C).number(3).build();
  static final Key CARRIED_QUEUES = Key.tagged(0x7C).number(4).build();
  static final Key CARRIED_RUNS = Key.tagged(0x7C).number(5).build();
  static final Key CARRIED_GAPS = Key.tagged(0x7C).number(6).build();

  /** The tags of the rows of two hash indexes. */
  static final int RUN_HASHES = 0x0D;

  static final int FINISHED_HASHES = 0x0E;

  /** The tag of the rows of the undo log. */
  static final int UNDO_LOG = 0x0F;

  /** The tag of the event log's rows. */
  static final int EVENTS = 0x18;

  static final int TASK = 0x10;
  static final int QUEUE = 0x20;
  static final int QUEUES_OF_ZONE = 0x21;
  static final int TAG = 0x65;

  private Keys() {}

  /** The index of the queues with tasks in a state that has a timer, by when the next ends. */
  static Key alarms(TaskState state) {
    return Key.tagged(0x02).number(state.getNumber()).build();
  }

  /** The same, for the alarms that a {@link Timetable} has postponed. */
  static Key postponedAlarms(TaskState state) {
    return Key.tagged(0x02).number(state.getNumber()).number(1).build();
  }

  /** The same, for those that it has suspended. */
  static Key suspendedAlarms(TaskState state) {
    return Key.tagged(0x02).number(state.getNumber()).number(2).build();
  }

  /** The same, for the {@linkplain Timetable#firstGraceEnd ends of graces}. */
  static Key graceEnds(TaskState state) {
    return Key.tagged(0x02).number(state.getNumber()).number(3).build();
  }

  /** The index of all zones' queues, in {@link ZoneOrder} and then by number. */
  static Key allQueues() {
    return Key.tagged(0x04).build();
  }

  /** The same, for those with overdue tasks, or those with dead ones. */
  static Key queuesWith(TaskState state) {
    return Key.tagged(0x05).number(state.getNumber()).build();
  }

  /** One of the {@link StepSurveys}. */
  static Key survey(int slot) {
    return Key.tagged(0x5D).number(slot).build();
  }

  static Key pendingLinks(Name zone) {
    return Key.tagged(0x69).text(zone.text()).build();
  }

  /** The index of the zones that have {@link PendingLinks}. */
  static Key pendingLinksInTurn() {
    return Key.tagged(0x6A).build();
  }

  static Key surveyPart(int slot, int part) {
    return Key.tagged(0x5E).number(slot).number(part).build();
  }

  /** The index of {@link OverdueEvents}. */
  static Key unrecordedOverdue() {
    return Key.tagged(0x19).build();
  }

  /** The index of {@link FormerZones}, in {@link ZoneOrder}. */
  static Key formerZones() {
    return Key.tagged(0x1A).build();
  }

  /** The index of forgotten queues, by the number of the first event after each was forgotten. */
  static Key formerZonesByEvent() {
    return Key.tagged(0x1B).build();
  }

  static Key task(String zone, String id) {
    return Key.of(TASK, zone, id);
  }

  static Key task(Name zone, String id) {
    return Key.of(TASK, zone, Name.of(id));
  }

  static boolean isOfTask(Key key) {
    return key.bytes()[0] == TASK;
  }

  /** A payload that is too large to be rewritten with its task. */
  static Key payload(long number) {
    return Key.tagged(0x17).number(number).build();
  }

  /** The same, as release 0.1.0 stored it. */
  static Key formerPayload(String zone, String id) {
    return Key.of(0x11, zone, id);
  }

  /** Takes the key that the task had while it was unfinished. */
  static Key finished(long generation, Key task) {
    return inGeneration(generation).fieldsOf(task).build();
  }

  /** A finished task's large result. No name is empty, so this is no other task's key. */
  static Key resultOf(Key finished) {
    return Key.tagged(0x12).fieldsOf(finished).text("").build();
  }

  /** Sorts before the generation's finished tasks and after all earlier ones. */
  static Key generationStart(long generation) {
    return inGeneration(generation).build();
  }

  private static Key.Builder inGeneration(long generation) {
    return Key.tagged(0x12).number(generation);
  }

  static Key run(long number) {
    return Key.tagged(0x13).number(number).build();
  }

  static Key gapsOf(Key run) {
    return Key.tagged(0x14).fieldsOf(run).build();
  }

  /** A page of {@link RunNumbers}. */
  static Key liveRuns(long page) {
    return Key.tagged(0x15).number(page).build();
  }

  /** A block of the {@link Archive}. */
  static Key archived(long number) {
    return Key.tagged(0x16).number(number).build();
  }

  static Key queue(String zone, String name) {
    return Key.of(QUEUE, zone, name);
  }

  static Key queue(Name zone, Name name) {
    return Key.of(QUEUE, zone, name);
  }

  static boolean isOfQueue(Key key) {
    return key.bytes()[0] == QUEUE;
  }

  /** The index of a zone's queues, by number. */
  static Key queuesOf(Name zone) {
    return Key.tagged(QUEUES_OF_ZONE).text(zone).build();
  }

  /** The index of the ready and delayed tasks that a queue offers to claims, in claim order. */
  static Key offered(long queue) {
    return Key.tagged(0x22).number(queue).build();
  }

  /** The index of a queue's other ready and delayed tasks, in claim order. */
  static Key blocked(long queue) {
    return Key.tagged(0x23).number(queue).build();
  }

  /**
   * The index of a queue's delayed or held tasks by when they are due, or its dead or blocked by
   * ticket.
   */
  static Key inState(long queue, TaskState state) {
    return Key.tagged(0x24).number(queue).number(state.getNumber()).build();
  }

  /** The index of the {@linkplain LockQueue.Front notices} of a queue's lanes, in claim order. */
  static Key notices(long queue) {
    return Key.tagged(0x25).number(queue).build();
  }

  /** The index of a queue's {@link Runs}, by their starts. */
  static Key runsOf(long queue) {
    return Key.tagged(0x26).number(queue).build();
  }

  /** The same, for its joint runs. */
  static Key jointRunsOf(long queue) {
    return Key.tagged(0x27).number(queue).build();
  }

  /** A queue's {@link ImportLabels}. */
  static Key labelsOf(long queue) {
    return Key.tagged(0x28).number(queue).build();
  }

  /** The index of the alarms of {@link EarlierSteps}. */
  static Key stepsAlarms() {
    return Key.tagged(0x29).build();
  }

  /** The index of a worker's tasks, by token. */
  static Key heldBy(Name zone, Name worker) {
    return Key.of(0x30, zone, worker);
  }

  /** The index of a zone's held tasks, by token. */
  static Key heldIn(Name zone) {
    return Key.tagged(0x31).text(zone).build();
  }

  /** The index of a queue's crash-looping tasks, by token. */
  static Key crashLooping(long queue) {
    return Key.tagged(0x70).number(queue).build();
  }

  /** Like {@link #queuesWith}, for the queues that have any. */
  static Key queuesWithCrashLoops() {
    return Key.tagged(0x71).build();
  }

  /** The index of the spans of tickets that a worker's {@link Resumption}s have yet to count. */
  static Key resumptions(String zone, String worker) {
    return Key.of(0x72, zone, worker);
  }

  /** The index of the blocked tasks that wait for one task, by ticket: see {@link Dependants}. */
  static Key dependants(long number) {
    return Key.tagged(0x73).number(number).build();
  }

  static Key lockRow(Name zone, Name lock) {
    return Key.of(0x40, zone, lock);
  }

  /** The index of the tasks in a lock's {@link LockLanes} that need no other lock. */
  static Key lanes(Name zone, Name lock) {
    return Key.of(0x41, zone, lock);
  }

  /** The index of the queues that offer none of a held or reopening lock's tasks, by number. */
  static Key parkedLanes(Name zone, Name lock) {
    return Key.of(0x42, zone, lock);
  }

  /** When a lane gave its {@linkplain LockQueue.Front notice}, if it has one. */
  static Key noticeTime(long queue, Name lock) {
    return Key.tagged(0x43).number(queue).text(lock).build();
  }

  /** The row of one of the {@link ReopeningLocks}. */
  static Key reopening(Name zone, Name lock) {
    return Key.of(0x44, zone, lock);
  }

  /** The index of them all, by the token with which each was last held. */
  static Key allReopening() {
    return Key.tagged(0x45).build();
  }

  /** The same, for one zone. */
  static Key reopeningIn(Name zone) {
    return Key.tagged(0x46).text(zone).build();
  }

  /** How far a lock's {@linkplain LockUrgency ranking} is filled. Takes the key of its lanes. */
  static Key unrankedFrom(Key lanes) {
    return Key.tagged(0x48).fieldsOf(lanes).build();
  }

  /** That index, in claim order. Each entry points to the {@link #setAside} of its queue. */
  static Key ranking(Key lanes) {
    return Key.tagged(0x49).fieldsOf(lanes).build();
  }

  /** The index of the entries that a pause keeps out of rankings. Each points to its ranking. */
  static Key setAside(long queue) {
    return Key.tagged(0x4A).number(queue).build();
  }

  /** The index of those of a zone whose queues have been unpaused, by the queue's number. */
  static Key toPutBack(Name zone) {
    return Key.tagged(0x4B).text(zone).build();
  }

  /** The index of a queue's {@link FormerPlaces}. */
  static Key formerPlaces(long queue) {
    return Key.tagged(0x4E).number(queue).build();
  }

  /** The index of the blocked tasks that will need a lock, by ticket. It begins with level 2. */
  static Key blockedWith(Name zone, Name lock) {
    return Key.of(0x4C, zone, lock);
  }

  /** The index of the tasks that hold a lock, but for the one in its {@link LockRow}, by token. */
  static Key laterHolders(Name zone, Name lock) {
    return Key.of(0x52, zone, lock);
  }

  /** The index of a lock's ready and delayed tasks that need others too: see {@link LockRow}. */
  static Key wanting(Name zone, Name lock) {
    return Key.of(0x53, zone, lock);
  }

  /** The index of those that are in its {@link LockLanes}. */
  static Key jointLanes(Name zone, Name lock) {
    return Key.of(0x5B, zone, lock);
  }

  /** The index of one of the {@link LockBranches}, in claim order. */
  static Key branch(long queue, List<Name> path) {
    Key.Builder key = Key.tagged(0x54).number(queue);
    path.forEach(key::text);
    return key.build();
  }

  /** The index of the branches that are parked at a lock, by ticket. */
  static Key parkedBranches(Name zone, Name lock) {
    return Key.of(0x55, zone, lock);
  }

  /** The row of a branch that is parked. */
  static Key parkedMark(Key branch) {
    return branch.withTag(0x56);
  }

  /** The index of the locks whose capacity is not the default, in {@link ZoneOrder}. */
  static Key capacities() {
    return Key.tagged(0x57).build();
  }

  /** The index of {@link LockAlarms}. */
  static Key lockAlarms() {
    return Key.tagged(0x58).build();
  }

  /** The index of a zone's {@link KeptLocks}, by their alarms. */
  static Key keptIn(Name zone) {
    return Key.tagged(0x59).text(zone).build();
  }

  /** A {@link Job}, under the number of its next turn. */
  static Key job(long turn) {
    return Key.tagged(0x61).number(turn).build();
  }

  /** The index of all jobs, by that number. */
  static Key jobsInTurn() {
    return Key.tagged(0x62).build();
  }

  /** The index of the alarms of {@link Forgetting}. */
  static Key idleAlarms() {
    return Key.tagged(0x63).build();
  }

  static Key tag(Name zone, String name) {
    return Key.of(TAG, zone, Name.of(name));
  }

  static boolean isOfTag(Key key) {
    return key.bytes()[0] == TAG;
  }

  /** The {@link StateIndex} of a tag's unfinished tasks. */
  static Key tagged(long tag) {
    return Key.tagged(0x66).number(tag).build();
  }

  /** That of the tasks which a recall {@linkplain BulkOperation#spared spares}. */
  static Key spared(long recall) {
    return Key.tagged(0x67).number(recall).build();
  }

  /** An index page other than a root. */
  static Key page(long number) {
    return Key.tagged(0x50).number(number).build();
  }
}
