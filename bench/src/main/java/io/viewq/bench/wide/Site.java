package io.viewq.bench.wide;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.client.ViewqClient;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A running cluster, and the clients that all trials share. */
record Site(Launcher launcher, LocalCluster cluster, ViewqClient client, HttpClient http)
    implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(1);

  static Site start(Launcher launcher, Path parent, LocalCluster.Shape shape)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.temporary(launcher, parent, shape);
    cluster.start();
    return new Site(launcher, cluster, cluster.client(), cluster.credentials().httpClient());
  }

  record Printed(boolean succeeded, String json) {}

  /** Runs a {@code viewq} command. */
  Printed command(List<String> words, String input) throws IOException, InterruptedException {
    List<String> all = new ArrayList<>(words);
    all.addAll(List.of("--json", "--cluster", cluster.directory().toString()));
    Process process =
        launcher
            .viewq(all.toArray(String[]::new))
            .redirectErrorStream(false)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (OutputStream in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Printed(process.waitFor() == 0, output);
  }

  @Override
  public void close() {
    http.shutdownNow();
    client.close();
    cluster.close();
  }
}
