package io.viewq.simulator.check;

import static io.viewq.simulator.check.Forgery.A;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Configured;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueList;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each checker of what clients see accepts a history up to its one wrong step. */
final class ServiceCheckersTest {
  private static OpenSession.Builder open(String key) {
    return OpenSession.newBuilder().setWorker("robot").setKey(key);
  }

  private static Request.Builder opening(OpenSession.Builder open) {
    return Request.newBuilder().setOpenSession(open);
  }

  private static Reply.Builder opened(String session) {
    return Reply.newBuilder().setSessionOpened(SessionOpened.newBuilder().setSession(session));
  }

  private static final long WINDOW_MILLIS = 10_000;
  private static final long LEASE_MILLIS = 1_000;

  @Test
  void aLostEnqueue() {
    Forgery run = new Forgery(ExactlyOnceChecker::new);
    run.apply(enqueue(), enqueued());
    countReady(run, 1);
    run.finish();
    countReady(run, 0);
    run.assertBreaks("was lost", run::finish);
  }

  @Test
  void aDoubledEnqueue() {
    Forgery run = new Forgery(ExactlyOnceChecker::new);
    run.apply(enqueue(), enqueued());
    countReady(run, 2);
    run.assertBreaks("applied twice", run::finish);
  }

  @Test
  void aRefusedCopyThatWasApplied() {
    Forgery run = new Forgery(ExactlyOnceChecker::new);
    Attempt refused = run.ask(enqueue());
    run.refuse(refused, ErrorCode.NO_QUORUM);
    run.deliver(A, run.multicast(A));
    run.answer(run.askAgain(refused.operation()), enqueued());
    run.assertBreaks("a refused copy was applied", run::finish);
  }

  @Test
  void aRetryWithAnotherResult() {
    Forgery run = new Forgery(history -> new RetryChecker(history, WINDOW_MILLIS));
    Operation claim = run.apply(claim(), claimed("x", 1));
    run.answer(run.askAgain(claim), claimed("x", 1).setReplayed(true).addRevoked("x"));
    run.assertBreaks("another result", () -> run.answer(run.askAgain(claim), claimed("y", 1)));
  }

  @Test
  void aResultForgottenInsideTheWindow() {
    Forgery run = new Forgery(history -> new RetryChecker(history, WINDOW_MILLIS));
    Operation claim = run.apply(claim(), claimed("x", 1));
    run.nowMillis = WINDOW_MILLIS - 100;
    Runnable expire = () -> run.refuse(run.askAgain(claim), ErrorCode.OPERATION_EXPIRED);
    run.assertBreaks("expired early", expire);
    run.nowMillis = WINDOW_MILLIS;
    expire.run();
  }

  @Test
  void aResultGivenLongAfterTheWindow() {
    Forgery run = new Forgery(history -> new RetryChecker(history, WINDOW_MILLIS));
    Operation claim = run.apply(claim(), claimed("x", 1));
    run.nowMillis = WINDOW_MILLIS + 3_000;
    run.deliver(A, run.multicast(A));
    Answered late = new Answered(run.askAgain(claim), claimed("x", 1).setPosition(2).build());
    run.assertBreaks("after the window", () -> run.see(late));
  }

  @Test
  void anAbortedOperationThatIsAppliedAfterAll() {
    Forgery run = new Forgery(history -> new RetryChecker(history, WINDOW_MILLIS));
    Attempt original = run.ask(claim());
    run.refuse(run.askAgain(original.operation()), ErrorCode.OPERATION_ABORTED);
    run.assertBreaks("ruled out", () -> run.answer(original, claimed("x", 1)));
  }

  @Test
  void aReadFromThePast() {
    Forgery run = new Forgery(NoGoingBackChecker::new);
    run.apply(enqueue(), enqueued());
    Answered stale = new Answered(run.ask(getTask()), task(TaskState.READY).setPosition(1).build());
    run.assertBreaks("from the past", () -> run.see(stale));
  }

  @Test
  void anAcknowledgedTaskThatIsNotFound() {
    Forgery run = new Forgery(NoGoingBackChecker::new);
    run.apply(enqueue(), enqueued());
    run.answer(run.ask(getTask()), Replies.failure(ErrorCode.TASK_NOT_FOUND, "").toBuilder());
    run.assertBreaks("a task disappeared", run::finish);
  }

  @Test
  void aPipelineOutOfOrder() {
    Forgery run = new Forgery(NoGoingBackChecker::new);
    run.apply(claim().setSeq(2).setAfter(1), claimed("x", 1));
    run.apply(enqueue().setSeq(1), enqueued());
    run.assertBreaks("after its successor", run::finish);
  }

  @Test
  void aHeldTaskHandedOutAgain() {
    Forgery run = new Forgery(SingleHolderChecker::new);
    run.apply(claim(), claimed("x", 1));
    run.apply(
        Write.newBuilder().setRelease(Release.newBuilder().setTask("x")),
        Reply.newBuilder().setChanged(Changed.newBuilder().setState(TaskState.READY)));
    run.apply(claim(), claimed("x", 2));
    run.finish();

    Forgery unreleased = new Forgery(SingleHolderChecker::new);
    unreleased.apply(claim(), claimed("x", 1));
    unreleased.apply(claim(), claimed("x", 2));
    unreleased.assertBreaks("a held task was handed out again", unreleased::finish);
  }

  @Test
  void aReleaseOfManyEndsAHoldAtTheNextClaimsPositionButNoLater() {
    claimedAgainAndReleasedAfter(0).finish();

    Forgery late = claimedAgainAndReleasedAfter(1);
    late.assertBreaks("a held task was handed out again", late::finish);
  }

  private static Forgery claimedAgainAndReleasedAfter(int positions) {
    Forgery run = new Forgery(SingleHolderChecker::new);
    run.apply(claim(), claimed("x", 1));
    Release.Builder many =
        Release.newBuilder().setReason("shift").setWhere(Where.newBuilder().setTag("wave"));
    String zone = run.ask(Write.newBuilder().setRelease(many)).operation().request().getZone();
    run.apply(claim(), claimed("x", 2));
    Event.Builder released =
        Event.newBuilder().setZone(zone).setTask("x").setWorker("w").setReason("shift");
    released.setPosition(run.history.reachedBy(A).position() + positions);
    run.answer(
        run.ask(Request.newBuilder().setReadEvents(ReadEvents.getDefaultInstance())),
        Reply.newBuilder().setEvents(EventPage.newBuilder().addEvents(released)));
    return run;
  }

  @Test
  void twoHoldersOfOnePallet() {
    Forgery run = new Forgery(SingleHolderChecker::new);
    run.apply(claim(), claimed("x", 1));
    run.apply(claim(), claimed("y", 2));
    run.assertBreaks("share a lock", run::finish);
  }

  @Test
  void threeHoldersOfAnAisleForTwo() {
    holdersOfAnAisleForTwo(2).finish();
    Forgery crowded = holdersOfAnAisleForTwo(3);
    crowded.assertBreaks("than its capacity", crowded::finish);
  }

  private static Forgery holdersOfAnAisleForTwo(int holders) {
    Forgery run = new Forgery(SingleHolderChecker::new);
    run.apply(
        Write.newBuilder().setConfigure(Configure.newBuilder().setLock("aisle").setCapacity(2)),
        Reply.newBuilder().setConfigured(Configured.newBuilder().setLock("aisle").setCapacity(2)));
    for (int token = 1; token <= holders; token++) {
      ClaimedTask.Builder task = ClaimedTask.newBuilder().setId("t" + token).setToken(token);
      task.setLock("p" + token).addLocks("p" + token).addLocks("aisle");
      run.apply(claim(), Reply.newBuilder().setClaims(Claims.newBuilder().addTasks(task)));
    }
    return run;
  }

  @Test
  void aLeaseThatEndsEarly() {
    Forgery run = new Forgery(DeadlineChecker::new);
    run.apply(claim(), claimed("x", 1));
    run.nowMillis = LEASE_MILLIS - 100;
    run.deliver(A, run.multicast(A));
    run.answer(run.ask(getTask()), task(TaskState.OVERDUE));
    run.assertBreaks("ended early", run::finish);
  }

  @Test
  void aLeaseThatGetsNoGrace() {
    Forgery run = new Forgery(LeaseChecker::new);
    run.apply(claim(), claimed("x", 1));
    run.nowMillis = 12_000;
    run.deliver(A, run.multicast(A));
    run.answer(run.ask(getTask()), task(TaskState.CLAIMED));
    run.assertBreaks(
        "without its grace", () -> run.answer(run.ask(getTask()), task(TaskState.OVERDUE)));
  }

  @Test
  void aLeaseThatGrows() {
    Forgery run = new Forgery(LeaseChecker::new);
    run.apply(claim(), claimed("x", 1));
    showLease(run, 9_000);
    showLease(run, 2_000);
    showLease(run, 2_100);
    run.assertBreaks("a lease grew", () -> showLease(run, 9_000));
  }

  @Test
  void aWriteThatGetsItsPlaceLongAfterItArrived() {
    Forgery run = new Forgery(LateCopyChecker::new);
    Attempt placedInTime = run.ask(enqueue());
    Attempt retried = run.ask(enqueue());
    Attempt givenUp = run.ask(enqueue());
    run.nowMillis = 4_000;
    run.sync(A, 2);
    run.nowMillis = 4_001;
    run.deliver(A, run.multicast(A));
    run.answer(placedInTime, enqueued());
    run.askAgain(retried.operation());
    run.deliver(A, run.multicast(A));
    run.answer(retried, enqueued());
    run.finish();
    run.deliver(A, run.multicast(A));
    run.answer(givenUp, enqueued());
    run.assertBreaks("long after", run::finish);
  }

  @Test
  void anOlderOpeningThatEndsASession() {
    Forgery run = new Forgery(OpeningChecker::new);
    for (String session : List.of("s-1", "s-2")) {
      run.nowMillis += 1_000;
      run.answer(run.ask(opening(open(session))), opened(session));
    }
    run.refuse(run.ask(claim().setSession("s-1")), ErrorCode.SESSION_SUPERSEDED);
    run.assertBreaks(
        "an older opening",
        () -> run.refuse(run.ask(claim().setSession("s-2")), ErrorCode.SESSION_SUPERSEDED));
  }

  @Test
  void anOpeningThatNamesAGenerationIsNoNewerForArrivingLate() {
    Forgery run = new Forgery(OpeningChecker::new);
    Attempt givenUp = run.ask(opening(open("given up").setReplaces(0)));
    run.nowMillis += 1;
    run.answer(run.ask(opening(open("newer").setReplaces(0))), opened("s-1"));
    Attempt late = run.askAgain(givenUp.operation());

    run.assertBreaks(
        "an older opening",
        () -> run.refuse(run.ask(claim().setSession("s-1")), ErrorCode.SESSION_SUPERSEDED));
    run.assertBreaks("than it named", () -> run.answer(late, opened("s-2")));
  }

  @Test
  void anOutdatedGeneration() {
    Forgery run = new Forgery(OpeningChecker::new);
    Request.Builder read =
        Request.newBuilder().setGetWorker(GetWorker.newBuilder().setWorker("robot"));
    Reply.Builder none = Reply.newBuilder().setWorker(WorkerInfo.getDefaultInstance());
    Attempt concurrent = run.ask(read);
    run.answer(run.ask(opening(open("k"))), opened("s-1"));
    run.answer(concurrent, none);
    run.assertBreaks("outdated generation", () -> run.answer(run.ask(read), none));
  }

  @Test
  void aDelayThatEndsEarly() {
    Forgery run = new Forgery(DeadlineChecker::new);
    run.apply(enqueueDelayed(500), enqueued());
    run.nowMillis = 400;
    run.apply(claim(), claimed("x", 1));
    run.assertBreaks("ended early", run::finish);
  }

  @Test
  void twoStatesAtOnePosition() {
    Forgery run = new Forgery(ConvergenceChecker::new);
    run.answer(run.ask(getTask()), task(TaskState.READY));
    run.answer(run.ask(getTask()), task(TaskState.READY));
    run.assertBreaks(
        "different states", () -> run.answer(run.ask(getTask()), task(TaskState.DEAD)));
  }

  private static void showLease(Forgery run, long millis) {
    run.nowMillis++;
    ClaimedTask.Builder held = ClaimedTask.newBuilder().setId("x").setToken(1).setLeaseMs(millis);
    run.answer(
        run.ask(Request.newBuilder().setGetWorker(GetWorker.getDefaultInstance())),
        Reply.newBuilder().setWorker(WorkerInfo.newBuilder().addHeld(held)));
  }

  private static void countReady(Forgery run, int ready) {
    QueueInfo.Builder queue = QueueInfo.newBuilder().setQueue(Queues.PICK).setReady(ready);
    run.answer(
        run.ask(Request.newBuilder().setListQueues(ListQueues.getDefaultInstance())),
        Reply.newBuilder().setQueues(QueueList.newBuilder().addQueues(queue)));
  }

  private static Write.Builder enqueue() {
    return enqueueDelayed(0);
  }

  private static Write.Builder enqueueDelayed(long millis) {
    NewTask.Builder task = NewTask.newBuilder().setId("x").setDelayMs(millis);
    return Write.newBuilder().setEnqueue(Enqueue.newBuilder().addTasks(task));
  }

  private static Reply.Builder enqueued() {
    EnqueuedTask.Builder task = EnqueuedTask.newBuilder().setId("x").setCreated(true);
    return Reply.newBuilder().setEnqueued(Enqueued.newBuilder().addTasks(task));
  }

  private static Write.Builder claim() {
    return Write.newBuilder().setClaim(Claim.newBuilder().addQueues(Queues.PICK));
  }

  private static Reply.Builder claimed(String id, long token) {
    ClaimedTask.Builder task =
        ClaimedTask.newBuilder()
            .setId(id)
            .setToken(token)
            .setLeaseMs(LEASE_MILLIS)
            .setLock("pallet");
    return Reply.newBuilder().setClaims(Claims.newBuilder().addTasks(task));
  }

  private static Request.Builder getTask() {
    return Request.newBuilder().setGetTask(GetTask.newBuilder().setTask("x"));
  }

  private static Reply.Builder task(TaskState state) {
    return Reply.newBuilder().setTask(TaskInfo.newBuilder().setId("x").setState(state));
  }
}
