package io.viewq.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.ClusterException;
import java.io.IOException;

/** Runs the system's tools. */
final class Programs {
  private Programs() {}

  /** Returns the output, and throws if the program fails. */
  static String run(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new ClusterException(command[0] + " failed: " + output.strip());
    }
    return output;
  }
}
