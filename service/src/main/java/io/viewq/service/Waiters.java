package io.viewq.service;

import io.viewq.protocol.wire.Reply;
import io.viewq.service.OtherWaiters.Place;
import io.viewq.state.LoggedWrite;
import io.viewq.state.StateMachine;
import io.viewq.state.sessions.Session;
import io.viewq.state.tasks.LoggedClaim;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;

/**
 * The claims that are parked on this replica. Nothing here is replicated, and a parked claim costs
 * nothing until something happens to one of its queues, its session or its deadline.
 *
 * <p>A queue with tasks wakes only as many claims as it can satisfy, counting those already on
 * their way. A woken claim <em>probes</em>: it is multicast, and parks again if it lost the race.
 * Tasks are left to the {@link OtherWaiters} that have waited longer.
 */
final class Waiters implements StateMachine.Listener {
  /**
   * Tasks are left to claims on other replicas for this long, and until the next tick. Those
   * claims' callers may have left, or their nodes may be slow.
   */
  static final long LEAVING_MILLIS = 30;

  /** They hear of the same changes, and their waits end for the same reasons. */
  final WaitingReaders readers = new WaitingReaders();

  private final Index<QueueName> byQueue = new Index<>(new ShrinkingMap<>());
  private final Index<String> bySession = new Index<>(new ShrinkingMap<>());
  private final Index<OperationKey> byOperation = new Index<>(new ShrinkingMap<>());
  private final NavigableMap<Long, SequencedSet<Call>> waitEnds = new TreeMap<>();
  private final Index<Long> byWaitEnd = new Index<>(waitEnds);

  /** Queues with parked claims that may have tasks for them. */
  private final SequencedSet<QueueName> promising = new LinkedHashSet<>();

  private final Map<Call, QueueName> wokenFor = new ShrinkingMap<>();

  /** How many of each queue's tasks the claims that were woken for it may take. */
  private final Map<QueueName, Long> spokenFor = new ShrinkingMap<>();

  private final OtherWaiters others;

  /** Since when each queue has had tasks that a claim here leaves to others. */
  private final SequencedMap<QueueName, Long> leftSinceMillis = new LinkedHashMap<>();

  /** Claims whose wait has ended for any reason but a task. */
  private final Queue<Call> unparked = new ArrayDeque<>();

  /** Those that must be sent again go with the claims whose wait has ended. */
  final AwaitedResults results = new AwaitedResults(unparked::add);

  /** Takes the node's room for {@link OtherWaiters}. */
  Waiters(WaitingClaimLimit roomForOthers) {
    others = new OtherWaiters(roomForOthers, this::lookAgain);
  }

  /** Parks a claim whose queues have no task for it. One that lost a race stays at the front. */
  void park(Call call) {
    boolean lostRace = wokenFor.containsKey(call);
    endProbe(call, false);
    others.remove(operationOf(call)); // A copy that its client has given up.

    for (String queue : queuesOf(call)) {
      byQueue.add(new QueueName(call.zone(), queue), call, lostRace);
    }
    bySession.add(call.session(), call, false);
    byOperation.add(operationOf(call), call, false);
    byWaitEnd.add(call.waitEndMillis(), call, false);
  }

  /**
   * Notes that a call is not going to park again. If it was woken, it may have left the tasks that
   * it was woken for, and others must get their turn.
   */
  void leave(Call call) {
    if (!wokenFor.isEmpty()) {
      endProbe(call, true);
    }
  }

  /** Unparks claims for the tasks that have turned up, and hands each over to be multicast. */
  void wake(ToLongBiFunction<String, String> claimable, Consumer<Call> probe, long nowMillis) {
    for (Map.Entry<QueueName, Long> left : leftSinceMillis.entrySet()) {
      if (nowMillis - left.getValue() >= LEAVING_MILLIS) {
        promising.add(left.getKey());
      }
    }
    while (!promising.isEmpty()) {
      QueueName name = promising.removeFirst();
      if (wakeFor(name, claimable.applyAsLong(name.zone(), name.queue()), probe)) {
        leftSinceMillis.remove(name);
      } else if (nowMillis - leftSinceMillis.computeIfAbsent(name, _ -> nowMillis)
          >= LEAVING_MILLIS) {
        others.forgetAllOf(name);
      }
    }
  }

  /** Returns false if it has left tasks to other replicas that a claim here could take. */
  private boolean wakeFor(QueueName name, long tasks, Consumer<Call> probe) {
    Iterator<OtherWaiters.Claim> elsewhere = others.waitingFor(name);
    OtherWaiters.Claim other = elsewhere.hasNext() ? elsewhere.next() : null;
    long left = 0;
    while (byQueue.has(name) && spokenFor.getOrDefault(name, 0L) < tasks) {
      Call call = byQueue.get(name).getFirst();
      if (spokenFor.getOrDefault(name, 0L) + left >= tasks) {
        return false;
      } else if (other != null && Place.ORDER.compare(other.place(), placeOf(call)) < 0) {
        left += other.appetite();
        other = elsewhere.hasNext() ? elsewhere.next() : null;
      } else if (call.isAbandoned()) {
        unpark(call);
        call.end();
      } else {
        unpark(call);
        wokenFor.put(call, name);
        spokenFor.merge(name, appetiteOf(call), Long::sum);
        probe.accept(call);
      }
    }
    return true;
  }

  /** Whether a claim should probe before it first parks, so that other replicas know its place. */
  boolean isContested(Call call) {
    return others.sharesAny(call.zone(), call.request().claimQueues());
  }

  /** A probe that has found a task matters only if it has passed a claim here. */
  void noteOthersProbe(LoggedWrite probe, LoggedClaim claim, boolean foundNothing, long nowMillis) {
    if (!foundNothing && waitEnds.isEmpty()) {
      return;
    }
    List<QueueName> queues = new ArrayList<>();
    for (String queue : claim.queues()) {
      QueueName name = new QueueName(probe.zone().text(), queue);
      if (foundNothing || byQueue.has(name)) {
        queues.add(name);
        others.noteProbe(name, nowMillis);
      }
    }
    if (foundNothing) {
      OperationKey id = OperationKey.of(probe.session(), probe.seq());
      if (!byOperation.has(id)) {
        others.add(
            new OtherWaiters.Claim(
                new Place(probe.askedMillis(), id), queues, Math.max(1, claim.max()), nowMillis));
        queues.forEach(this::lookAgain);
      }
    }
  }

  OtherWaiters others() {
    return others;
  }

  /** Whether {@link #wake} has anything to look at. */
  boolean hasPromisingQueues() {
    return !promising.isEmpty() || !leftSinceMillis.isEmpty();
  }

  boolean hasAny() {
    return !waitEnds.isEmpty() || !unparked.isEmpty() || readers.hasAny() || !results.isEmpty();
  }

  /** Ends the waits whose time is up. */
  void expire(long nowMillis) {
    if (readers.hasAny()) {
      readers.endWaitsIf(call -> call.waitEndMillis() <= nowMillis);
    }
    while (!waitEnds.isEmpty() && waitEnds.firstKey() <= nowMillis) {
      endWaits(byWaitEnd.get(waitEnds.firstKey()));
    }
  }

  /** Ends the waits of the matching claims and readers. This looks at every one. */
  void endWaitsIf(Predicate<Call> matches) {
    List<Call> calls = new ArrayList<>();
    waitEnds.values().forEach(some -> some.stream().filter(matches).forEach(calls::add));
    calls.forEach(this::endWait);
    readers.endWaitsIf(matches);
  }

  /** Hands over the claims whose wait has ended for any reason but a task. */
  void moveUnparkedTo(Queue<Call> target) {
    while (!unparked.isEmpty()) {
      target.add(unparked.remove());
    }
  }

  @Override
  public void mayHaveWork(String zone, String queue) {
    if (!waitEnds.isEmpty()) {
      markPromising(new QueueName(zone, queue));
    }
  }

  @Override
  public void hasNewEvent(String zone) {
    readers.noteEvent(zone);
  }

  @Override
  public void decided(Session session, long seq) {
    if (!waitEnds.isEmpty() || !others.isEmpty()) {
      OperationKey id = new OperationKey(session.number(), seq);
      endWaits(byOperation.get(id));
      others.remove(id);
    }
  }

  @Override
  public void ended(String session, long seq, Reply result) {
    results.answer(session, seq, result);
  }

  @Override
  public void superseded(String session) {
    endWaits(bySession.get(session));
  }

  /** A claim elsewhere has gone, so the next gets its own time to take a task. */
  private void lookAgain(QueueName name) {
    if (leftSinceMillis.remove(name) != null) {
      markPromising(name);
    }
  }

  private static Place placeOf(Call call) {
    return new Place(call.loggedAskedMillis, operationOf(call));
  }

  private void markPromising(QueueName name) {
    if (byQueue.has(name)) {
      promising.add(name);
    }
  }

  /**
   * A probe that found nothing has shown the queue to be empty. Waking another on the strength of
   * an estimate that is too high would go on for ever.
   */
  private void endProbe(Call call, boolean mayHaveLeftTasks) {
    QueueName name = wokenFor.remove(call);
    if (name != null) {
      spokenFor.merge(name, -appetiteOf(call), (a, b) -> a + b == 0 ? null : a + b);
      if (mayHaveLeftTasks) {
        markPromising(name);
      }
    }
  }

  private void endWaits(SequencedSet<Call> calls) {
    while (!calls.isEmpty()) {
      endWait(calls.getFirst());
    }
  }

  private void endWait(Call call) {
    unpark(call);
    unparked.add(call);
  }

  private void unpark(Call call) {
    for (String queue : queuesOf(call)) {
      byQueue.remove(new QueueName(call.zone(), queue), call);
    }
    bySession.remove(call.session(), call);
    byOperation.remove(operationOf(call), call);
    byWaitEnd.remove(call.waitEndMillis(), call);
  }

  private static List<String> queuesOf(Call call) {
    return call.request().claimQueues();
  }

  private static long appetiteOf(Call call) {
    return call.request().claimMax();
  }

  private static OperationKey operationOf(Call call) {
    return OperationKey.of(call.session(), call.request().seq());
  }

  /** Calls by key, in order. It keeps no key without calls. */
  private record Index<K>(Map<K, SequencedSet<Call>> sets) {
    private static final SequencedSet<Call> NONE =
        Collections.unmodifiableSequencedSet(new LinkedHashSet<>());

    boolean has(K key) {
      return sets.containsKey(key);
    }

    /** Returns a live view. */
    SequencedSet<Call> get(K key) {
      return sets.getOrDefault(key, NONE);
    }

    void add(K key, Call call, boolean first) {
      SequencedSet<Call> calls = sets.computeIfAbsent(key, _ -> LinkedHashSet.newLinkedHashSet(1));
      if (first) {
        calls.addFirst(call);
      } else {
        calls.addLast(call);
      }
    }

    void remove(K key, Call call) {
      SequencedSet<Call> calls = sets.get(key);
      if (calls != null && calls.remove(call) && calls.isEmpty()) {
        sets.remove(key);
      }
    }
  }
}
