package io.viewq.lab.audit;

import static io.viewq.protocol.wire.ErrorCode.SESSION_SUPERSEDED;

import io.viewq.lab.audit.model.Clocks;
import io.viewq.lab.audit.model.Rule;
import io.viewq.lab.audit.model.Step;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks the opening and superseding of a group's sessions, and the order within each. */
final class Sessions {
  private record Worker(String zone, String name) {}

  private final long windowNanos;
  private final Findings findings;
  private final Map<Request, List<Exchange>> openings = new LinkedHashMap<>();
  private final Map<Worker, String> latestSession = new HashMap<>();
  private final Map<String, Long> supersededFromNanos = new HashMap<>();
  private final Map<String, Step> lastInOrder = new HashMap<>();

  Sessions(long windowNanos, Findings findings) {
    this.windowNanos = windowNanos;
    this.findings = findings;
  }

  /** Adds a request to open a session, which was sent after those before it. */
  void add(Exchange opening) {
    Request.Builder keyed = opening.request().toBuilder();
    keyed.setOpenSession(keyed.getOpenSession().toBuilder().clearReplaces());
    openings.computeIfAbsent(keyed.build(), _ -> new ArrayList<>()).add(opening);
  }

  /** Checks that each key opened one session, and returns a step for each answer's position. */
  List<Step> checkOpenings() {
    List<Step> steps = new ArrayList<>();
    openings.values().forEach(copies -> steps.addAll(check(copies)));
    return steps;
  }

  private Collection<Step> check(List<Exchange> copies) {
    Request request = copies.getFirst().request();
    long sentNanos = copies.getFirst().sentNanos();
    Worker worker = new Worker(request.getZone(), request.getOpenSession().getWorker());
    String previous = latestSession.remove(worker);
    if (previous != null) {
      supersededFromNanos.put(previous, sentNanos);
    }
    Map<Long, Step> steps = new TreeMap<>();
    for (Exchange copy : copies.stream().filter(Exchange::isAnswered).toList()) {
      if (copy.reply().getFailure().hasGeneration()) {
        continue; // It changed nothing, and the device sent it again.
      }
      String session = copy.reply().getSessionOpened().getSession();
      String earlier = latestSession.putIfAbsent(worker, session);
      if (earlier != null && !earlier.equals(session)) {
        if (copy.receivedNanos() - sentNanos < Clocks.shortestNanos(windowNanos)) {
          findings.violation(Rule.SESSION, "one key opened two sessions", copy);
        }
        supersededFromNanos.put(earlier, sentNanos);
      }
      steps.merge(
          copy.reply().getPosition(),
          new Step(request, copy.reply(), sentNanos, copy.receivedNanos()),
          (one, other) -> one.isWrite() ? one : other);
    }
    return steps.values();
  }

  /** Checks an operation, after the openings and after those that were started before it. */
  void check(Operation operation) {
    Write write = operation.first().request().getWrite();
    long supersededNanos = supersededNanos(operation);
    operation
        .decision()
        .filter(told -> told.failedWith(SESSION_SUPERSEDED))
        .filter(told -> told.receivedNanos() < supersededNanos)
        .ifPresent(told -> findings.violation(Rule.SESSION, "no later session was opened", told));
    if (operation.first().node() == Exchange.JAVA_CLIENT && write.getWaitMs() == 0) {
      operation.step().ifPresent(this::checkOrder);
    }
  }

  /** Returns from when the operation's session may have been superseded. */
  long supersededNanos(Operation operation) {
    String session = operation.first().request().getWrite().getSession();
    return supersededFromNanos.getOrDefault(session, Long.MAX_VALUE);
  }

  private void checkOrder(Step step) {
    Step before = lastInOrder.put(step.request().getWrite().getSession(), step);
    if (before != null && before.position() > step.position()) {
      findings.violation(Rule.SESSION_ORDER, step + " overtook " + before);
    }
  }
}
