package io.viewq.service;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the writes that one session sends through this replica in order when one is deferred. Those
 * that are in flight behind it {@linkplain RequestTiming#follows follow} it, and so are deferred
 * too. Later ones are held here until it has been sent again. Claims that wait take no part, and
 * neither do enqueues without a session.
 *
 * <p>{@link Admission} bounds it.
 */
final class Pipelines {
  private static final class Pipeline {
    final String session;
    final NavigableMap<Long, Call> inFlight = new TreeMap<>();

    /** The calls that are deferred or held, until they are sent or over. */
    final NavigableMap<Long, Call> behind = new TreeMap<>();

    final Queue<Call> held = new PriorityQueue<>(1, Comparator.comparingLong(Pipelines::seqOf));

    Pipeline(String session) {
      this.session = session;
    }

    boolean isStalled() {
      return !behind.isEmpty() || !held.isEmpty();
    }

    boolean hasAnyBefore(Call call) {
      while (!behind.isEmpty() && behind.firstEntry().getValue().isNeverToBeSent()) {
        behind.pollFirstEntry();
      }
      return behind.lowerKey(seqOf(call)) != null;
    }
  }

  private final Map<String, Pipeline> bySession = new ShrinkingMap<>();

  /** The only call of each session that needs no pipeline, as a device's hardly ever does. */
  private final CallTable aloneInFlight = new CallTable((a, b) -> a.session().equals(b.session()));

  private final Set<Pipeline> stalled = new LinkedHashSet<>();
  private final Consumer<Call> onJoined;

  /** Takes who hears that a call in flight is no longer alone in its session. */
  Pipelines(Consumer<Call> onJoined) {
    this.onJoined = onJoined;
  }

  /** Holds the call, and returns true, if an earlier one of its session must be sent first. */
  boolean hold(Call call) {
    Pipeline pipeline = stalled.isEmpty() ? null : pipelineOf(call);
    if (pipeline == null || !pipeline.hasAnyBefore(call) || mayPass(call) || mustKeepLease(call)) {
      return false;
    }
    pipeline.behind.put(seqOf(call), call);
    pipeline.held.add(call);
    return true;
  }

  /** Notes that the call is being sent, and returns the SEQ that it follows, or 0. */
  long send(Call call) {
    if (!takesPart(call)) {
      return 0;
    }
    if (pipelineOf(call) == null && aloneInFlight.addIfAbsent(call, call.sessionHash()) == null) {
      call.isAlone = true;
      return 0;
    }
    Pipeline pipeline = open(call);
    long seq = seqOf(call);
    pipeline.behind.remove(seq);
    pipeline.inFlight.put(seq, call);
    return mayPass(call)
        ? 0
        : Math.max(seqBefore(seq, pipeline.inFlight), seqBefore(seq, pipeline.behind));
  }

  /** Notes that the call is not in flight any more, if it was. */
  void land(Call call) {
    if (call.isAlone) {
      endAlone(call);
      return;
    }
    Pipeline pipeline = pipelineOf(call);
    if (pipeline != null) {
      pipeline.inFlight.remove(seqOf(call), call);
      forgetIfEmpty(pipeline);
    }
  }

  /** Notes that a call that has landed will be sent again. */
  void defer(Call call) {
    if (takesPart(call)) {
      Pipeline pipeline = open(call);
      pipeline.behind.put(seqOf(call), call);
      stalled.add(pipeline);
    }
  }

  /** Hands over the session's held calls whose turn has come. */
  void releaseAfter(Call sent, Consumer<Call> send) {
    Pipeline pipeline = stalled.isEmpty() ? null : pipelineOf(sent);
    if (pipeline != null) {
      release(pipeline, send);
    }
  }

  boolean hasStalled() {
    return !stalled.isEmpty();
  }

  /** Removes the hopeless among the held calls, and hands over those that follow ended ones. */
  void sweep(Predicate<Call> isHopeless, Consumer<Call> removed, Consumer<Call> send) {
    for (Pipeline pipeline : List.copyOf(stalled)) {
      List<Call> hopeless = pipeline.held.stream().filter(isHopeless).toList();
      pipeline.held.removeIf(isHopeless);
      hopeless.forEach(removed);
      pipeline.behind.values().removeIf(Call::isNeverToBeSent);
      release(pipeline, send);
    }
  }

  private void release(Pipeline pipeline, Consumer<Call> send) {
    while (!pipeline.held.isEmpty() && !pipeline.hasAnyBefore(pipeline.held.element())) {
      Call next = pipeline.held.remove();
      pipeline.behind.put(seqOf(next), next);
      send.accept(next);
    }
    if (!pipeline.isStalled()) {
      stalled.remove(pipeline);
      forgetIfEmpty(pipeline);
    }
  }

  private Pipeline open(Call call) {
    Pipeline pipeline = bySession.computeIfAbsent(call.session(), Pipeline::new);
    Call first = aloneInFlight.find(call, call.sessionHash());
    if (first != null) {
      endAlone(first);
      onJoined.accept(first);
      pipeline.inFlight.put(seqOf(first), first);
    }
    return pipeline;
  }

  private void endAlone(Call call) {
    call.isAlone = false;
    aloneInFlight.remove(call, call.sessionHash());
  }

  private void forgetIfEmpty(Pipeline pipeline) {
    if (pipeline.inFlight.isEmpty() && !stalled.contains(pipeline)) {
      bySession.remove(pipeline.session);
    }
  }

  private @Nullable Pipeline pipelineOf(Call call) {
    return !bySession.isEmpty() && takesPart(call) ? bySession.get(call.session()) : null;
  }

  private static boolean takesPart(Call call) {
    return call.isWrite() && !call.waits() && !call.request().isSessionless();
  }

  /** A holder's write keeps its lease only once it has been ordered, if only to be deferred. */
  private static boolean mustKeepLease(Call call) {
    return !call.wasMulticast() && call.request().isHolders();
  }

  /** A device halts unless its renewals are answered, and this one has asked for no order. */
  private static boolean mayPass(Call call) {
    return call.request().after() == 0 && call.request().isHolders();
  }

  private static long seqBefore(long seq, NavigableMap<Long, Call> calls) {
    Long before = calls.lowerKey(seq);
    return before == null ? 0 : before;
  }

  private static long seqOf(Call call) {
    return call.request().seq();
  }
}
