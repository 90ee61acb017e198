package io.viewq.client;

import static io.viewq.client.FakeCluster.NO_HEDGING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Update;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Holds the client to the table of outcomes, which the Python client's tests also read. */
class OutcomesTest extends ScriptedTest {
  private static final Map<String, Class<?>> ERRORS =
      Map.of(
          "task", TaskException.class,
          "refused", ViewqException.class,
          "access", AccessException.class,
          "session_ended", SessionEndedException.class,
          "no_answer", NoAnswerException.class,
          "unknown", OutcomeUnknownException.class);

  private final Deque<String> steps = new ArrayDeque<>();
  private Runnable lateAnswer = () -> {};

  @ParameterizedTest(name = "{0}: {1}")
  @CsvFileSource(resources = "/outcomes.csv")
  void reports(String name, String copies, String outcome, String code) {
    boolean isHedged = copies.startsWith("late:") || copies.startsWith("silent ");
    Session session =
        open(cluster.client().minHedgeDelay(isHedged ? Duration.ofMillis(10) : NO_HEDGING));
    steps.addAll(List.of(copies.split(" ", -1)));
    cluster.answersOpenings = !name.startsWith("open");
    cluster.script = this::receive;
    Call<?> call = call(session, name);

    Throwable error =
        catchThrowable(
            (copies.equals("silent") ? call.deadline(Duration.ofMillis(50)) : call)::run);

    if (outcome.equals("result")) {
      assertThat(error).isNull();
      return;
    }
    assertThat(error).isExactlyInstanceOf(ERRORS.get(outcome));
    if (code != null) {
      assertThat(((ViewqException) error).code()).isEqualTo(codeOf(code));
    }
    if (error instanceof OutcomeUnknownException unknown) {
      assertThat(unknown.hasId() ? unknown.id().toString() : "")
          .isEqualTo(name.equals("open") || name.equals("sessionless") ? "" : "robot:1");
    }
  }

  private static Call<?> call(Session session, String name) {
    ClaimedTask task = ClaimedTask.newBuilder().setId("t").build();
    return switch (name) {
      case "enqueue" -> session.enqueue("q", "0");
      case "sessionless" ->
          session.zone().enqueue("q", List.of(NewTask.newBuilder().setId("t").build()));
      case "claim" -> session.claim("q");
      case "claim_wait" -> session.claim(Duration.ofMinutes(1), "q");
      case "claim_task" -> session.claimTask("t");
      case "complete" -> session.complete(task);
      case "requeue" -> session.requeue(task, Duration.ZERO);
      case "extend" -> session.extend(task);
      case "cancel" -> session.cancel("t");
      case "release" -> session.release("t");
      case "update" -> session.update(Update.newBuilder().setTask("t").build());
      case "configure" -> session.configure(Configure.newBuilder().setQueue("q").build());
      case "open" -> session.zone().openSession("robot");
      case "open_unnamed" -> session.zone().openSession();
      case "resolve" -> session.zone().resolve(new OperationId("robot", 1));
      case "read" -> session.zone().queues();
      default -> throw new IllegalArgumentException(name);
    };
  }

  private synchronized void receive(Received copy) {
    String step = steps.size() > 1 ? steps.remove() : steps.element();
    if (step.startsWith("late:")) {
      lateAnswer = () -> play(step.substring("late:".length()), copy);
    } else {
      play(step, copy);
      lateAnswer.run();
      lateAnswer = () -> {};
    }
  }

  private void play(String step, Received copy) {
    switch (step) {
      case "ok" -> copy.answer(cancelled());
      case "lost" -> copy.hangUp();
      case "silent" -> {}
      default -> {
        cluster.refusesTokens = step.equals("unauthenticated");
        copy.refuse(codeOf(step));
      }
    }
  }

  private static ErrorCode codeOf(String word) {
    return Arrays.stream(ErrorCode.values())
        .filter(code -> code.name().equalsIgnoreCase(word))
        .findAny()
        .orElseThrow();
  }
}
