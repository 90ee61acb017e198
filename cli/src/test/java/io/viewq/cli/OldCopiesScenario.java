package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static java.util.stream.Collectors.joining;

import io.viewq.cli.CommandTest.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Brings a cluster's first nodes back from copies that are older than its last changes. */
abstract class OldCopiesScenario extends InProcessClusterScenario {
  static final String QUEUES = "/v1/zones/office/queues";
  static final int[] SITE = {4, 5, 6};

  /** The operator's files from before those changes. */
  Path oldFiles;

  Path oldDisk;
  String stolen;

  void loseANewSite() throws Exception {
    serve(3, "--groups=1");
    keepOldCopies();
    addThreeNodes(" --site=west");
    cluster.enqueue("west-dock");
    succeed(cluster.viewq("revoke --name=stolen"));
    goBackWithoutTheSite();
  }

  void addThreeNodes(String options) throws Exception {
    String addresses = IntStream.of(SITE).mapToObj(cluster::address).collect(joining(","));
    succeed(cluster.viewq("cluster add " + addresses + options));
    for (int node : SITE) {
      cluster.install(node, cluster.files());
    }
    cluster.start(SITE);
    succeed(cluster.viewq("cluster wait"));
  }

  /** Issues the stolen token, and copies n1's disk and the operator's files. */
  void keepOldCopies() throws Exception {
    Path token = scratch.resolve("stolen.token");
    succeed(
        run(
            "token",
            cluster.files().toString(),
            "--role=admin",
            "--all-zones",
            "--name=stolen",
            "--out=" + token));
    stolen = Files.readString(token);
    oldFiles = cluster.archive("old");
    await(() -> Files.exists(cluster.data(1).resolve("map")));
    cluster.crash(1);
    oldDisk = cluster.image(1);
    cluster.start(1);
    awaitFounded();
  }

  void goBackWithoutTheSite() throws Exception {
    cluster.crash(1, 2, 3);
    cluster.crash(SITE);
    startFromOldCopies();
  }

  void startFromOldCopies() throws Exception {
    for (int node : List.of(1, 2, 3)) {
      cluster.install(node, node == 1 ? oldDisk : oldFiles);
      cluster.start(node);
      await(() -> cluster.get(node, "/v1/node/directory").has("role"));
      await(() -> cluster.get(node, "/v1/node/groups/0").has("role"));
    }
  }

  Outcome withOldFiles(String line) {
    return run((line + " --cluster=" + oldFiles).split(" ", -1));
  }
}
