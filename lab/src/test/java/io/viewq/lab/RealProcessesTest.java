package io.viewq.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cli.Viewq;
import io.viewq.lab.link.Connector;
import io.viewq.lab.link.HttpConnector;
import io.viewq.lab.load.Fleet;
import io.viewq.lab.load.Workload;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the whole system: node processes, sockets and disks, under a fleet that checks it. */
@Timeout(180)
class RealProcessesTest {
  @TempDir private Path scratch;

  @Test
  @Tag("slow")
  void theDemoSurvivesTheDeathOfASequencer() {
    assertThat(viewq("demo"))
        .contains("kill -9", "has caught up", "No task was lost or given out twice")
        .doesNotContain(" 0 groups have a new sequencer");
  }

  @Test
  void theBenchReportsAndCleansUp() {
    String options = "--servers 1 --groups 2 --devices 20 --rate 200 --warmup 1s --duration 1s";

    JsonNode report =
        new JsonMapper()
            .readTree(viewq(("bench --json --data " + scratch + " " + options).split(" ", -1)));

    assertThat(report.at("/passed").booleanValue()).isTrue();
    assertThat(report.at("/figures/waits/count").intValue()).isBetween(1, 200);
    assertThat(report.at("/figures/timeline").size()).isEqualTo(10);
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  @Tag("slow")
  void aKeptClusterServesItsBacklogAgainOverTheOtherInterface() {
    String options =
        "bench --json --keep %s --servers 1 --groups 2 --devices 40 --zones 2 --backlog 3000"
                .formatted(scratch.resolve("kept"))
            + " --warmup 1ms --duration 1s";

    JsonNode first = new JsonMapper().readTree(viewq(options.split(" ", -1)));
    JsonNode second = new JsonMapper().readTree(viewq((options + " --http").split(" ", -1)));

    assertThat(first.at("/loading/enqueued").intValue()).isEqualTo(3_000);
    assertThat(second.at("/loading/enqueued").intValue()).isZero();
    assertThat(second.at("/check/tasks/completed").longValue()).isPositive();
    assertThat(second.at("/security").stringValue()).isEqualTo("OWN_TOKENS");
    assertThat(second.at("/nodes/0/residentBytes").longValue()).isPositive();
    StringWriter err = new StringWriter();
    PrintWriter complaints = new PrintWriter(err);
    assertThat(Viewq.run(complaints, complaints, (options + " --payload 40").split(" ", -1)))
        .isEqualTo(ExitCode.USAGE.number());
    assertThat(err.toString()).contains("needs the options --backlog 3000 --payload 200");
  }

  @Test
  @Tag("slow")
  void aScenarioScoresEachTrialAndDrawsItsWaits() {
    Path plot = scratch.resolve("waits.svg");
    String options =
        "--scenario steady --servers 1 --groups 2 --devices 20 --rate 200 --warmup 1ms"
            + " --duration 300ms --trials 2 --data %s --plot %s".formatted(scratch, plot);

    assertThat(viewq(("bench " + options).split(" ", -1)))
        .contains(
            "warehouse",
            "10,000 tasks",
            "with TLS",
            "view changes: 0  0",
            "all met",
            "answers were right");
    assertThat(plot).content().contains("<polyline");
  }

  @Test
  @Tag("slow")
  void httpDevicesSurviveASilentSequencerThatReturnsWithAnOldDisk() throws Exception {
    Workload workload =
        new Workload("fleet", 12, 2, 2, 1, 50, 100, new Workload.Mix(0.3, 0.2, 0.5));
    Semaphore answers = new Semaphore(0);
    try (LocalCluster cluster =
            LocalCluster.temporary(
                Launcher.current().shortLived(), scratch, new LocalCluster.Shape(3, 2));
        Connector connector =
            new HttpConnector(
                cluster.config().nodes(), cluster.credentials(), workload.devices(), 1)) {
      cluster.start();
      Fleet fleet = new Fleet(workload, connector, Duration.ofSeconds(60));
      Fleet.Load load = fleet.saturate(_ -> answers.release());
      LocalNode victim = cluster.busiestSequencer(fleet.devicesByZone());

      victim.pause();
      awaitMore(answers);
      victim.kill();
      victim.copyDisk(scratch.resolve("image"));
      cluster.start();
      awaitMore(answers);
      victim.kill();
      victim.restoreDisk(scratch.resolve("image"));
      cluster.start();
      awaitMore(answers);

      load.stop();
      fleet.drain();
      assertThat(fleet.audit().complaints()).isEmpty();
    }
  }

  @Test
  void aShortFaultRunKeepsThePromises() {
    String options = "--no-partitions --seed 1 --duration 12s --groups 2 --devices 24 --rate 300";

    assertThat(viewq(("faults --data " + scratch + " " + options).split(" ", -1)))
        .contains("Violations: 0")
        .doesNotContain("Not checked", " 0  faults", " 0  writes applied", " 0  retries replayed");
    assertThat(scratch).isEmptyDirectory();
  }

  private static void awaitMore(Semaphore answers) throws InterruptedException {
    answers.drainPermits();
    answers.acquire(200);
  }

  private static String viewq(String... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode = Viewq.run(new PrintWriter(out), new PrintWriter(err), arguments);
    assertThat(exitCode).as("%s%s", out, err).isZero();
    return out.toString();
  }
}
