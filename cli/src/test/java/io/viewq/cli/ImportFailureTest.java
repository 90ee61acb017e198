package io.viewq.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Imports of rows that wait for a task outside the file, when the zone fails them. */
class ImportFailureTest extends CommandTest {
  private static final String IMPORT = "import - --format csv --zone z --queue q";
  private static final String STEP = "id,after\no1,refill\n";
  private static final Reply OWN_ID_IS_FREE = failure(ErrorCode.TASK_NOT_FOUND);

  private ScriptedNode node;

  @BeforeEach
  void start() throws IOException {
    startNodes(1);
    node = nodes.getFirst();
    type(STEP);
  }

  @Test
  void aGroupThatDoesNotAnswerGivesItsExitCode() {
    Outcome outcome = viewq(IMPORT + " --timeout 200ms");

    assertThat(outcome.err()).contains("nothing was imported").doesNotContain("Exception");
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
  }

  @Test
  void aRefusedTokenGivesItsExitCode() {
    node.reply = failure(ErrorCode.FORBIDDEN);

    assertThat(viewq(IMPORT).exitCode()).isEqualTo(ExitCode.DENIED.number());
  }

  /** Otherwise the zone would not remember that task for this one, nor know a repeat as such. */
  @Test
  void aRowIsSentWithTheCompletedTasksInItsAfter() {
    node.firstReplies.add(OWN_ID_IS_FREE);
    node.firstReplies.add(task(TaskState.COMPLETED));
    node.reply = Reply.newBuilder().setEnqueued(Enqueued.getDefaultInstance()).build();

    assertThat(viewq(IMPORT).exitCode()).isZero();
    assertThat(node.lastRequest.getWrite().getEnqueue().getTasks(0).getAfterList())
        .containsExactly("refill");
  }

  @Test
  void noBatchOvertakesOneThatMayBeRefused() {
    String later = IntStream.range(2, 3_000).mapToObj("o%d,\n"::formatted).collect(joining());
    type(STEP + later);
    node.firstReplies.add(OWN_ID_IS_FREE);
    node.firstReplies.add(task(TaskState.READY));

    viewq(IMPORT + " --timeout 3s");

    assertThat(node.highestSeq.get()).isLessThanOrEqualTo(1);
  }

  @Test
  void aTaskThatIsForgottenMeanwhileIsNamed() {
    node.firstReplies.add(OWN_ID_IS_FREE);
    node.firstReplies.add(task(TaskState.READY));
    node.firstReplies.add(
        Reply.newBuilder().setSessionOpened(SessionOpened.newBuilder().setSession("s")).build());
    node.reply = failure(ErrorCode.TASK_NOT_FOUND);

    Outcome outcome = viewq(IMPORT);

    assertThat(outcome.err()).contains("waits for 'refill'", "take it out of `after`");
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.REFUSED.number());
  }

  @Test
  void aRowThatIsInAlreadyMayWaitForAForgottenTask() {
    // Its task and the forgotten one are read to compare the two, and again to check its `after`.
    node.firstReplies.add(task(TaskState.READY));
    node.firstReplies.add(failure(ErrorCode.TASK_NOT_FOUND));
    node.firstReplies.add(failure(ErrorCode.TASK_NOT_FOUND));
    node.firstReplies.add(task(TaskState.READY));
    node.reply = Reply.newBuilder().setEnqueued(Enqueued.getDefaultInstance()).build();

    assertThat(viewq(IMPORT).exitCode()).isZero();
  }

  @Test
  @Timeout(180)
  void aMillionAwaitedIdsFitASmallHeap(@TempDir Path scratch) throws Exception {
    String after =
        IntStream.range(0, 100).mapToObj("\"%%1$d-%d\""::formatted).collect(joining(","));
    String row = "{\"id\": \"o%1$d\", \"payload\": 1, \"after\": [" + after + "]}";
    Path file =
        Files.write(
            scratch.resolve("steps"), IntStream.range(0, 10_000).mapToObj(row::formatted).toList());
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx72m",
                "-XX:ActiveProcessorCount=2",
                "--class-path=" + System.getProperty("java.class.path"),
                Viewq.class.getName()));
    command.addAll(List.of("import", file.toString(), "--zone=z", "--queue=q", "--dry-run"));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(process.inputReader().readAllAsString()).contains("10,000 tasks were valid");
    assertThat(process.waitFor()).isZero();
  }

  private static Reply task(TaskState state) {
    return Reply.newBuilder().setTask(TaskInfo.newBuilder().setState(state)).build();
  }

  private static Reply failure(ErrorCode code) {
    return Reply.newBuilder()
        .setFailure(Failure.newBuilder().setCode(code).setTask("refill").setMessage("No."))
        .build();
  }
}
