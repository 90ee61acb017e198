package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.succeed;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.client.ViewqClient;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An import succeeds only if each row is one task that will be done, or was. */
@Timeout(120)
class ImportOutcomeTest {
  @TempDir private static Path scratch;
  private static InProcessCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new InProcessCluster(scratch);
    cluster.init(1, "--groups=2");
    cluster.start(1);
    cluster.awaitReady();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void rowsThatWaitForACancelledTaskAreNamed() throws IOException {
    String steps = "id,after\npack-1,pick-1\nship-1,pack-1\nfree-1,\n";
    succeed(load("born", "id\npick-1\n"));
    succeed(cluster.viewq("cancel born pick-1"));

    for (String options : new String[] {"born", "born", "born --reopen-cancelled"}) {
      assertRefused(
          load(options, steps),
          "line 2: The task 'pack-1' in born is cancelled, because its `after` names 'pick-1'",
          "line 3: The task 'ship-1'",
          "2 tasks were cancelled or held up");
    }
    assertRefused(cluster.viewq("enqueue born q 1 --after pick-1"), "'pick-1'", "cancelled");

    succeed(load("born --reopen-cancelled", "id\npick-1\n"));
    succeed(load("born --reopen-cancelled", steps));
    succeed(cluster.viewq("enqueue born q 1 --after ship-1"));
  }

  @Test
  void rowsThatContinueAreHeldUpOnlyByADeadTask() throws IOException {
    String steps = "id,after,On cancelled\npack-1,pick-1,Continue\nship-1,pack-1,\n";
    succeed(load("onward", "id\npick-1\npick-2\n"));
    succeed(cluster.viewq("cancel onward pick-1"));
    succeed(cluster.viewq("requeue onward pick-2 " + claim("onward") + " --dead"));

    succeed(load("onward", steps));
    succeed(load("onward", steps));

    assertRefused(load("onward", steps.replace("-1", "-2")), "2 tasks were cancelled or held up");
    assertBad(load("onward", steps.replace("Continue", "go")), "Write cancel or continue");
  }

  @Test
  void rowsWhoseHoldersWereAskedToStopAreNamed() throws IOException {
    String wave = "id,tag,after\npick-1,w,\npack-1,w,pick-1\npick-2,w,\n";
    succeed(load("held", wave));
    long token = claim("held");
    succeed(load("held", wave));
    succeed(cluster.viewq("cancel held --tag w"));

    assertRefused(
        load("held --reopen-cancelled", wave),
        "line 2: The id 'pick-1' in held is that of a held task whose cancellation",
        "line 3: The task 'pack-1' in held is blocked",
        "Once the holders have stopped");
    assertRefused(load("held", "id,after\nship-1,pack-1\n"), "line 2: The task 'ship-1'");
    assertRefused(cluster.viewq("enqueue held q {} --id pick-1"), "'pick-1'");
    assertRefused(cluster.viewq("enqueue held q {} --after pack-1"), "'pick-1'");

    succeed(cluster.viewq("requeue held pick-1 " + token));
    assertThat(succeed(load("held --reopen-cancelled", wave)).out()).contains("2 tasks were added");
  }

  @Test
  void aDeadRowIsNamed() throws IOException {
    succeed(load("dead", "id\npick-1\n"));
    succeed(cluster.viewq("requeue dead pick-1 %d --dead".formatted(claim("dead"))));

    assertRefused(load("dead", "id\npick-1\n"), "line 2:", "a dead task", "viewq release");
    assertRefused(cluster.viewq("enqueue dead q {} --id pick-1"), "is dead", "viewq release");
    assertRefused(cluster.viewq("enqueue dead q {} --after pick-1"), "'pick-1' is dead");
  }

  @Test
  void anOrderThatGainsALineIsRefusedWholeUntilItsPackIsCancelled() throws IOException {
    String grown = "id,after\nline-1,\nline-2,\npack,\"[\"\"line-1\"\",\"\"line-2\"\"]\"\n";
    succeed(load("grown", "id,after\nline-1,\npack,line-1\n"));

    assertBad(load("grown", grown), "line 4:", "'line-2' in its `after` would be added now");
    assertThat(ready("grown")).isOne();
    succeed(load("grown", "id\nline-2\n"));
    assertBad(load("grown", grown), "line 4:", "does not wait for 'line-2'", "1 row is bad");

    succeed(cluster.viewq("cancel grown pack"));
    succeed(load("grown --reopen-cancelled", grown));
    assertThat(cluster.viewq("task grown pack").out()).contains("line-1, line-2");
    succeed(cluster.viewq("complete grown line-1 " + claim("grown")));
    assertThat(succeed(load("grown", grown)).out()).contains("3 tasks were there already");
  }

  @Test
  void aLabelIsRefusedWithOtherColumns() throws IOException {
    String options = "columns --label morning --header-line 1";
    succeed(load(options, "sku,qty\nS-1,4\nS-2,7\n"));
    succeed(cluster.viewq("cancel columns --in-queue q"));
    succeed(load(options + " --reopen-cancelled", "qty,sku\n7,S-2\n4,S-1\n"));

    for (String edited :
        List.of(
            "sku,quantity\nS-1,4\nS-2,7\n",
            "SKU,qty\nS-1,4\nS-2,7\n",
            "sku,qty,note\nS-1,4,\nS-2,7,\n",
            "sku,qty,lock\nS-1,4,p1\nS-2,7,\n",
            "sku\nS-1\nS-2\n",
            "queue,sku,n\nfresh,S-9,1\nq,S-1,4\n")) {
      assertAnotherFile(load(options, edited));
    }

    succeed(
        load(
            options + " --columns sku,qty,note --ignore note", "SKU,n,note\nS-1,4,cold\nS-2,7,\n"));
    assertThat(cluster.viewq("queues columns --json").out())
        .contains("\"ready\":2")
        .doesNotContain("fresh");
    succeed(load(options.replace("morning", "noon"), "sku\nS-1\n"));
  }

  @Test
  void aFileThatChangesGainsOrLosesARowIsAnother() throws IOException {
    String table = "sku,qty\nS-1,4\nS-2,7\n";

    assertAddsNothing("changed", "--header-line 1", table, table.replace("7", "7.0"));
    assertAddsNothing("gained", "--header-line 1", table, table + "S-2,7\n");
    assertAddsNothing("lost", "--header-line 1", table, "sku,qty\nS-1,4\n");
  }

  @Test
  void theSameRowsSavedAnotherWayAreTheSameFile() throws IOException {
    String options = "saved --label morning --header-line 1";
    succeed(load(options, "sku,qty\nS-1,4\nS-2,7\n"));

    for (String same :
        List.of(
            "\uFEFFsku,qty\r\nS-1,4\r\nS-2,7\r\n\r\n",
            "qty;sku\n7;\"S-2\"\n4; S-1",
            "sku\tqty\rS-1\t4\rS-2\t7\r")) {
      assertThat(succeed(load(options, same)).out()).contains("2 tasks were there already");
    }
  }

  @Test
  void oneFileGoesToTwoQueuesAndItsChangeToNeither() throws IOException {
    String options = "twice --label morning --format payloads --queue ";
    for (String queue : List.of("a", "b", "a", "b")) {
      succeed(loadAsItSays("--zone " + options + queue, "1\n"));
    }

    for (String queue : List.of("a", "b")) {
      assertAnotherFile(loadAsItSays("--zone " + options + queue, "1\n2\n"));
      assertThat(cluster.viewq("tasks twice %s --json".formatted(queue)).out())
          .containsOnlyOnce("payload");
    }
  }

  @Test
  void aLoneRowThatChangesItsZoneOrItsQueueAndContentsAddsNothing() throws IOException {
    String options = "--label lone --format jsonl";
    String row = "{\"zone\": \"%s\", \"queue\": \"%s\", \"payload\": %d}\n";
    succeed(loadAsItSays(options, row.formatted("lone-1", "pikc", 1)));

    assertAnotherFile(loadAsItSays(options, row.formatted("lone-1", "pick", 2)));
    assertAnotherFile(loadAsItSays(options, row.formatted("lone-2", "pikc", 1)));
    assertAnotherFile(
        loadAsItSays(options + " --zone lone-1", "{\"queue\": \"pick\", \"payload\": 2}\n"));
    succeed(loadAsItSays(options, row.formatted("lone-1", "pikc", 1)));
  }

  /** The ids and hashes are those that release 0.4.0 makes for this file. */
  @Test
  void anImportThatRelease040BeganIsFinished() throws IOException {
    Enqueue firstBatch =
        Enqueue.newBuilder()
            .setQueue("pick")
            .setLabel(
                Label.newBuilder()
                    .setName(6386504431805311516L)
                    .setFile(900412067966744280L)
                    .setQueues(2)
                    .setQueuesHash(7377631223625583953L))
            .addTasks(
                NewTask.newBuilder()
                    .setId("f8fd57ed25c6f27856eb94e0-1")
                    .setPayload(ByteString.copyFromUtf8("1")))
            .build();
    try (ViewqClient client = cluster.operator().javaClient(List.of(cluster.address(1))).build()) {
      client.zone("begun").openSession().run().enqueue(firstBatch).run();
    }
    String options = "--zone begun --label morning --format jsonl";
    String row = "{\"queue\": \"%s\", \"payload\": %d}\n";
    String file = row.formatted("pick", 1).repeat(2) + row.formatted("pack", 2);

    assertAnotherFile(loadAsItSays(options, file.replace('1', '3')));
    assertThat(succeed(loadAsItSays(options, file)).out())
        .contains("2 tasks were added. 1 task was there already");
    assertThat(succeed(loadAsItSays(options, file)).out()).contains("3 tasks were there already");
  }

  @Test
  void rowsThatWaitForADeadStepWhichTheirOrderHasGainedAreNamed() throws IOException {
    String order = "id,after\npack-1,pick-1\nship-1,pack-1\n";
    succeed(cluster.viewq("enqueue repicked slow 1 --id pick-1"));
    succeed(load("repicked", "id\nrepick-1\n"));
    succeed(load("repicked", order));
    succeed(cluster.viewq("update repicked pack-1 --add-after repick-1"));
    succeed(load("repicked", order));

    succeed(cluster.viewq("requeue repicked repick-1 " + claim("repicked") + " --dead"));

    assertRefused(
        load("repicked", order),
        "line 2: The task 'pack-1'",
        "'repick-1'",
        "line 3: The task 'ship-1'");
  }

  @Test
  void newStepsAreLeftOutIfOtherWorkHasTheIdOfARowBeforeThem() throws IOException {
    succeed(load("taken", "id,bin\npick-1,A\npick-2,B\n"));
    succeed(cluster.viewq("complete taken pick-1 " + claim("taken")));
    String rows =
        "id,after,bin\n%s,,C\npick-2,,B\npack-9,%1$s,C\nship-9,pack-9,C\npack-2,pick-2,B\n";

    assertRefused(
        load("taken", rows.formatted("pick-1")),
        "differs",
        "line 4: The task 'pack-9' in taken is not added, because its `after` names 'pick-1'",
        "2 tasks were not added, because `after` names such a row");

    assertThat(cluster.viewq("task taken pack-9").exitCode()).isNotZero();
    assertThat(cluster.viewq("task taken ship-9").exitCode()).isNotZero();
    assertThat(succeed(cluster.viewq("task taken pack-2")).out()).contains("blocked");
    assertThat(succeed(load("taken", rows.formatted("pick-9"))).out())
        .contains("3 tasks were added");
  }

  @Test
  void aPickIsNotReopenedBehindItsPack() throws IOException {
    String order = "id,after,on_cancelled\npick-1,,\npack,pick-1,continue\n";
    succeed(load("behind", order));
    succeed(cluster.viewq("cancel behind pick-1"));

    assertBad(load("behind --reopen-cancelled", order), "would not wait for 'pick-1'");

    succeed(cluster.viewq("cancel behind pack"));
    succeed(load("behind --reopen-cancelled", order));
    assertThat(succeed(cluster.viewq("task behind pack")).out()).contains("blocked");
  }

  @Test
  void aLabelledFileIsTheSameWithItsLocksInAnotherOrder() throws IOException {
    String options = "--zone reordered --queue q --label noon --format jsonl";
    succeed(loadAsItSays(options, rowsWithLocks("p1 a7", "a7 p1", "p2 a7")));

    assertThat(succeed(loadAsItSays(options, rowsWithLocks("a7 p2", "a7 p1", "a7 p1"))).out())
        .contains("3 tasks were there already");
  }

  /**
   * The ids and hashes are those that release 0.5.0 makes for this file, in whose order they lie.
   */
  @Test
  void anImportThatRelease050BeganIsFinished() throws IOException {
    NewTask.Builder task =
        NewTask.newBuilder().setPayload(ByteString.copyFromUtf8("1")).addLocks("p1").addLocks("a7");
    Enqueue firstBatch =
        Enqueue.newBuilder()
            .setQueue("q")
            .setLabel(
                Label.newBuilder().setName(2943187765731340015L).setFile(5610252941937290647L))
            .addTasks(task.setId("a7f61c51f96063305ffd346f-1"))
            .addTasks(task.setId("82f68322741b04799ad86017-1"))
            .build();
    try (ViewqClient client = cluster.operator().javaClient(List.of(cluster.address(1))).build()) {
      client.zone("sorted").openSession().run().enqueue(firstBatch).run();
    }
    String options = "--zone sorted --queue q --label noon --format jsonl";
    String file = rowsWithLocks("p1 a7", "a7 p1", "p2 a7");

    assertThat(succeed(loadAsItSays(options, file)).out())
        .contains("1 task was added. 2 tasks were there already");
    assertThat(succeed(loadAsItSays(options, file)).out()).contains("3 tasks were there already");
  }

  private static String rowsWithLocks(String... pairs) {
    StringBuilder rows = new StringBuilder();
    for (String pair : pairs) {
      rows.append("{\"payload\": 1, \"locks\": [\"%s\"]}\n".formatted(pair.replace(" ", "\", \"")));
    }
    return rows.toString();
  }

  @Test
  void aRowThatIsOtherWorkThanItsIdsTaskIsNamedEvenOnceThatIsCompleted() throws IOException {
    String table = "id,sku\no-1,S-1\n";
    succeed(load("other", table));
    succeed(cluster.viewq("update other o-1 --queue rush"));
    succeed(load("other", table));
    assertRefused(loadAsItSays("--zone other --queue pack", table), "line 2:", "differs");

    succeed(cluster.viewq("update other o-1 --queue q"));
    succeed(cluster.viewq("complete other o-1 " + claim("other")));

    succeed(load("other", table));
    assertRefused(load("other", table.replace("S-1", "S-2")), "a completed task that differs");
    assertRefused(cluster.viewq("enqueue other q 1 --id o-1"), "a completed task with another");
  }

  @Test
  void theOptionsConfineALabel() throws IOException {
    String options = "--label confined --format jsonl --zone ";
    succeed(loadAsItSays(options + "own-10", "{\"queue\": \"q\", \"payload\": 1}\n"));

    succeed(loadAsItSays(options + "own-1", "{\"queue\": \"q\", \"payload\": 2}\n"));
    succeed(loadAsItSays(options + "own-1 --queue r", "{\"payload\": 3}\n"));
  }

  @Test
  void aRowThatLosesItsIdAddsNothing() throws IOException {
    assertAddsNothing(
        "unnamed", "--format jsonl", "{\"id\": \"o-1\", \"payload\": 1}\n", "{\"payload\": 1}\n");
  }

  @Test
  void rowsThatGainIdsOrChangeQueuesAddNothing() throws IOException {
    assertAddsNothing("named", "--header-line 1", "sku,qty\nS-1,4\n", "id,sku,qty\no-1,S-1,4\n");
    assertAddsNothing(
        "rerouted", "--header-line 1", "queue,sku\nq,S-1\nq,S-2\n", "queue,sku\nq,S-1\nr,S-2\n");
  }

  @Test
  void aRowWhoseMistypedQueueIsCorrectedAddsNothing() throws IOException {
    String table = "queue,sku\nq,S-1\npikc,S-2\n";

    assertAddsNothing("typo", "--header-line 1", table, table.replace("pikc", "q"));
    assertAddsNothing("typo-new", "--header-line 1", table, table.replace("pikc", "pick"));
  }

  @Test
  void rowsWithIdsMayComeAndGoUnderALabel() throws IOException {
    String options = "mixed --label morning --format jsonl";
    String lines = "{\"id\": \"o-1\", \"payload\": 1}\n{\"payload\": 2}\n";
    succeed(load(options, lines));

    succeed(load(options, lines.replace("o-1", "o-2")));

    assertThat(ready("mixed")).isEqualTo(3);
  }

  @Test
  void aRenamedFieldThatOneLineLacksAddsNothing() throws IOException {
    String lines = "{\"sku\": 1}\n{\"sku\": 2, \"qty\": 4}\n";

    assertAddsNothing("optional", "--format payloads", lines, lines.replace("qty", "n"));
  }

  @Test
  void aRenamedNestedFieldAddsNothing() throws IOException {
    String line = "{\"line\": {\"qty\": 4}}\n";

    assertAddsNothing("nested", "--format payloads", line, line.replace("qty", "n"));
  }

  @Test
  void swappedHeadingsAddNothing() throws IOException {
    assertAddsNothing("swapped", "--header-line 1", "to,from\nA-1,B-1\n", "from,to\nA-1,B-1\n");
  }

  @Test
  void aRenamedFieldAmongManySetsOfNamesAddsNothing() throws IOException {
    String lines = lines(17, "{\"qty\": 4, \"note%d\": 1}"::formatted);

    assertAddsNothing("varied", "--format payloads", lines, lines.replace("qty", "n"));
  }

  @Test
  void aRowFarBehindADeadTaskIsNamed() throws IOException {
    String chain = lines(250, n -> "step-%d,step-%d".formatted(n + 1, n));
    succeed(load("far", "id,after\nstep-0,\n" + chain));
    succeed(cluster.viewq("requeue far step-0 %d --dead".formatted(claim("far"))));
    assertRefused(load("far", "id,after\nship-1,step-100\n"), "'ship-1'");

    assertRefused(load("far", "id,after\nship-2,step-250\n"), "'ship-2'");
    assertRefused(
        load("far", "id,after\n" + lines(250, n -> "side-%d,step-%d".formatted(n, 250 - n))),
        "250 tasks were cancelled or held up");
  }

  @Test
  void anEnqueueFarBehindATaskThatIsBeingCancelledSaysSo() throws IOException {
    String chain = lines(250, n -> "step-%d,step-%d".formatted(n + 1, n));
    succeed(load("doomed", "id,after\nstep-0,\n" + chain));
    claim("doomed");
    succeed(cluster.viewq("enqueue doomed q 1 --after step-250"));
    succeed(cluster.viewq("cancel doomed step-0"));

    assertRefused(cluster.viewq("enqueue doomed q 1 --after step-250"), "'step-0'");
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(joining("\n", "", "\n"));
  }

  private static void assertAddsNothing(String zone, String format, String first, String edited)
      throws IOException {
    String options = zone + " --label morning " + format;
    succeed(load(options, first));
    long before = ready(zone);
    assertThat(before).isPositive();

    Outcome outcome = load(options, edited);

    assertThat(ready(zone)).as(outcome.out()).isEqualTo(before);
    assertAnotherFile(outcome);
  }

  private static void assertAnotherFile(Outcome outcome) {
    assertBad(outcome, "names another file", "a new --label, or ids");
  }

  private static void assertBad(Outcome outcome, String... words) {
    assertThat(outcome.err()).contains("nothing was imported").contains(words);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE.number());
  }

  private static long ready(String zone) {
    String queues = succeed(cluster.viewq("queues %s --json".formatted(zone))).out();
    return Json.MAPPER.readTree(queues).findPath("ready").longValue();
  }

  private static long claim(String zone) {
    String claims = succeed(cluster.viewq("claim %s q --json".formatted(zone))).out();
    return Json.MAPPER.readTree(claims).at("/tasks/0/token").longValue();
  }

  private static void assertRefused(Outcome outcome, String... words) {
    assertThat(outcome.err()).contains(words);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.REFUSED.number());
  }

  private static Outcome load(String zoneAndOptions, String table) throws IOException {
    return loadAsItSays("--queue q --zone " + zoneAndOptions, table);
  }

  private static Outcome loadAsItSays(String options, String table) throws IOException {
    Path file = Files.writeString(scratch.resolve("rows.csv"), table);
    return cluster.viewq("import %s %s".formatted(file, options));
  }
}
