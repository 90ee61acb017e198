package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cli.Sample.Exchange;
import io.viewq.cli.SampleClient.Answer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/** The processes of a {@link Sample} of three nodes, each started by this release. */
final class RunningSample implements AutoCloseable {
  final Sample sample;
  final LocalCluster cluster;
  final UpgradeSteps steps;

  private final Path zip;
  private final Closeable turn;

  RunningSample(Path zip, Sample sample, Path site) throws IOException {
    this.zip = zip;
    this.sample = sample;
    turn = Sample.awaitTurn(site);
    cluster = LocalCluster.open(Launcher.current().shortLived(), site);
    steps = new UpgradeSteps(cluster);
    killAndForget();
  }

  static RunningSample start(String release, Path scratch) throws Exception {
    Path zip = Sample.CLUSTER_SHELF.resolve(release + ".zip");
    Sample sample = Sample.unpack(zip, scratch.resolve("sample"));
    RunningSample running = new RunningSample(zip, sample, sample.site());
    running.cluster.start();
    return running;
  }

  /** Kills the nodes, and starts them again. */
  void crash(String... names) throws Exception {
    for (String name : names) {
      cluster.node(name).kill();
    }
    cluster.start();
  }

  void wipe(String name) throws Exception {
    cluster.node(name).kill();
    cluster.node(name).wipe();
    cluster.start();
  }

  /** Asks every node for the tasks as the sample had them. */
  void checkTasks(UnaryOperator<Answer> kept) throws Exception {
    for (LocalNode node : cluster.nodes()) {
      try (SampleClient client = new SampleClient(cluster.directory(), node.address())) {
        client.replay(zip, sample.transcript().tasks(), kept);
      }
    }
  }

  /**
   * Retries every write, the uncommitted one included, and goes on with the old sessions and
   * tokens. Whichever way the cluster decided that one, the queue's counts then have its task once.
   */
  void checkSequel(String name) throws Exception {
    try (SampleClient client =
        new SampleClient(cluster.directory(), cluster.node(name).address())) {
      for (Exchange exchange : sample.transcript().rest()) {
        if (exchange.question().body().contains(Sample.UNCOMMITTED)) {
          assertThat(client.ask(exchange.question()).body().findValue("created").asBoolean())
              .isTrue();
        } else {
          client.replay(
              zip, List.of(exchange), it -> it.withoutDatesAfter(sample.beforeAnySequel()));
        }
      }
    }
  }

  /** Replicas that differed, or met an entry that they could not apply, would have said so. */
  void checkLogs() throws IOException {
    for (LocalNode node : cluster.nodes()) {
      assertThat(Files.readAllLines(node.log())).noneMatch(line -> line.contains(" ERROR "));
    }
  }

  @Override
  public void close() throws IOException {
    try (turn;
        cluster) {
      killAndForget();
    }
  }

  private void killAndForget() throws IOException {
    cluster.running().forEach(LocalNode::kill);
    for (LocalNode node : cluster.nodes()) {
      node.forgetWitness();
    }
  }
}
