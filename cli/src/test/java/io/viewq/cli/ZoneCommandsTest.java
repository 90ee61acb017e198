package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.admin.text.Json;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ZoneCommandsTest extends CommandTest {
  private ScriptedNode node;

  @BeforeEach
  void start() throws IOException {
    startNodes(1);
    node = nodes.getFirst();
    node.reply =
        Reply.newBuilder().setChanged(Changed.newBuilder().setState(TaskState.READY)).build();
  }

  @Test
  void optionsBecomeTheRequestsFieldsAndAbsentOnesStayAbsent() {
    assertThat(sentBy("claim dock a b --max 3 --lease 2m").getClaim())
        .isEqualTo(
            Claim.newBuilder().addQueues("a").addQueues("b").setMax(3).setLeaseMs(120_000).build());
    assertThat(sentBy("configure dock q --requeue-grace 2s").getConfigure().getRequeueGraceMs())
        .isEqualTo(2_000);
    assertThat(
            sentBy("configure dock q --requeue-grace unlimited").getConfigure().getRequeueGraceMs())
        .isEqualTo((1L << 53) - 1);
    assertThat(sentBy("claim dock --task @t").getClaimTask().getTask()).isEqualTo("@t");
    assertThat(sentBy("requeue dock t 7 --priority -1").getRequeue())
        .isEqualTo(Requeue.newBuilder().setTask("t").setToken(7).setPriority(-1).build());
    assertThat(sentBy("configure dock q --paused false --on-overdue requeue").getConfigure())
        .isEqualTo(
            Configure.newBuilder()
                .setQueue("q")
                .setPaused(false)
                .setOnOverdue(OnOverdue.REQUEUE)
                .build());
  }

  @Test
  void ordersCanChange() {
    assertThat(sentBy("update dock pack --add-after a --add-after b").getUpdate().getAddAfterList())
        .containsExactly("a", "b");
    node.reply = Reply.newBuilder().setEnqueued(Enqueued.getDefaultInstance()).build();
    assertThat(
            sentBy("enqueue dock pack 0 --after a --on-cancelled continue")
                .getEnqueue()
                .getTasks(0)
                .getOnCancelled())
        .isEqualTo(OnCancelled.CONTINUE);
    assertThat(viewq("tasks dock pack --tag noon").err()).contains("either a QUEUE or --tag");
  }

  @Test
  void payloadsAreReadFromStandardInput() {
    node.reply = Reply.newBuilder().setEnqueued(Enqueued.getDefaultInstance()).build();
    type("1.10\n\n{\"a\": \"é\"}\n");
    assertThat(sentBy("enqueue dock pick -").getEnqueue().getTasksList())
        .extracting(task -> task.getPayload().toStringUtf8())
        .containsExactly("1.10", "{\"a\": \"é\"}");
  }

  @Test
  void aTruncatedListOfHeldTasksSaysSo() {
    WorkerInfo.Builder worker =
        WorkerInfo.newBuilder().addHeld(ClaimedTask.newBuilder().setId("t"));
    node.reply = Reply.newBuilder().setWorker(worker).build();
    assertThat(viewq("worker dock w").out()).doesNotContain("It holds more");
    node.reply = Reply.newBuilder().setWorker(worker.setHeldTruncated(true)).build();
    assertThat(viewq("worker dock w").out()).contains("It holds more");
  }

  @Test
  void tablesEscapeUsersTextAndJsonKeepsIt() {
    ClaimedTask.Builder task =
        ClaimedTask.newBuilder()
            .setId("t\u202e")
            .setQueue("pick")
            .setToken(7)
            .setAttempt(1)
            .setLeaseMs(300_000)
            .setPayload(ByteString.copyFromUtf8("[1.10,\n2]"));
    node.reply = Reply.newBuilder().setClaims(Claims.newBuilder().addTasks(task)).build();
    assertThat(viewq("claim dock pick").out())
        .isEqualTo(
            """
            TASK     TOKEN  QUEUE  PRIORITY  ATTEMPT  LEASE  LOCK  PAYLOAD
            t\\u202e  7      pick   0         1        5m     -     [1.10,\\u000a2]
            """);
    assertThat(viewq("claim dock pick --json").out()).contains("\"payload\":[1.10,\n2]");
  }

  @Test
  void aRefusalExitsWith3() {
    node.reply = Replies.failure(ErrorCode.STALE_TOKEN, "Too old.");
    assertThat(viewq("complete dock t 7 --json"))
        .isEqualTo(
            new Outcome(
                3,
                "{\"error\":{\"code\":\"stale_token\",\"message\":\"Too old.\"}}\n",
                "viewq: stale_token: Too old.\n"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Vq3kX9_a", "-hP7wLm2c", "-h", "-V", "--help", "--version"})
  void aNameThatLooksLikeAnOptionNeverSucceedsWithoutEffect(String id) {
    Outcome bare = viewq("cancel dock " + id);
    assertThat(bare.exitCode()).isEqualTo(2);
    assertThat(bare.out()).isEmpty();
    assertThat(bare.err()).containsPattern("(then|after) --");

    run("cancel", "--nodes=127.0.0.1:" + node.port, "--", "dock", id);
    assertThat(node.lastRequest.getWrite().getCancel().getTask()).isEqualTo(id);
  }

  @Test
  void configureTakesAQueueOrALockWithItsCapacity() {
    viewq("configure dock --lock aisle --capacity 0");

    assertThat(node.lastRequest.getWrite().getConfigure())
        .isEqualTo(Configure.newBuilder().setLock("aisle").setCapacity(0).build());
    for (String rest :
        List.of("", " --lock aisle", " pick --capacity 2", " pick --lock a --capacity 2")) {
      assertThat(viewq("configure dock" + rest).exitCode()).as(rest).isEqualTo(2);
    }
  }

  @Test
  void anOptionTakesANameThatBeginsWithADash() {
    viewq("enqueue dock pick 1 --id=-Vq3 --lock -hP7");

    assertThat(node.lastRequest.getWrite().getEnqueue().getTasks(0))
        .extracting(NewTask::getId, NewTask::getLock)
        .containsExactly("-Vq3", "-hP7");
    assertThat(run("cancel", "-h").out()).contains("Usage: viewq cancel");
    assertThat(run("-V").out()).startsWith("viewq ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "configure dock pick --paused ",
        "claim dock pick --worker ",
        "resume ",
        "import orders.csv --dry-run=",
        "import orders.csv --label ",
        "token site --role admin --name a --zones ",
        "node site/n1 --data "
      })
  void anUnsetVariableIsNoChoice(String line) {
    Outcome outcome = run(line.split(" ", -1));

    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.err()).contains("it is empty");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "configure dock pick --paused null",
        "configure dock pick --paused \t",
        "cluster remove n2 --dry-run=null"
      })
  void aMissingFieldIsNotFalse(String line) {
    Outcome outcome = run(line.split(" "));

    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.err()).contains("Invalid value for option");
  }

  @Test
  void everyFailurePrintsOneJsonObject() {
    node.reply = Replies.failure(ErrorCode.NO_QUORUM, "No majority.");
    type("not a task");

    assertThat(errorOf(viewq("task dock t --timeout 100ms --json"))).isEqualTo("4 unavailable");
    assertThat(errorOf(viewq("import - --zone z --queue q --json"))).isEqualTo("2 usage");
    assertThat(errorOf(viewq("claim dock --wait 5 --json"))).isEqualTo("2 usage");
  }

  private static String errorOf(Outcome outcome) {
    JsonNode error = Json.MAPPER.readTree(outcome.out()).path("error");
    assertThat(outcome.err()).contains(error.required("message").asString());
    return outcome.exitCode() + " " + error.path("code").asString();
  }

  @Test
  void badInputExitsWith2() {
    for (String line :
        new String[] {
          "enqueue dock pick {broken",
          "enqueue dock pick 1 2 --id t",
          "claim dock",
          "claim dock pick --wait 5",
          "resolve dock nonsense",
          "task dock \uFFFD"
        }) {
      Outcome outcome = viewq(line);
      assertThat(outcome.exitCode()).as(line).isEqualTo(2);
      assertThat(outcome.err()).as(line).startsWith("viewq: ").doesNotContain("Exception");
    }
  }

  @Test
  void anUnansweredOperationExitsWith5AndItsId() {
    node.reply = Replies.failure(ErrorCode.OUTCOME_UNKNOWN, "Cut off.");
    Outcome outcome = viewq("cancel dock t --timeout 2s");
    assertThat(outcome.exitCode()).isEqualTo(5);
    assertThat(outcome.err()).contains("viewq resolve 'dock' s:1");
  }

  @Test
  void anOperationThatWasRefusedUntilTheTimeoutIsNotCalledUnknown() {
    node.reply = Replies.failure(ErrorCode.DISK_FULL, "The disk is full.");
    node.abortsOnResolve = true;
    Outcome outcome = viewq("enqueue dock pick {} --timeout 2s");
    assertThat(outcome.exitCode()).isEqualTo(4);
    assertThat(outcome.err()).contains("The disk is full.", "No task changed");
  }

  @Test
  void aRefusalAfterACopyInDoubtDoesNotSayThatNothingChanged() {
    Reply inDoubt = Replies.failure(ErrorCode.OUTCOME_UNKNOWN, "Cut off.");
    node.reply = Replies.failure(ErrorCode.FORBIDDEN, "Not yours.");
    node.firstReplies.add(
        Reply.newBuilder().setSessionOpened(SessionOpened.newBuilder().setSession("s")).build());
    node.firstReplies.add(inDoubt);
    Outcome operation = viewq("cancel dock t --json");
    assertThat(operation.exitCode()).isEqualTo(5);
    assertThat(operation.out()).contains("outcome_unknown");
    assertThat(operation.err()).contains("Not yours. To learn", "viewq resolve 'dock' s:1");
  }

  @Test
  void aRefusalAfterAnOpeningInDoubtSaysThatNoTaskChanged() {
    node.reply = Replies.failure(ErrorCode.FORBIDDEN, "Not yours.");
    node.firstReplies.add(Replies.failure(ErrorCode.OUTCOME_UNKNOWN, "Cut off."));
    node.firstReplies.add(node.reply);
    Outcome opening = viewq("cancel dock t --worker robot");
    assertThat(opening.exitCode()).isEqualTo(4);
    assertThat(opening.err()).contains("a session may have been opened", "No task changed");
  }

  @Test
  void aQuestionAboutARunningOperationDoesNotSayThatNothingChanged() {
    node.reply = Replies.failure(ErrorCode.OUTCOME_UNKNOWN, "Not yet.");
    for (String verb : new String[] {"resolve", "operation"}) {
      Outcome outcome = viewq(verb + " dock s:1 --timeout 1s");
      assertThat(outcome.exitCode()).as(verb).isEqualTo(5);
      assertThat(outcome.err()).contains("s:1 is still unknown").doesNotContain("No task changed");
    }
  }

  @Test
  void resumeLeavesAQueueThatASupervisorHasPausedSinceItWasListed() {
    QueueInfo.Builder queue = QueueInfo.newBuilder().setZone("dock").setQueue("pick");
    queue.setSettings(QueueSettings.newBuilder().setPaused(true));
    node.reply = Reply.newBuilder().setQueue(queue).build();
    node.firstReplies.add(
        Reply.newBuilder()
            .setFound(Found.newBuilder().addQueues(queue.setPausedByRestore(true)))
            .build());
    node.firstReplies.add(
        Reply.newBuilder().setSessionOpened(SessionOpened.newBuilder().setSession("s")).build());
    assertThat(viewq("resume").out()).contains("resumed: 0", "as they were: 1");
  }

  @Test
  void anExpiredOperationExitsWith5AndIsNotSentToResolve() {
    node.reply = Replies.failure(ErrorCode.OPERATION_EXPIRED, "Too late.");
    for (String line : new String[] {"cancel dock t", "resolve dock s:1", "operation dock s:1"}) {
      Outcome outcome = viewq(line);
      assertThat(outcome.exitCode()).as(line).isEqualTo(5);
      assertThat(outcome.err())
          .isEqualTo("viewq: the outcome of operation s:1 is unknown: Too late.\n");
    }
  }

  @Test
  void anUnansweredReadExitsWith4() {
    node.reply = null;
    assertThat(viewq("queues dock --timeout 10ms").exitCode()).isEqualTo(4);
  }

  @Test
  void withNoNodeTheErrorNamesWhatWasTried() {
    node.close();
    Outcome outcome = viewq("queues dock");
    assertThat(outcome.exitCode()).isEqualTo(4);
    assertThat(outcome.err()).contains("127.0.0.1:" + node.port, "viewq up");
  }

  @Test
  void theClusterIsFoundThroughItsDirectory(@TempDir Path directory) throws IOException {
    String[] args = {"cancel", "dock", "t", "--cluster", directory.toString()};
    assertThat(run(args).err()).contains("cannot read");
    Files.writeString(directory.resolve("client.toml"), "nodes = ['127.0.0.1:" + node.port + "']");
    assertThat(run(args)).isEqualTo(new Outcome(0, "ready\n", ""));
  }

  @Test
  void aClientFileOfALaterVersionIsRefused(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("client.toml"), "version = 2");

    assertThat(run("cancel", "dock", "t", "--cluster", directory.toString()).err())
        .contains("version is 2, but this viewq reads version 1");
  }

  @Test
  void anEmptyPathInTheClientFileIsNamed(@TempDir Path directory) throws IOException {
    for (String setting : List.of("ca", "token_file")) {
      Files.writeString(directory.resolve("client.toml"), setting + " = ''");

      assertThat(run("cancel", "dock", "t", "--cluster", directory.toString()).err())
          .contains("line 1: " + setting + " is empty");
    }
  }

  private Write sentBy(String line) {
    assertThat(viewq(line).err()).isEmpty();
    return node.lastRequest.getWrite();
  }
}
