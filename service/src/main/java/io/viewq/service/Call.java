package io.viewq.service;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Refusals;
import io.viewq.state.tasks.UnusedIdsHint;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One request, from the port that has read it to its reply. The port makes a subclass, which knows
 * where the reply goes. Routing, the deadline, the holders' waits and the dispatcher all keep their
 * notes here, so a write needs no other object.
 *
 * <p>It is {@linkplain #offer offered} to a replica once, which prices and dates it. A request that
 * goes on to another replica gets a further call, whose caller is this one.
 *
 * <p>Being answered and being over are apart: a request that has timed out may still be held by the
 * group, and keeps its {@linkplain Admission permit} until it is not.
 */
public abstract class Call implements Caller {
  /** Takes a call whose group has given its zone away, in place of the caller. */
  public interface Detour {
    void take(Call call, Reply refusal);
  }

  /** How long after its wait a call is given up: four seconds, less time for a tick to notice. */
  static final long PATIENCE_MILLIS = 4_000 - 2 * Dispatcher.TICK_MILLIS;

  /** An enqueue of less work than this is a device's, or is little for the replicas. */
  private static final int LEAST_BATCH_WORK = 32;

  /** A large request may need time to reach the sequencer, or no copy would ever be in time. */
  private static final int LEAST_BYTES_PER_MILLI = 100;

  /** Beside its checked form, a request is a message in a bundle, and an entry of the log. */
  private static final int ENCODED_COPIES = 2;

  private static final int OWN_HEAP_BYTES = 768;

  // The stages. The dispatcher and the CallDeadlines race to close a call, and the winner answers
  // it.
  private static final int NEW = 0;
  private static final int OFFERED = 1;
  private static final int TAKEN = 2;
  private static final int CLOSED = 3;

  private static final AtomicIntegerFieldUpdater<Call> STAGE =
      AtomicIntegerFieldUpdater.newUpdater(Call.class, "stage");

  private final ValidRequest request;

  // The request's own. They spare the landing of a write, long after it was sent, two cache misses.
  private final int waitMillis;
  private final boolean isRead;
  private final boolean isWrite;
  private final boolean isEnqueue;

  private volatile int stage;

  // Set by the thread that routes it.
  private @Nullable Detour detour;
  private int routedGroup;
  private long routedMillis;

  // Set as it is offered.
  private long offeredMillis;
  private long askedMillis;
  private int unsentBytes;
  private int work;
  private int mostDiskBytes;
  private int size;
  private int sessionHash;
  private int operationHash;

  /** For {@link CallStack}: a call that times out unseen is among the arrivals and the answered. */
  @Nullable Call nextArrival;

  @Nullable Call nextAnswered;

  // For its CallList, under whose lock the links change.
  @Nullable CallList list;
  CallList.@Nullable Lane lane;
  @Nullable Call older;
  @Nullable Call newer;
  long listedMillis;
  boolean isWatchedHolder;

  // For SentMessages, while it has a message in flight.
  long tag;
  long sentMillis;
  long reservedDiskBytes;
  long sentBehindWeight;
  boolean isInLane;
  boolean isProbe;
  boolean isAmongCopies;
  @Nullable List<Call> duplicates;

  /** For {@link Waiters}: when it was asked, in the group's elapsed time, as its probes say. */
  long loggedAskedMillis;

  /** For {@link Pipelines}: whether no other write of its session is in flight. */
  boolean isAlone;

  // The rest is for the dispatcher's thread too.
  private @Nullable Admission admission;
  private long copyExpiryMillis = Long.MIN_VALUE;
  private @Nullable UnusedIdsHint unusedIds;
  private int waitsForJobs;
  private boolean multicast;
  private boolean answered;
  private boolean withdrawn;
  private boolean over;

  protected Call(ValidRequest request) {
    this.request = request;
    this.waitMillis = request.waitMillis();
    this.isRead = !request.mayChangeState();
    this.isWrite = request.isWrite();
    this.isEnqueue = request.command() == Write.CommandCase.ENQUEUE;
  }

  /** Returns the caller itself if that is the request's own call and is new, or else a new call. */
  @SuppressWarnings("ReferenceEquality")
  public static Call of(ValidRequest request, Caller caller) {
    return caller instanceof Call call && call.request == request && call.stage == NEW
        ? call
        : new ForwardedCall(request, caller);
  }

  /** Sends the reply, on any thread. This or a later step must {@link #unlist} the call. */
  protected abstract void send(Reply reply);

  /** The same for a result as it is stored. */
  protected abstract void sendStored(byte[] result);

  /** Whether the client has gone, or has called the request off. */
  protected abstract boolean hasLeft();

  public final ValidRequest request() {
    return request;
  }

  @Override
  public final void reply(Reply reply) {
    if (reply.hasFailure()) {
      Detour once = detour;
      if (once != null && Dispatcher.isForeignZone(reply)) {
        detour = null;
        if (!isWatchedHolder) {
          unlist();
        }
        once.take(this, reply);
        return;
      }
      if (isWatchedHolder) {
        requireNonNull(list).noteFailure(this, reply);
      }
    }
    send(reply);
  }

  @Override
  public final void replyStored(byte[] result) {
    sendStored(result);
  }

  /** A holder that has hung up will try again, so the fate of its command matters even then. */
  @Override
  public final boolean isGone() {
    return !isWatchedHolder && hasLeft();
  }

  /** Notes where and when it was routed, and who takes it if that group disowns its zone. */
  public final void setDetour(Detour detour, int group, long nowMillis) {
    this.detour = detour;
    this.routedGroup = group;
    this.routedMillis = nowMillis;
  }

  public final int routedGroup() {
    return routedGroup;
  }

  public final long routedMillis() {
    return routedMillis;
  }

  /** Prices and dates it for a replica on this node. Any thread may do that, once. */
  public final void offer(long nowMillis) {
    Invariant.check(stage == NEW, "a call was offered twice");
    offeredMillis = nowMillis;
    askedMillis = nowMillis - waitedMillisAt(nowMillis);
    unsentBytes = unsentBytesOf(request);
    work = request.work();
    size = request.size();
    mostDiskBytes = DiskGate.mostBytesOf(request);
    sessionHash = request.session().hashCode();
    operationHash = 0x01000193 * sessionHash + Long.hashCode(request.seq());
    STAGE.lazySet(this, OFFERED);
  }

  /** Returns about how much heap a request takes until it is sent, and once it is answered. */
  public static int unsentBytesOf(ValidRequest request) {
    return OWN_HEAP_BYTES + request.decodedBytes();
  }

  /** The same for a call that has been offered. */
  public final int unsentBytes() {
    return unsentBytes;
  }

  /** Returns about how much heap it takes while it is under way. */
  final int heapBytes() {
    return unsentBytes + ENCODED_COPIES * size;
  }

  protected final void unlist() {
    if (list != null) {
      list.remove(this);
    }
  }

  /** Returns whom a further call for the same request must answer. */
  Caller origin() {
    return this;
  }

  /** Whether it was routed to its {@link #routedGroup}, and that has not disowned its zone. */
  public final boolean hasDetour() {
    return detour != null;
  }

  /** Returns false if it was answered while it waited for the dispatcher. */
  final boolean take() {
    return STAGE.compareAndSet(this, OFFERED, TAKEN);
  }

  /** Whether a replica here owes it an answer. */
  final boolean isOwed() {
    int now = stage;
    return now == OFFERED || now == TAKEN;
  }

  /** Answers in place of a dispatcher that is held up. Returns false if that has come first. */
  final boolean answerHeldUp() {
    int was = STAGE.getAndSet(this, CLOSED);
    if (was != CLOSED) {
      reply(was == TAKEN ? CallDeadlines.refusalOfTaken(request) : CallDeadlines.UNSEEN);
    }
    return was != CLOSED;
  }

  /** Gives up the hopeless calls in a queue, and keeps the rest in their order. */
  static <T> void giveUpIn(Queue<T> queue, Function<T, Call> callOf, Predicate<Call> hopeless) {
    for (int left = queue.size(); left > 0; left--) {
      T item = queue.remove();
      Call call = callOf.apply(item);
      if (hopeless.test(call)) {
        call.giveUp();
      } else {
        queue.add(item);
      }
    }
  }

  final String zone() {
    return request.zone();
  }

  final String session() {
    return request.session();
  }

  /**
   * Returns what the calls that must keep their order have in common: their session, or the worker
   * of an opening. A call that has neither waits for no other, and is its own lane.
   */
  final Object lane() {
    String name =
        request.kind() == Request.KindCase.OPEN_SESSION
            ? request.request().getOpenSession().getWorker()
            : session();
    return name.isEmpty() ? this : name;
  }

  /** Whether nothing says who has sent it, so that it is its own {@link #lane}. */
  final boolean isAnonymous() {
    return lane() instanceof Call;
  }

  final int sessionHash() {
    return sessionHash;
  }

  final int operationHash() {
    return operationHash;
  }

  final boolean isRead() {
    return isRead;
  }

  final boolean isWrite() {
    return isWrite;
  }

  /** Returns about how many bytes its request takes on the wire. */
  final int size() {
    return size;
  }

  /** Whether it is a claim or a read of events that may stay for as long as it asks to. */
  public final boolean waits() {
    return waitMillis > 0;
  }

  final boolean isEnqueue() {
    return isEnqueue;
  }

  /** Estimates what the call costs its group, in small operations. */
  final int work() {
    return work;
  }

  /** Returns the most that it can add to a disk for longer. */
  final int mostDiskBytes() {
    return mostDiskBytes;
  }

  /** Whether it is part of a bulk load. */
  final boolean isBatch() {
    return work >= LEAST_BATCH_WORK && isEnqueue() && request.taskCount() > 1;
  }

  /** Whether it is a write whose every copy in the order costs the group's links dearly. */
  final boolean isLargeWrite() {
    return isWrite && size > RequestMemory.SMALL_BYTES;
  }

  /** Whether it may be so long on its way that the calls of other lanes should overtake it. */
  final boolean isBulky() {
    return isLargeWrite() || isBatch();
  }

  /** Whether nobody is listening any more. */
  final boolean isAbandoned() {
    return stage == CLOSED || isGone();
  }

  final long offeredMillis() {
    return offeredMillis;
  }

  /** Returns the earliest time at which it may have reached the cluster. */
  final long askedMillis() {
    return askedMillis;
  }

  final long waitEndMillis() {
    return offeredMillis + waitMillis;
  }

  final boolean isOverdue(long nowMillis) {
    return nowMillis >= deadlineMillis();
  }

  final long deadlineMillis() {
    return waitEndMillis() + PATIENCE_MILLIS;
  }

  /** Returns until when a copy that is sent now may be applied: while its client may be waiting. */
  final long expiryMillis(long nowMillis) {
    return Math.min(askedMillis + waitMillis, nowMillis)
        + PATIENCE_MILLIS
        + size / LEAST_BYTES_PER_MILLI;
  }

  /** Keeps what a rehearsal found, so that the ids need not be looked up again. */
  final void setNovelty(UnusedIdsHint unusedIds) {
    this.unusedIds = unusedIds;
  }

  final @Nullable UnusedIdsHint takeNovelty() {
    UnusedIdsHint taken = unusedIds;
    unusedIds = null;
    return taken;
  }

  /** Counts a copy that was deferred during a job, and returns how many came before it. */
  final int countWaitForJob() {
    return waitsForJobs++;
  }

  /** Says that a call that was never sent has only to be answered, so that none waits behind it. */
  final void withdraw() {
    withdrawn = true;
  }

  final boolean isNeverToBeSent() {
    return over || withdrawn;
  }

  final boolean wasMulticast() {
    return multicast;
  }

  final void markMulticast(long nowMillis) {
    multicast = true;
    copyExpiryMillis = expiryMillis(nowMillis);
  }

  final void markDelivered() {
    copyExpiryMillis = Long.MIN_VALUE;
  }

  /** Whether its latest copy could still take a place in the order. */
  final boolean hasLiveCopy(long nowMillis) {
    return nowMillis < copyExpiryMillis;
  }

  /** Notes who has given it a permit, and gets that back when the call ends. */
  final void admit(Admission issuer) {
    admission = issuer;
  }

  /** Answers without a result. Only a request that never left may be told "not applied". */
  final void answerUndecided() {
    if (close()) {
      reply(multicast ? Refusals.OUTCOME_UNKNOWN : Refusals.NO_QUORUM);
    }
  }

  /** Ends the call with this reply, unless it has had one. */
  final void finish(Reply reply) {
    if (release()) {
      reply(reply);
    }
  }

  final void finishStored(byte[] result) {
    if (release()) {
      sendStored(result);
    }
  }

  /** Ends the call without a result. */
  final void giveUp() {
    refuse(Refusals.NO_QUORUM);
  }

  /** Ends a call that will not be sent. Only one that never left may be told "not applied". */
  final void refuse(Reply refusal) {
    finish(multicast ? Refusals.OUTCOME_UNKNOWN : refusal);
  }

  /** Ends a waiting claim, none of whose copies is in flight, and leaves its answer to another. */
  final void passTo(BiConsumer<ValidRequest, Caller> other, long nowMillis) {
    if (release()) {
      unlist();
      if (!isGone()) {
        other.accept(request.waitingUntil(waitEndMillis(), nowMillis), origin());
      }
    }
  }

  /** Ends a call that {@link #isAbandoned}, without an answer. */
  final void end() {
    if (release()) {
      unlist();
    }
  }

  /** Gives the permit back. Returns whether it falls to this thread to answer. */
  private boolean release() {
    Invariant.check(!over, "a call ended twice");
    over = true;
    boolean isFirst = close();
    if (admission != null) {
      admission.release(this);
    }
    return isFirst;
  }

  private boolean close() {
    if (answered) {
      return false;
    }
    answered = true;
    if (admission != null) {
      admission.stopAwaiting(this);
    }
    return STAGE.getAndSet(this, CLOSED) != CLOSED;
  }
}
