package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.succeed;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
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
  }

  @Test
  void aLabelIsRefusedWithOtherColumns() throws IOException {
    String options = "columns --label morning --header-line 1";
    succeed(load(options, "sku,qty\nS-1,4\nS-2,7\n"));
    succeed(cluster.viewq("cancel columns --in-queue q"));
    succeed(load(options + " --reopen-cancelled", "qty,sku\n7,S-2\n4,S-1\n1,S-3\n"));

    for (String edited :
        List.of(
            "sku,quantity\nS-1,4\n",
            "SKU,qty\nS-1,4\n",
            "sku,qty,note\nS-1,4,\n",
            "sku,qty,lock\nS-1,4,p1\nS-2,7,\n",
            "sku\nS-1\n",
            "queue,sku,n\nfresh,S-9,1\nq,S-1,4\n")) {
      Outcome outcome = load(options, edited);
      assertThat(outcome.err()).contains("the label 'morning'", "--add-changed-rows", "--columns");
      assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE.number());
    }

    succeed(load(options + " --columns sku,qty,note --ignore note", "SKU,n,note\nS-1,4,cold\n"));
    assertThat(cluster.viewq("queues columns --json").out())
        .contains("\"ready\":3")
        .doesNotContain("fresh");
    succeed(load(options.replace("morning", "noon"), "sku\nS-1\n"));
  }

  @Test
  void aNewLineMayHaveOtherFieldsButAnEarlierOneMayNot() throws IOException {
    String options = "lines --label morning --format jsonl";
    String line = "{\"payload\": {\"qty\": 4}}\n";
    String other = "{\"payload\": {\"qty\": 5, \"note\": {\"a\": 1}}}\n";
    succeed(load(options, line));

    assertThat(succeed(load(options, other + line)).out()).contains("1 task was added");

    assertAmbiguous(load(options, other + line.replace("qty", "n")));
    assertAmbiguous(load(options, other + line.replace("}}", "}, \"tag\": \"w\"}")));
    assertThat(ready("lines")).isEqualTo(2);
  }

  @Test
  void aChangedRowIsAddedOnlyOnRequest() throws IOException {
    String options = "changed --label morning --header-line 1";
    String edited = "sku,qty\nS-1,4\nS-2,7.0\n";
    succeed(load(options, "sku,qty\nS-1,4\nS-2,7\n"));

    Outcome refusal = load(options, edited);

    assertAmbiguous(refusal);
    assertThat(refusal.err()).contains("1 task was imported", "the first on line 3");
    assertThat(ready("changed")).isEqualTo(2);
    succeed(load(options + " --add-changed-rows", edited));
    succeed(load(options, edited));
    succeed(load(options, "sku,qty\nS-1,4\n"));
    assertThat(ready("changed")).isEqualTo(3);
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
  void norDoesOneThatCameInALaterRun() throws IOException {
    String table = "queue,sku\nq,S-1\n";
    succeed(load("later --label morning --header-line 1", table));

    assertAddsNothing("later", "--header-line 1", table + "pikc,S-2\n", table + "q,S-2\n");
  }

  @Test
  void norOneThatCameInAFileOfItsOwn() throws IOException {
    succeed(load("alone --label morning --header-line 1", "queue,sku\nq,S-1\n"));

    assertAddsNothing(
        "alone",
        "--header-line 1 --map queue=queue",
        "queue,sku\npikc,S-2\n",
        "queue,sku\nq,S-1\nq,S-2\n");
  }

  @Test
  void filesForOtherQueuesMayShareALabelAndGrow() throws IOException {
    String options = "shared --label morning --header-line 1 --map queue=queue";
    for (String rows : List.of("q,S-1\n", "r,S-2\n", "q,S-1\nq,S-3\n", "r,S-2\nr,S-4\n")) {
      assertThat(succeed(load(options, "queue,sku\n" + rows)).out()).contains("1 task was added");
    }
  }

  @Test
  void theOnlyRowChangesItsQueueOnceItsTaskIsCancelled() throws IOException {
    assertAddsNothing(
        "only", "--header-line 1 --map queue=queue", "queue,sku\npikc,S-1\n", "queue,sku\nq,S-1\n");

    succeed(cluster.viewq("cancel only --in-queue pikc"));

    succeed(load("only --label morning --header-line 1", "queue,sku\nq,S-1\n"));
  }

  @Test
  void aRecalledFileIsReopenedWithoutOneOfItsRows() throws IOException {
    String options = "fewer --label morning --header-line 1";
    succeed(load(options, "sku,qty\nS-1,4\nS-2,7\n"));
    succeed(cluster.viewq("cancel fewer --in-queue q"));

    succeed(load(options + " --reopen-cancelled", "sku,qty\nS-1,4\n"));

    assertThat(ready("fewer")).isOne();
  }

  @Test
  void rowsWithIdsMayComeAndGoUnderALabel() throws IOException {
    String options = "mixed --label morning --format jsonl";
    String lines = "{\"id\": \"o-1\", \"payload\": 1}\n{\"payload\": 2}\n";
    succeed(load(options, lines));

    succeed(load(options, lines.replace("o-1", "o-2") + "{\"payload\": 3}\n"));

    assertThat(ready("mixed")).isEqualTo(4);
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
    assertAmbiguous(outcome);
  }

  private static void assertAmbiguous(Outcome outcome) {
    assertThat(outcome.err()).contains("nothing was imported", "--add-changed-rows");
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
    Path file = Files.writeString(scratch.resolve("rows.csv"), table);
    return cluster.viewq("import %s --queue q --zone %s".formatted(file, zoneAndOptions));
  }
}
