package io.viewq.lab.scenario;

import static java.util.Objects.requireNonNull;

import io.viewq.admin.local.Inspector.View;
import io.viewq.admin.local.Inspector.ViewChange;
import io.viewq.admin.local.LocalNode;
import io.viewq.lab.stage.Groups;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.lab.stage.Trial;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * A sequencer dies with 50,000 messages in flight in one group, sent through its other members.
 * They are sent in one burst with some more, and it is killed when that many still lack an answer.
 * Each trial first kills it with none in flight, for comparison.
 */
final class FlushBacklog implements Script {
  private static final int MESSAGES = 50_000;
  // Code that has not been compiled yet cannot send a burst faster than it is answered.
  private static final int REHEARSALS = 5;

  /** Some are answered before the last is sent. */
  private static final double SENT_PER_MESSAGE = 1.4;

  /** And some more before the signal has taken effect. */
  private static final double UNANSWERED_PER_MESSAGE = 1.06;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    int messages = stage.setup().scaled(MESSAGES);
    for (int i = 0; i < REHEARSALS; i++) {
      try (Backlog backlog = prepare(stage, messages)) {
        backlog.send();
        backlog.awaitAnswers();
      }
    }
    stage.trials(
        trial -> {
          double unloaded = kill(stage, trial, 0);
          stage.gauge("detection to view with none in flight, ms").record(unloaded);
          trial.restore();
          double loaded = kill(stage, trial, messages);
          stage.gauge("detection to view, ms").atMost(50).record(loaded);
          stage
              .gauge("that, times the former")
              .medianAtMost(2)
              .record(loaded / Math.max(1, unloaded));
        });
  }

  private static Backlog prepare(Stage stage, int messages)
      throws IOException, InterruptedException {
    Groups groups = stage.groups();
    List<LocalNode> replicas = groups.replicasOf(groups.busiest());
    return new Backlog(
        stage, groups.zoneIn(groups.busiest()), replicas.subList(1, replicas.size()), messages);
  }

  /** Returns how long the slowest survivor took from its suspicion to the new view, in ms. */
  private static double kill(Stage stage, Trial trial, int messages)
      throws IOException, InterruptedException {
    int group = stage.groups().busiest();
    LocalNode sequencer = stage.groups().sequencerOf(group);
    View before = requireNonNull(stage.inspector().views().get(group));
    try (Backlog backlog = prepare(stage, (int) (SENT_PER_MESSAGE * messages))) {
      backlog.send();
      backlog.awaitUnanswered((long) (UNANSWERED_PER_MESSAGE * messages));
      Instant fault = Instant.now();
      trial.harm(sequencer).killWithoutWaiting();
      long inFlight = backlog.unanswered();
      Instant drained = backlog.awaitAnswers();
      trial.kill(sequencer);
      Thread.sleep(stage.setup().duration());
      backlog.audit();
      if (messages > 0) {
        stage.gauge("in flight at its death").atLeast(messages).count(inFlight);
        stage
            .gauge("fault to last answer, ms")
            .atMost(500)
            .count(Duration.between(fault, drained).toMillis());
        stage.gauge("messages refused").atMost(0).count(backlog.refused());
        List<ViewChange> views = stage.inspector().changesSince(group, before);
        stage.gauge("flushes").atMost(1).count(views.stream().filter(ViewChange::isFlush).count());
        // One that lacks an answer may have been delivered already, and is then no load on a flush.
        stage
            .gauge("ordered only in the new view")
            .atLeast(messages)
            .count(views.isEmpty() ? 0 : backlog.orderedAfter(views.getFirst().position()));
      }
      double millis = stage.inspector().lastFlushMillis(group);
      stage.check(millis > 0, "no survivor has timed the flush");
      return millis;
    }
  }
}
