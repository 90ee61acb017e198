package io.viewq.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.client.AccessException;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs the commands that need more than a scripted answer against one real node. */
@Timeout(120)
class OneNodeTest {
  @TempDir private static Path scratch;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        LocalCluster.temporary(
            Launcher.current().shortLived(), scratch, new LocalCluster.Shape(1, 4));
    cluster.start();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void anImportKeepsEachQueuesOrderAndARerunAddsNothing() throws IOException {
    String rows =
        IntStream.range(0, 7_500)
            .mapToObj(i -> "{\"zone\": \"order-%d\", \"payload\": %d}\n".formatted(i % 3, i / 3))
            .collect(joining());

    assertThat(load("a.jsonl", rows, "--queue q --label a").out())
        .contains("7,500 tasks were added");
    assertThat(load("b.jsonl", rows.replace("\n", "\r\n\r\n"), "--queue q --label a --json").out())
        .contains("\"created\":0,\"existing\":7500");

    List<Integer> payloads = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Json.MAPPER
          .readTree(viewq("claim order-1 q --max 1000 --json").out())
          .at("/tasks")
          .forEach(task -> payloads.add(task.at("/payload").intValue()));
    }
    assertThat(payloads).isEqualTo(IntStream.range(0, 2_500).boxed().toList());
  }

  @Test
  void importedStepsThatGoBackAndForthBetweenQueuesComeInTurn() throws IOException {
    String job = "a%1$d,pick,\nb%1$d,pack,a%1$d\nc%1$d,pick,\"[\"\"a%1$d\"\",\"\"b%1$d\"\"]\"\n";
    String rows = IntStream.range(0, 2_500).mapToObj(job::formatted).collect(joining());
    assertThat(load("jobs.csv", "id,queue,after\n" + rows, "--zone jobs").out())
        .contains("7,500 tasks were added");
    assertThat(viewq("task jobs c2499").out()).containsPattern("waiting for +a2499, b2499");

    assertThat(load("more.csv", "id,queue,after\nd,ship,c7\n", "--zone jobs").exitCode()).isZero();
    viewq("enqueue jobs ship 1 --id e --after d");
    assertThat(viewq("tasks jobs ship --state blocked").out()).containsPattern("e +blocked");
    viewq("cancel jobs a7");
    assertThat(viewq("task jobs e").out())
        .contains("It waited for the task 'd', which was cancelled.");
  }

  @Test
  void aRowThatWaitsForALaterOrUnknownTaskImportsNothing() throws IOException {
    assertThat(load("later.csv", "id,queue,after\nx,q,\na,q,b\nb,q,\n", "--zone unmet").err())
        .contains("line 3: `after` names 'b', which is on line 4");
    assertThat(load("unknown.csv", "id,queue,after\nx,q,\na,q,y\n", "--zone unmet").err())
        .contains("line 3: `after` names 'y', which neither");
    assertThat(viewq("queues unmet --json").out()).contains("\"queues\":[]");
  }

  @Test
  void aTasksTimesHistoryAndEventsAreShown() {
    viewq("enqueue told-a q 1 --id t --lock pallet");
    viewq("enqueue told-b q 2 --id u");
    assertThat(viewq("queues told-a").out()).containsPattern("OLDEST-READY\n.* [0-9]+s\n");
    long token =
        Json.MAPPER
            .readTree(viewq("claim told-a q --worker r1 --json").out())
            .at("/tasks/0/token")
            .longValue();
    viewq("complete told-a t " + token + " --worker r1 --result 7");
    String time = "20[-0-9]{8}T[:0-9]{8}[.][0-9]{3}Z";

    assertThat(viewq("task told-a t").out()).containsPattern("finished +" + time);
    assertThat(viewq("history told-a t").out())
        .containsPattern(time + " +completed +q +1 +r1 +r1 +7\n");
    assertThat(viewq("events told-").out().lines()).hasSize(4);
    Outcome first = viewq("events --zone told-a --limit 2");
    String after = first.err().substring(first.err().indexOf("--after=")).strip();
    assertThat(viewq("events --zone told-a --follow --limit 1 " + after).out())
        .matches(time + "  told-a  q  t  completed  attempt=1  worker=r1  lock=pallet  result=7\n");
    assertThat(viewq("events --zone told-b " + after).exitCode())
        .isEqualTo(ExitCode.USAGE.number());
  }

  @Test
  void equalRowsAreSeparateTasksUnderEachLabel() throws IOException {
    String options = "--zone equal --queue q --format payloads --label ";
    assertThat(load("a", "1\n1\n", options + "monday").out()).contains("2 tasks were added");
    assertThat(load("b", "1\n1\n", options + "monday").out())
        .contains("0 tasks were added. 2 tasks were there already, the first on line 1");
    assertThat(load("b", "1\n1\n1\n", options + "monday").err()).contains("names another file");
    assertThat(load("a", "1\n1\n", options + "tuesday").out()).contains("2 tasks were added");
    assertThat(load("a", "1\n", options.replace(" q ", " r ") + "monday").out())
        .contains("1 task was added");
  }

  @Test
  void cancelledAndConflictingIdsAreToldApartFromRepeats() throws IOException {
    String options = "--zone taken --queue q";
    String table = "id,lock\nsame,p1\ngone,p2\nmoved,p3\n";
    load("taken.csv", table, options);
    viewq("cancel taken gone");

    Outcome outcome = load("taken.csv", table.replace("p3", "p4") + "new,p5", options + " --json");

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.REFUSED.number());
    assertThat(outcome.out())
        .contains(
            "\"created\":1,\"existing\":1,",
            "\"cancelled\":1,\"conflicting\":1,",
            "\"with_lock\":4");
    assertThat(outcome.err())
        .contains(
            "line 3: The id 'gone' in taken is that of a cancelled task.",
            "line 4: The id 'moved' in taken is that of a ready task that differs from this row.",
            "--reopen-cancelled",
            "give those rows other ids");
    assertThat(load("taken.csv", table, options).exitCode()).isEqualTo(ExitCode.REFUSED.number());
    assertThat(load("taken.csv", table, options + " --reopen-cancelled").out())
        .contains("1 task was added. 2 tasks were there already");
    assertThat(viewq("task taken gone --json").out()).contains("\"state\":\"ready\"");
    assertThat(load("taken.csv", table, options).exitCode()).isZero();
  }

  @Test
  void aBadRowIsNamedAndNothingIsImported() throws IOException {
    String table =
        """
        id,priority,note
        a,1,"two
        lines"

        b,high,x
        a,2,x
        4.00638E+12,2,x
        c,3
        """;

    Outcome outcome = load("bad.csv", table, "--zone bad --queue q");

    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.err())
        .contains(
            "line 5: `priority` is 'high'",
            "line 6: Line 2 has the id 'a' too",
            "line 7: `id`",
            "line 8: It ends before",
            "4 rows are bad");
    assertThat(viewq("zones bad").out()).contains("None found.");
  }

  @Test
  void aQuoteThatNeverEndsDoesNotSwallowTheRest() throws IOException {
    assertThat(load("open.csv", "id\n1\n\"2\n3\n", "--zone open --queue q").err())
        .contains("line 3: Missing closing quote");
  }

  @Test
  void aDataFramesWholeNumberIsReadButNoAmbiguousOne() throws IOException {
    String options = "--zone frame --queue q";
    assertThat(load("frame.csv", "id,priority\na,1.000\n", options).err()).contains("'1.000'");
    load("frame.csv", "id,priority\na,20.0\n", options);
    assertThat(viewq("task frame a --json").out()).contains("\"priority\":20,");
  }

  @Test
  void aTotalIsNotATask() throws IOException {
    assertThat(load("sum.csv", "id,kg\nA,1\nTotal,1\n", "--zone sum --queue q").err())
        .contains("line 3: It looks like a total");
  }

  @Test
  void joiningFilesWithByteOrderMarksAddsNoTask() throws IOException {
    String joined = "\uFEFF\"id\",bin\r\na,1\r\n\uFEFF\"id\",bin\r\nb,2\r\n";

    assertThat(load("joined.csv", joined, "--zone joined --queue q").out())
        .contains("2 tasks were added");
  }

  @Test
  void aSpreadsheetsTableBecomesTasksWithItsDigits() throws IOException {
    String table =
        "\uFEFFZone;ID;Reply To;Weight;Bin;\r\nsheet ;007;done;1.10;\"A;\"\"é\"\"\";\r\n;;;;;\r\n";

    assertThat(load("sheet.csv", table, "--queue q").err()).contains("--delimiter");
    assertThat(load("sheet.csv", table, "--queue q --delimiter ;").err())
        .contains("Columns in each payload: Weight, Bin");
    assertThat(viewq("task sheet 007 --json").out())
        .contains("{\"Weight\":\"1.10\",\"Bin\":\"A;\\\"é\\\"\"}");
  }

  @Test
  void bytesThatDoNotDecodeAreNamedByTheirLine() throws IOException {
    Path file =
        Files.writeString(
            scratch.resolve("latin"),
            "{\"payload\": 1}\n{\"id\": \"é\", \"payload\": [1.10, 12345678901234567890]}",
            ISO_8859_1);
    String command = "import " + file + " --zone latin --queue q --label a";

    assertThat(viewq(command).err()).contains("line 2: ", "--encoding");
    assertThat(viewq(command + " --encoding latin1").exitCode()).isZero();
    assertThat(viewq("task latin é").out()).contains("[1.10, 12345678901234567890]");
  }

  @Test
  void aNameThatIsCopiedFromATableIsFound() {
    viewq("enqueue copied pick null --lock bay\u00A07");
    String shown = "bay\\u00a07";
    assertThat(viewq("claim copied pick --worker robot").out()).contains(shown);

    assertThat(viewq("holder " + shown).out()).containsPattern("copied .* robot ");
  }

  @Test
  void aSupervisorFindsHoldersAndDeadTasks() {
    for (int i = 0; i < 6; i++) {
      viewq("configure site-%d pick --max-attempts 1".formatted(i));
      viewq("enqueue site-%d pick null --id t --lock pallet".formatted(i));
      JsonNode claim =
          Json.MAPPER.readTree(
              viewq("claim site-%d pick --worker robot --json".formatted(i)).out());
      if (i > 0) {
        viewq("requeue site-%d t %s --reason jammed".formatted(i, claim.at("/tasks/0/token")));
      }
    }

    assertThat(viewq("lock site-0 pallet").out()).contains("pallet is held by robot.");
    assertThat(viewq("lock site-1 pallet").out()).contains("Nobody holds");
    assertThat(viewq("holder pallet site-").out())
        .hasLineCount(2)
        .containsPattern("site-0 .* robot ");
    assertThat(viewq("holder crate").out()).contains("None found");
    assertThat(viewq("release site-0 t").err()).contains("held by 'robot'", "--if-holder");
    assertThat(viewq("release site-0 t --if-holder forklift").exitCode()).isEqualTo(3);
    assertThat(viewq("release site-0 t --if-state overdue").exitCode()).isEqualTo(3);
    assertThat(viewq("release site-0 t --if-holder robot --if-state claimed").out())
        .contains("ready");
    assertThat(viewq("dead site-").out().lines().filter(line -> line.endsWith("jammed")))
        .hasSize(5);
    assertThat(viewq("dead site- --limit 2").out()).hasLineCount(4).contains("--after=");
    assertThat(viewq("overdue").out()).contains("None found.");
    assertThat(viewq("release site-1 t").out()).contains("ready");
    viewq("claim site-1 pick --lease 1ms");
    while (!viewq("holder pallet site-").out().contains("overdue")) {
      Thread.onSpinWait();
    }
    assertThat(viewq("release site-1 t").out()).contains("ready");
  }

  @Test
  void aNameIsFoundHoweverItIsTyped() {
    viewq("enqueue typed pick null --id Order-aB --lock Pallet-7x");
    viewq("claim typed pick --worker Robot-12/arm");

    assertThat(viewq("holder PALLET-7X\u00a0").out()).hasLineCount(2).contains("Robot-12/arm");
    assertThat(viewq("search robot-12").out()).hasLineCount(2).contains("Order-aB");
    assertThat(viewq("holder robot-12").out()).isEqualTo("None found.\n");
    assertThat(viewq("holder Pallet-7x Typed").out()).contains("begin with exactly 'Typed'");
    assertThat(viewq("worker typed robot-12").out()).contains("exactly", "viewq search");
  }

  @Test
  void anEnqueueFailsIfItsIdWillNotBringItsTaskAbout() {
    String enqueue = "enqueue repeats pick 1 --id t";
    viewq(enqueue);
    assertThat(viewq(enqueue))
        .isEqualTo(new Outcome(0, "TASK  CREATED\nt     no: it is ready\n", ""));

    Outcome conflict = viewq(enqueue + " --lock pallet --reopen-cancelled --json");
    assertThat(conflict.exitCode()).isEqualTo(3);
    assertThat(conflict.out()).contains("\"created\":false,\"state\":\"ready\",\"conflict\":true");
    assertThat(conflict.err()).contains("'t'", "another queue, payload, lock");

    assertThat(viewq("cancel repeats t").out()).isEqualTo("cancelled\n");
    Outcome cancelled = viewq(enqueue);
    assertThat(cancelled.exitCode()).isEqualTo(3);
    assertThat(cancelled.err()).contains("cancelled task", "--reopen-cancelled");
    assertThat(viewq(enqueue + " --reopen-cancelled").out()).contains("yes");
    assertThat(viewq("task repeats t").out()).contains("ready");
  }

  @Test
  void aReleaseSaysWhyItCancelled() {
    viewq("enqueue recalled pick null --id t");
    viewq("claim recalled pick --worker robot");
    assertThat(viewq("cancel recalled t").out()).isEqualTo("claimed, cancel requested\n");

    assertThat(viewq("release recalled t --if-holder robot").err())
        .contains("cancellation had been requested");
  }

  @Test
  void jsonCannotMoveTheCursorEither() {
    String payload = "\"\u009b2J\u202e\"";
    viewq("enqueue sly q " + payload + " --id t");

    String json = viewq("task sly t --json").out();

    assertThat(json).isASCII();
    assertThat(Json.MAPPER.readTree(json).get("payload")).isEqualTo(Json.MAPPER.readTree(payload));
  }

  @Test
  void viewsAreListedWithTheirCauses() {
    assertThat(viewq("views").out()).containsPattern("founded .* 0-3");
    assertThat(viewq("views --zone any").out()).contains("founded");
    assertThat(viewq("views --group 4").exitCode()).isEqualTo(2);
  }

  @Test
  void anotherClusterAtTheSameAddressIsLeftAlone() throws Exception {
    Address address = cluster.nodes().getFirst().address();
    String other = scratch.resolve("other").toString();
    CommandTest.run("init", other, "--nodes", address.toString());
    Path rows = Files.writeString(scratch.resolve("lost.csv"), "zone,queue,id\nlost,q,A\n");

    for (String line :
        List.of("enqueue lost q 1", "import " + rows, "status", "cluster rebalance")) {
      Outcome outcome = CommandTest.run((line + " --cluster " + other).split(" ", -1));
      assertThat(outcome.exitCode()).as(line).isEqualTo(ExitCode.DENIED.number());
      assertThat(outcome.err()).contains("belongs to cluster " + cluster.config().name());
    }
    Credentials stranger = Credentials.NONE.forCluster("0123456789abcdef");
    try (ViewqClient client = stranger.javaClient(List.of(address.toString())).build();
        HttpClient http = stranger.httpClient()) {
      assertThatThrownBy(client.zone("lost").openSession()::run)
          .isInstanceOf(AccessException.class);
      HttpRequest request = stranger.request(address, "/v1/zones/lost/queues").build();
      assertThat(http.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(421);
    }
    assertThat(CommandTest.run("zones", "lost", "--cluster", cluster.directory().toString()).out())
        .contains("None found.");
  }

  private static Outcome load(String name, String text, String options) throws IOException {
    return viewq("import " + Files.writeString(scratch.resolve(name), text) + " " + options);
  }

  private static Outcome viewq(String line) {
    return CommandTest.run(
        (line + " --nodes " + cluster.nodes().getFirst().address()).split(" ", -1));
  }

  @Test
  void theJavaClientHandlesAnImportedWave() throws IOException {
    String options = "--zone waves --queue q";
    assertThat(load("slip.csv", "id,tag\na,wave-7\nb,Wave-7\n", options).err())
        .contains("looks like 'wave-7'");
    load("wave.csv", "id,tag\na,wave-7\nb,wave-7\nc,wave-7\nd,wave-7\ne,NULL\n", options);
    Where wave = Where.newBuilder().setTag("wave-7").build();
    try (ViewqClient client = cluster.client()) {
      Session session = client.zone("waves").openSession().run();
      assertThat(session.reprioritizeAll(wave, -1).run()).isEqualTo(4);
      List<ClaimedTask> held =
          List.of(session.claim("q").run().getFirst(), session.claim("q").run().getFirst());
      ClaimedTask third = session.completeAll(held, "q").run().getFirst();
      session
          .requeue(
              Requeue.newBuilder()
                  .setTask(third.getId())
                  .setToken(third.getToken())
                  .setDead(true)
                  .build())
          .run();
      assertThat(session.releaseAll(wave, TaskState.DEAD).run()).isOne();
      assertThat(session.cancelAll(wave).run().getCancelled()).isEqualTo(2);
      assertThat(session.zone().tag("wave-7").run().getCompleted()).isEqualTo(2);
    }
  }
}
