package io.viewq.lab.demo;

import io.viewq.lab.demo.Failover.Case;
import io.viewq.lab.link.Grant;
import io.viewq.lab.link.Operation;
import io.viewq.lab.load.Exchange;
import io.viewq.lab.load.Verdict;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Tells the demo's story, each step with the time since its start. */
final class Narrator {
  private final PrintWriter out;
  private final long startNanos = System.nanoTime();

  Narrator(PrintWriter out) {
    this.out = out;
  }

  Duration elapsed() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Tells a step, whose text may have several lines. */
  void step(String text) {
    double seconds = elapsed().toMillis() / 1e3;
    out.printf("%5.1f s  %s%n", seconds, text.strip().replaceAll("\n(?=.)", "\n         "));
  }

  void failover(String victim, Failover failover) {
    step(
        """
        %s a new sequencer. %s left %d operations unanswered, and their
        devices sent them again, under the same IDs, to other servers:

        %s

        %s
        """
            .formatted(
                failover.groups() == 1 ? "1 group has" : failover.groups() + " groups have",
                victim,
                failover.replayed().size() + failover.retried().size(),
                replayed(victim, failover.replayed()),
                retried(failover.retried())));
    out.println();
  }

  void verdict(Verdict verdict, long operations, long longestWaitNanos) {
    if (!verdict.passed()) {
      step("THE CHECK FAILED.\n" + String.join("\n", verdict.complaints()));
      return;
    }
    step(
        """
        The devices have emptied the queues. All %,d answers under load were right.
          Tasks enqueued: %,d. Completed, once each: %,d. The cluster counts the same.
          No task was lost or given out twice, and no lock had two holders.
          The longest wait of any device, from the kill to the end, was %s.
        """
            .formatted(
                operations,
                verdict.tasks().total(),
                verdict.tasks().completed(),
                millis(longestWaitNanos)));
  }

  private static String replayed(String victim, List<Case> cases) {
    return best(cases)
        .map(
            example ->
                """
                - %d had been applied already, and got their original results.
                  %s
                  %s had ordered that at position %,d. The answer was replayed after %s%s."""
                    .formatted(
                        cases.size(),
                        request(example.exchange()),
                        victim,
                        example.exchange().answer().position(),
                        millis(example.exchange().waitNanos()),
                        outcome(example.exchange())))
        .orElse("- None had been applied already, this time.");
  }

  private static String retried(List<Case> cases) {
    return best(cases)
        .map(
            example ->
                """
                - %d had not been applied, and now were, once each.
                  %s
                  %s took over at position %,d and ordered it at %,d. The answer came after %s%s."""
                    .formatted(
                        cases.size(),
                        request(example.exchange()),
                        example.view().sequencer(),
                        example.view().position(),
                        example.exchange().answer().position(),
                        millis(example.exchange().waitNanos()),
                        outcome(example.exchange())))
        .orElse("- None had to be applied anew, this time.");
  }

  /** Prefers a claim that got a task, and then the longest wait. */
  private static Optional<Case> best(List<Case> cases) {
    return cases.stream()
        .max(
            Comparator.comparingInt((Case c) -> c.exchange().answer().tasks().size())
                .thenComparingLong(c -> c.exchange().waitNanos()));
  }

  private static String request(Exchange exchange) {
    String what =
        switch (exchange.operation()) {
          case Operation.Enqueue(_, var tasks) -> "enqueueing task " + tasks.getFirst().id();
          case Operation.Claim _ -> "claiming a task";
          case Operation.Complete(Grant task, var next) ->
              next == null
                  ? "completing task " + task.id()
                  : "completing a task and claiming its next";
          case Operation.Requeue(Grant task) -> "requeueing task " + task.id();
          case Operation.Extend(Grant task) -> "extending task " + task.id();
          case Operation.ById named -> "asking for task " + named.id();
        };
    return "Device %d, in zone %s, was %s.".formatted(exchange.device(), exchange.zone(), what);
  }

  private static String outcome(Exchange exchange) {
    List<Grant> tasks = exchange.answer().tasks();
    return tasks.isEmpty()
        ? ""
        : ":\n  it got task %s, and no other".formatted(tasks.getFirst().id());
  }

  private static String millis(long nanos) {
    return "%,.0f ms".formatted(nanos / 1e6);
  }
}
