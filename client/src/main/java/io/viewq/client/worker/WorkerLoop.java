package io.viewq.client.worker;

import static io.viewq.client.worker.LeaseClock.NEVER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.client.Call;
import io.viewq.client.Session;
import io.viewq.client.TaskException;
import io.viewq.client.ViewqException;
import io.viewq.client.io.SleepClock;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Requeue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;

/**
 * Decides all that a worker does, on one thread that never waits for a node or a handler. Those
 * post what follows from their ends, so at most a few posts wait for each held task.
 */
final class WorkerLoop {
  static final long STOP_PATIENCE_MILLIS = 2_000;

  private static final Duration CLAIM_WAIT = Duration.ofSeconds(50);
  private static final long RETRY_MILLIS = 250;

  /** A recovery can give it a task back, and nothing tells it so. */
  private static final int HEARTBEATS_PER_CHECK = 25;

  /** A full disk refuses a report that also claims, or has a long reason. */
  private static final long PLAIN_REPORT_AFTER_MILLIS = 1_000;

  // After a crash. A broken device must not use up every task's attempts.
  private static final long FIRST_REST_MILLIS = 50;
  private static final long LONGEST_REST_MILLIS = 10_000;

  /** A wait does not count the time for which the device sleeps. */
  private static final long LONGEST_NAP_MILLIS = 1_000;

  /** After these, no copy of the operation can be applied, so a read shows what it has done. */
  private static final Set<ErrorCode> PASSING =
      EnumSet.of(
          ErrorCode.OPERATION_EXPIRED,
          ErrorCode.SESSION_EXPIRED,
          ErrorCode.OPERATION_ABORTED,
          ErrorCode.OVERLOADED);

  final CountDownLatch returned = new CountDownLatch(1);
  volatile @Nullable RuntimeException failure;
  volatile boolean hasEnded;
  volatile boolean hasLeftTasks;

  private final Plan plan;
  private final LeaseClock clock = new LeaseClock(SleepClock.DEVICE::sleptMillis);
  private final BlockingQueue<Runnable> posted = new LinkedBlockingQueue<>();
  private final ExecutorService threads = Executors.newCachedThreadPool(WorkerLoop::daemon);
  private final Set<Thread> handlers = ConcurrentHashMap.newKeySet();
  private final List<HeldTask> held = new ArrayList<>();
  private final DeviceLock deviceLock;
  private boolean isRecordDue;
  private @Nullable Session session;
  private @Nullable DecidedOperation<?> claim;
  private @Nullable CompletableFuture<?> openingUnderWay;
  private int calls;

  /** The calls that can claim nothing: renewals and plain reports. */
  private int sideCalls;

  /** All tries to open a session share a call, or each would count as a restart of the worker. */
  private Call<Session> opening;

  /** Of what it holds. It then starts nothing until it has read that. */
  private boolean isUnsure = true;

  /** Until it has seen all that was held before its session began. */
  private boolean mayInherit = true;

  /** When it looks for tasks that a recovery has given back. */
  private long checkAt = NEVER;

  private @Nullable CompletableFuture<?> tokenRead;
  private boolean hasClaimed;
  private long newestBegunToken;
  private long readAt;
  private long claimAt;
  private long restMillis = FIRST_REST_MILLIS;
  private boolean isStopping;
  private boolean hasGivenUp;
  private long graceEnds = NEVER;

  WorkerLoop(Plan plan) {
    this.plan = plan;
    this.opening = plan.zone.openSession(plan.name);
    List<String> names = Arrays.asList(plan.zone.name(), plan.name);
    this.deviceLock =
        new DeviceLock(plan.lockDirectory, Processes.OF_THIS_SYSTEM, plan.serial, names, threads);
  }

  void stop(long graceMillis) {
    long end = clock.now() + graceMillis;
    posted.add(() -> stopBy(end));
  }

  boolean isInHandler() {
    return handlers.contains(Thread.currentThread());
  }

  void run() {
    try {
      takePosts(0);
      for (long now = clock.now(); step(now); now = clock.now()) {
        takePosts(nextMoment(now) - now);
      }
    } catch (InterruptedException | RuntimeException | Error e) {
      fail(e);
    }
    if (tokenRead != null) {
      tokenRead.cancel(/* mayInterruptIfRunning= */ false);
    }
    if (held.stream().anyMatch(task -> task.outcome != null && task.outcome.isCompletion())) {
      hasLeftTasks = true;
    }
    if (running() == 0) {
      deviceLock.release(/* keepsNotes= */ hasLeftTasks || !held.isEmpty());
    }
    threads.shutdown();
    hasEnded = true;
    returned.countDown();
  }

  private void takePosts(long waitMillis) throws InterruptedException {
    for (Runnable post = posted.poll(waitMillis, MILLISECONDS);
        post != null;
        post = posted.poll()) {
      post.run();
    }
  }

  private long nextMoment(long now) {
    long returnsAt = graceEnds + STOP_PATIENCE_MILLIS;
    long next = firstAfter(now, now + LONGEST_NAP_MILLIS, readAt, claimAt, graceEnds, returnsAt);
    for (HeldTask task : held) {
      next = firstAfter(now, next, task.renewAt, task.plainReportAt, now + waitFor(task));
    }
    return next;
  }

  private static long firstAfter(long now, long... moments) {
    return Arrays.stream(moments).filter(moment -> moment > now).min().orElse(NEVER);
  }

  /** Begins all that is due, and returns whether the worker goes on. */
  private boolean step(long now) {
    held.removeIf(task -> task.isLost() && !task.isRunning);
    consultDeviceLock();
    isUnsure |= mayInherit && held.isEmpty() && !isStopping;
    if (now >= checkAt && !isStopping && !isUnsure) {
      if (held.isEmpty() && claim == null) {
        isUnsure = true;
      } else if (tokenRead == null && now >= readAt) {
        readTokens(now);
      }
    }
    if (claim != null && (isStopping || isUnsure)) {
      claim.cancel();
    }
    if (now >= graceEnds) {
      held.forEach(task -> task.tell(StopReason.STOPPING));
    }
    Session open = session;
    boolean mustReturn = now >= graceEnds + STOP_PATIENCE_MILLIS;
    if (isStopping && open == null && (held.isEmpty() || mustReturn)) {
      giveUp();
    }
    if (mustReturn) {
      returned.countDown(); // A handler that goes on still has its lease renewed.
    }
    if (hasGivenUp) {
      return running() > 0;
    }
    if (isUnsure || open == null) {
      findOut(open, now);
      return true;
    }
    for (HeldTask task : held) {
      if (!task.isLost()) {
        advance(open, task, now);
      }
    }
    if (claim == null && now >= claimAt && room() > 0) {
      startClaim(open, now);
    }
    return !isStopping || calls > 0 || running() > 0;
  }

  private void consultDeviceLock() {
    for (HeldTask task : held) {
      if (waitFor(task) > 0 && deviceLock.provesAloneWith(task.task)) {
        task.othersHaltBy = 0;
        Outcome.LOG.info("Task " + task.task.getId() + " waits no longer: its process is gone.");
      }
    }
    if (isRecordDue) {
      List<ClaimedTask> own = new ArrayList<>();
      held.stream().map(task -> task.aloneWith).filter(Objects::nonNull).forEach(own::add);
      isRecordDue = !deviceLock.record(own);
    }
  }

  /**
   * Takes the claim as it was known before a call that has since succeeded. A later read's count of
   * openings could include another process's.
   */
  private void noteAlone(HeldTask task, ClaimedTask confirmed) {
    if (waitFor(task) == 0 && !confirmed.equals(task.aloneWith)) {
      task.aloneWith = confirmed;
      isRecordDue = true;
    }
  }

  /** The read waits only for calls that can claim, since a full disk may refuse a report. */
  private void findOut(@Nullable Session open, long now) {
    if (calls == (open == null ? 0 : sideCalls) && now >= readAt) {
      readAt = now + RETRY_MILLIS;
      readHoldings(open);
    }
    for (HeldTask task : held) {
      if (open == null || task.isLost()) {
        continue;
      }
      if (task.spareReport != null) {
        task.spareReport.cancel();
      }
      if (task.outcome != null && !task.isReportInDoubt) {
        advance(open, task, now);
      } else if (now < task.sureUntil && task.calls == 0) {
        renewIfDue(open, task, now);
      }
    }
  }

  private Set<Long> knownTokens() {
    Set<Long> known = new HashSet<>();
    held.stream().filter(it -> !it.isLost()).forEach(it -> known.add(it.task.getToken()));
    return known;
  }

  private void planCheck() {
    long longestHeartbeat = CLAIM_WAIT.toMillis() / HEARTBEATS_PER_CHECK;
    checkAt = clock.now() + HEARTBEATS_PER_CHECK * Math.min(plan.heartbeatMillis, longestHeartbeat);
  }

  /** Goes on beside the calls, since a read of all payloads can outlast a lease. */
  private void readTokens(long now) {
    Set<Long> known = knownTokens();
    // Higher tokens are of claims under way.
    long newest = known.stream().reduce(newestBegunToken, Math::max);
    planCheck();
    readAt = now + RETRY_MILLIS;
    CompletableFuture<List<Long>> read = plan.zone.tokensHeldBy(plan.name).start();
    tokenRead = read;
    Runnable take =
        () -> {
          tokenRead = null;
          if (read.isCompletedExceptionally()) {
            checkAt = 0; // Renewals meet any error that lasts.
          } else if (!isStopping) {
            isUnsure |= read.join().stream().anyMatch(it -> it <= newest && !known.contains(it));
          }
        };
    var unused = read.whenComplete((tokens, error) -> posted.add(take));
  }

  private void readHoldings(@Nullable Session open) {
    CompletableFuture<Session> opened =
        open == null ? opening.start() : CompletableFuture.completedFuture(open);
    openingUnderWay = opened;
    Set<Long> known = knownTokens();
    call(
        opened.thenApplyAsync(it -> Holdings.read(plan, it, /* isNew= */ open == null), threads),
        null,
        found -> takeHoldings(known, found));
  }

  /** Returns for how much longer another process may be moving for the task. */
  private long waitFor(HeldTask task) {
    return Math.max(0, task.othersHaltBy - clock.awake());
  }

  private long running() {
    return held.stream().filter(task -> task.isRunning).count();
  }

  private int room() {
    return isStopping || mayInherit || isUnsure ? -1 : plan.concurrency - held.size();
  }

  private void advance(Session open, HeldTask task, long now) {
    if (task.calls > 0) {
      if (task.outcome != null && task.needsPlainReport(task.outcome, now)) {
        reportPlainly(open, task, task.outcome);
      }
      return;
    }
    if (isStopping && !task.isBegun) {
      task.outcome = Outcome.UNWANTED;
    }
    boolean isDue = !task.isRunning && waitFor(task) == 0;
    if (isDue && task.outcome != null) {
      report(open, task, task.outcome, now);
    } else if (task.isRunning || !isStopping) { // A begun task waits for the next start.
      if (isDue && mayStart(task, now)) {
        startHandler(task);
      } else if (!task.isRunning) {
        askAboutClashes(task, now);
      }
      renewIfDue(open, task, now);
    }
  }

  /** The handler of a lost task may still be at the pallet that this one is for. */
  private boolean mayStart(HeldTask task, long now) {
    return task.sureUntil - now > task.leaseMillis / 3
        && running() < plan.concurrency
        && held.stream().noneMatch(other -> other.isRunning && other.clashesWith(task));
  }

  private void askAboutClashes(HeldTask task, long now) {
    for (HeldTask other : held) {
      if (other.isRunning) {
        other.renewSoonBeside(task, now);
        task.renewSoonBeside(other, now);
      }
    }
  }

  private void startHandler(HeldTask task) {
    Job job = new Job(task, clock);
    threads.execute(
        () -> {
          handlers.add(Thread.currentThread());
          Outcome outcome = Outcome.of(plan.handler, job);
          handlers.remove(Thread.currentThread());
          posted.add(() -> takeOutcome(task, outcome));
        });
    task.isRunning = true;
    task.isBegun = true;
    newestBegunToken = Math.max(newestBegunToken, task.task.getToken());
  }

  private void takeOutcome(HeldTask task, @Nullable Outcome outcome) {
    task.isRunning = false;
    task.outcome = outcome;
    if (outcome != null && outcome.isCrash) {
      rest();
    }
  }

  private void rest() {
    claimAt = clock.now() + restMillis;
    restMillis = Math.min(2 * restMillis, LONGEST_REST_MILLIS);
  }

  private void startClaim(Session open, long now) {
    DecidedOperation<List<ClaimedTask>> started =
        new DecidedOperation<>(
            open.claim(CLAIM_WAIT, plan.claim.toBuilder().setMax(room()).build()));
    claim = started;
    call(started.result(), null, tasks -> takeClaims(tasks, now));
  }

  private void takeClaims(List<ClaimedTask> claimed, long askedAt) {
    for (ClaimedTask each : claimed) {
      HeldTask task = new HeldTask(each, each.getLeaseMs());
      noteLease(task, askedAt);
      task.heldAfterToken = claimed.get(claimed.size() - 1).getToken();
      noteAlone(task, each);
      held.add(task);
      hasClaimed = true;
    }
  }

  private void noteLease(HeldTask task, long askedAt) {
    // Otherwise the answer is older than the news that its session has expired.
    if (session != null) {
      task.noteLease(askedAt, clock.now() + plan.heartbeatMillis, clock.awake());
    }
  }

  private void renewIfDue(Session open, HeldTask task, long now) {
    if (now < task.renewAt) {
      return;
    }
    task.renewAt = now + RETRY_MILLIS;
    ClaimedTask renewed = task.task;
    long newestToken = held.stream().mapToLong(it -> it.task.getToken()).max().orElseThrow();
    task.askedAfterToken = newestToken;
    Extend.Builder extend =
        Extend.newBuilder().setTask(task.task.getId()).setToken(task.task.getToken());
    // A shorter lease than the one that it waits out would let a third process start too soon.
    extend.setLeaseMs(Math.max(task.leaseMillis, Math.min(waitFor(task), task.mostPassedOnMillis)));
    call(
        new DecidedOperation<>(open.extend(extend.build())).result(),
        task,
        changed -> {
          if (changed.getCancelRequested()) {
            task.tell(StopReason.CANCELLED);
          }
          noteLease(task, now);
          task.heldAfterToken = Math.max(task.heldAfterToken, newestToken);
          noteAlone(task, renewed);
        });
  }

  private void report(Session open, HeldTask task, Outcome outcome, long now) {
    // A claim that is refused must not take a completion with it, so one has to have worked.
    boolean hasMore = outcome.isCompletion() ? hasClaimed && room() >= 0 : outcome.hasLongReason();
    if (!hasMore || task.plainReportAt != NEVER) {
      reportPlainly(open, task, outcome);
      return;
    }
    DecidedOperation<List<ClaimedTask>> full = outcome.sendInFull(open, task.task, plan.claim);
    task.fullReport = full;
    task.plainReportAt = now + PLAIN_REPORT_AFTER_MILLIS;
    call(
        full.result(),
        task,
        following -> {
          takeClaims(following, now);
          takeReported(task, outcome);
        });
  }

  /**
   * Of two reports, the token lets only one apply. The first is given up only afterwards, since a
   * holder that merely resolves does not keep its task.
   */
  private void reportPlainly(Session open, HeldTask task, Outcome outcome) {
    DecidedOperation<?> full = task.fullReport;
    task.spareReport = full;
    task.fullReport = null;
    CompletableFuture<?> sent = outcome.sendPlainly(open, task.task).result();
    call(sent, task, result -> takeReported(task, outcome));
    if (full != null) {
      var unused = sent.whenComplete((result, error) -> posted.add(full::cancel));
    }
  }

  private void takeReported(HeldTask task, Outcome outcome) {
    task.tell(StopReason.LOST);
    if (outcome.isCompletion()) {
      restMillis = FIRST_REST_MILLIS;
      announce(task.task);
    }
  }

  private void announce(ClaimedTask completed) {
    try {
      plan.onCompleted.accept(completed);
    } catch (Throwable e) {
      Outcome.LOG.log(Level.SEVERE, "onCompleted failed for task " + completed.getId() + ".", e);
    }
  }

  /** A task that was known before the read, and is no longer, has been reported beside it. */
  private void takeHoldings(Set<Long> knownBefore, Holdings found) {
    boolean isReopened = found.isNew;
    if (session == null && !isReopened) {
      return; // A renewal has found the session expired since.
    }
    Function<ClaimedTask, Object> key =
        isReopened ? WorkerLoop::claimInAnyEra : ClaimedTask::getToken;
    session = found.session;
    isUnsure = false;
    planCheck();
    mayInherit |= isReopened;
    readAt = 0;
    for (HeldTask task : held) {
      task.isReportInDoubt = false;
      // It was only read of, perhaps in the new era, where a token does not show its age.
      if (isReopened && !task.isBegun && task.aloneWith == null) {
        task.tell(StopReason.LOST);
      }
    }
    Map<Object, HeldTask> unlisted = new HashMap<>();
    held.stream().filter(it -> !it.isLost()).forEach(it -> unlisted.put(key.apply(it.task), it));
    for (HeldTask listed : found.tasks) {
      HeldTask known = unlisted.remove(key.apply(listed.task));
      if (known == null) {
        if (isReopened || !knownBefore.contains(listed.task.getToken())) {
          adopt(listed);
        }
      } else if (isReopened && listed.task.getResumed() > 1) {
        // Any other opening may be another process's, since a restore takes the count back.
        known.tell(StopReason.LOST);
        adopt(listed);
        // A report frees the task's locks, so it too waits for any other process to halt.
        listed.outcome = known.outcome != null ? known.outcome : listed.outcome;
      } else {
        known.takeListing(listed.task, clock.awake());
      }
    }
    // Beyond the end of a cut list, renewals decide. Those of a new session cannot, since they
    // would not show that another process has had the task meanwhile.
    if (isReopened || !found.isTruncated) {
      Set<Object> listed = new HashSet<>();
      found.tasks.stream()
          .filter(it -> it.task.hasEnqueuedAtMs())
          .forEach(it -> listed.add(claimInAnyEra(it.task)));
      for (HeldTask task : unlisted.values()) {
        // A read works in a new era too, and does not say that the session has expired.
        if (!isReopened && listed.contains(claimInAnyEra(task.task))) {
          task.doubt();
        } else {
          task.tell(StopReason.LOST);
        }
      }
    }
    mayInherit &= found.session.isHeldTruncated() && !found.tasks.isEmpty();
  }

  /** A restore or recovery ends the session, and changes the tokens. */
  private static Object claimInAnyEra(ClaimedTask task) {
    return List.of(task.getId(), task.getEnqueuedAtMs(), task.getAttempt());
  }

  private void adopt(HeldTask task) {
    held.add(task);
    // A recovery can undo a report, and keep the session. Tokens only rise.
    task.isBegun = mayInherit || task.task.getToken() <= newestBegunToken;
    if (mayInherit) {
      // The last process of this name may be alive and cut off, and then only its lease halts it.
      // Just after a restart of all replicas, a node shows up to this much less than is left.
      long shownMillis = task.task.getLeaseMs();
      long leaseMillis = shownMillis + Math.max(1_000, shownMillis / 14) + 300;
      task.othersHaltBy = clock.awake() + leaseMillis;
      Outcome.LOG.info(
          "Task "
              + task.task.getId()
              + " waits "
              + leaseMillis
              + " ms for an earlier session's lease.");
      if (task.task.getResumed() > plan.maxResumes) {
        task.mostPassedOnMillis = shownMillis; // Or a crash loop's margins would add up.
        String reason =
            "its worker restarted " + task.task.getResumed() + " times while holding it";
        task.outcome = Outcome.requeued(reason, Requeue.newBuilder());
      }
    }
  }

  private <T> void call(CompletableFuture<T> call, @Nullable HeldTask task, Consumer<T> take) {
    boolean isSideCall = task != null && task.fullReport == null;
    calls++;
    sideCalls += isSideCall ? 1 : 0;
    if (task != null) {
      task.calls++;
    }
    var unused =
        call.whenComplete(
            (result, error) -> {
              Runnable then =
                  error == null ? () -> take.accept(result) : () -> takeError(error, task);
              posted.add(() -> endCall(task, isSideCall, then));
            });
  }

  private void endCall(@Nullable HeldTask task, boolean isSideCall, Runnable then) {
    calls--;
    sideCalls -= isSideCall ? 1 : 0;
    if (task == null) {
      claim = null;
    } else {
      task.calls--;
      task.fullReport = null;
    }
    then.run();
  }

  private void takeError(Throwable thrown, @Nullable HeldTask task) {
    Throwable cause = thrown.getCause();
    Throwable error = thrown instanceof CompletionException && cause != null ? cause : thrown;
    ErrorCode code = error instanceof ViewqException ? ((ViewqException) error).code() : null;
    boolean isMalformed = code == ErrorCode.INVALID_REQUEST || code == ErrorCode.TOO_LARGE;
    boolean isForbidden = code == ErrorCode.FORBIDDEN;
    boolean isNotApplied =
        error instanceof TaskException || isMalformed || code == ErrorCode.OPERATION_ABORTED;
    if (task != null && isNotApplied && (task.calls > 0 || task.isLost())) {
      return; // The task's other report decides.
    }
    if (task == null && code == ErrorCode.OPERATION_ABORTED) {
      return; // The claim has taken nothing.
    }
    if (task != null && isRevokedRenewal(error)) {
      task.doubt(); // A recovery that has kept the renewal, and the task, says so too.
    } else if (task != null && error instanceof TaskException) {
      checkAt = 0;
      Outcome.LOG.warning("Task " + task.task.getId() + " has been taken from " + plan.name + ".");
      task.tell(StopReason.LOST);
    } else if (task != null && task.outcome != null && isMalformed && !task.isRefused) {
      rest();
      task.isRefused = true;
      task.outcome = Outcome.refused(task.task, String.valueOf(error.getMessage()));
    } else if (task != null && task.outcome != null && isForbidden && !task.wasForbidden) {
      task.wasForbidden = true;
      hasClaimed = false; // A renewed token may forbid only the claim in it.
    } else if (task == null && isForbidden && !isUnsure) {
      stopWith(error); // It may not claim, but may still report what it holds.
    } else if (PASSING.contains(code)) {
      isUnsure = true;
      if (task != null && task.outcome != null) {
        task.isReportInDoubt = true;
      }
      if (code == ErrorCode.SESSION_EXPIRED && session != null) {
        opening = plan.zone.reopen(session);
        session = null;
        // A recovery may have lost any claim, and its quarantine holds back the list of them.
        held.forEach(it -> it.noteExpiry(clock.now(), clock.awake()));
      }
    } else if (!(error instanceof CancellationException)) {
      fail(error);
    }
  }

  private static boolean isRevokedRenewal(Throwable error) {
    return error instanceof TaskException && ((TaskException) error).reply().getRevokedCount() > 0;
  }

  private void fail(Throwable error) {
    stopWith(error);
    giveUp();
  }

  private void stopWith(Throwable error) {
    if (failure == null) {
      failure =
          error instanceof RuntimeException
              ? (RuntimeException) error
              : new IllegalStateException(error);
    }
    stopBy(clock.now());
  }

  /** An opening that went on would end the session of whichever process takes the name next. */
  private void giveUp() {
    hasGivenUp = true;
    if (!held.isEmpty()) {
      hasLeftTasks = true;
    }
    if (openingUnderWay != null) {
      openingUnderWay.cancel(/* mayInterruptIfRunning= */ false);
    }
    held.forEach(task -> task.tell(StopReason.LOST));
  }

  private void stopBy(long end) {
    isStopping = true;
    graceEnds = Math.min(graceEnds, end);
  }

  private static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "viewq-handler");
    thread.setDaemon(true);
    return thread;
  }
}
