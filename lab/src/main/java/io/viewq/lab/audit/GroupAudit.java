package io.viewq.lab.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.lab.audit.Findings.Evidence;
import io.viewq.lab.audit.model.Objection;
import io.viewq.lab.audit.model.Rule;
import io.viewq.lab.audit.model.Step;
import io.viewq.lab.audit.model.ZoneModel;
import io.viewq.lab.history.Entry.Blackout;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.lab.history.Entry.FeedsRead;
import io.viewq.lab.history.Entry.Settled;
import io.viewq.lab.history.History;
import io.viewq.lab.history.Text;
import io.viewq.lab.traffic.LargeWaves;
import io.viewq.protocol.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Puts one group's exchanges in position order, and checks that order and what happened in it. */
final class GroupAudit {
  private record OperationId(String session, long seq) {}

  private final History history;
  private final Findings findings;
  private final long windowNanos;
  private final Feeds feeds;
  private final List<Step> steps = new ArrayList<>();
  private final Map<String, ZoneModel> models = new HashMap<>();

  /** By zone, the time from which the model cannot know its state. */
  private final Map<String, Long> unknownFromNanos = new HashMap<>();

  GroupAudit(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    feeds = new Feeds(findings);
    windowNanos = MILLISECONDS.toNanos(history.setup().retryWindowMillis());
  }

  /** Returns the steps that have positions. */
  List<Step> check(List<Exchange> exchanges) {
    collectSteps(exchanges);
    long[] knownByNanos = RealTime.sortAndCheck(steps, findings);
    for (int i = 0; i < steps.size(); i++) {
      replay(steps.get(i), knownByNanos[i]);
    }
    exchanges.stream().filter(GroupAudit::tellsAResultAgain).forEach(this::checkRevoked);
    history.notes(Blackout.class).forEach(this::checkNoneServed);
    history.notes(Settled.class).forEach(this::checkDelaysEnded);
    history.notes(FeedsRead.class).forEach(this::checkFeeds);
    return steps;
  }

  private void checkFeeds(FeedsRead read) {
    models.forEach(
        (zone, model) -> {
          if (!unknownFromNanos.containsKey(zone)) {
            feeds.check(zone, model, read.readers());
          }
        });
  }

  private void collectSteps(List<Exchange> exchanges) {
    Sessions sessions = new Sessions(windowNanos, findings);
    Map<OperationId, Operation> operations = new LinkedHashMap<>();
    for (Exchange exchange : exchanges) {
      findings.saw(Evidence.EXCHANGES);
      Request request = exchange.request();
      if (request.hasWrite() || request.hasResolve()) {
        operations.computeIfAbsent(idOf(request), _ -> new Operation()).add(exchange);
      } else if (request.hasOpenSession()) {
        sessions.add(exchange);
      } else if (request.hasReadEvents()) {
        feeds.add(exchange);
      } else if (exchange.isAnswered()) {
        findings.saw(Evidence.READS_ANSWERED);
        steps.add(
            new Step(request, exchange.reply(), exchange.sentNanos(), exchange.receivedNanos()));
      }
    }
    steps.addAll(sessions.checkOpenings());
    for (Operation operation : operations.values()) {
      operation.check(windowNanos, sessions.supersededNanos(operation), findings);
      sessions.check(operation);
      operation.step().ifPresent(steps::add);
      if (operation.decision().isEmpty()) {
        operation.firstLiveCopy().ifPresent(copy -> undecided(operation, copy));
      }
    }
  }

  private static OperationId idOf(Request request) {
    return request.hasWrite()
        ? new OperationId(request.getWrite().getSession(), request.getWrite().getSeq())
        : new OperationId(request.getResolve().getSession(), request.getResolve().getSeq());
  }

  private void undecided(Operation operation, Exchange copy) {
    String zone = copy.request().getZone();
    if (!operation.hasExpired()) {
      findings.violation(Rule.PROGRESS, "an operation was never decided", copy);
    } else {
      findings.saw(Evidence.OPERATIONS_EXPIRED_UNDECIDED);
      if (!unknownFromNanos.containsKey(zone)) {
        findings.gap(
            "%s was replayed only up to %s: an outage outlasted an operation's retry window"
                .formatted(zone, Text.time(copy.sentNanos())));
      }
    }
    unknownFromNanos.merge(zone, copy.sentNanos(), Math::min);
  }

  private void replay(Step step, long knownByNanos) {
    String zone = step.request().getZone();
    if (LargeWaves.isOwnZone(zone)
        || knownByNanos >= unknownFromNanos.getOrDefault(zone, Long.MAX_VALUE)) {
      return;
    }
    try {
      models
          .computeIfAbsent(zone, _ -> new ZoneModel(history.setup().mayHaveOlderNodes()))
          .take(step, knownByNanos);
      findings.saw(Evidence.STEPS_REPLAYED_ON_THE_MODEL);
    } catch (Objection objection) {
      findings.violation(objection.rule(), objection.getMessage() + ", but " + step);
      unknownFromNanos.put(zone, Long.MIN_VALUE);
    }
  }

  private static boolean tellsAResultAgain(Exchange exchange) {
    return (exchange.request().hasWrite() && exchange.reply().getReplayed())
        || exchange.reply().getResolved().hasOriginal();
  }

  private void checkRevoked(Exchange replay) {
    ZoneModel model = models.get(replay.request().getZone());
    if (model == null || unknownFromNanos.containsKey(replay.request().getZone())) {
      return;
    }
    if (replay.reply().getRevokedCount() > 0) {
      findings.saw(Evidence.REPLAYS_WITH_REVOKED_TASKS);
    }
    try {
      model.checkRevoked(replay);
    } catch (Objection objection) {
      findings.violation(objection.rule(), String.valueOf(objection.getMessage()), replay);
    }
  }

  private void checkNoneServed(Blackout blackout) {
    for (Step step : steps) {
      if (step.sentNanos() > blackout.fromNanos() && step.receivedNanos() < blackout.toNanos()) {
        findings.violation(Rule.MAJORITY, "most nodes were down, but " + step);
      }
    }
  }

  private void checkDelaysEnded(Settled settled) {
    for (Step step : steps) {
      if (step.sentNanos() > settled.atNanos()
          && step.reply().getQueues().getQueuesList().stream().anyMatch(q -> q.getDelayed() > 0)) {
        findings.violation(Rule.TIMER, "every delay should have ended, but " + step);
      }
    }
  }
}
