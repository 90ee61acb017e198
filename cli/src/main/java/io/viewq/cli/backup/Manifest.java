package io.viewq.cli.backup;

import io.viewq.cli.text.Json;
import io.viewq.server.backup.Frozen;
import io.viewq.server.config.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Says what a backup is of.
 *
 * @param takenAt when it began: it holds all that had been acknowledged by then
 * @param groups all of them, in order
 */
record Manifest(
    int version, String clusterId, Instant takenAt, long keepFinishedMs, List<Frozen> groups) {
  static final String FILE = "manifest.json";
  static final int VERSION = 1;

  static Manifest read(Path directory) throws IOException {
    JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(directory.resolve(FILE)));
    int version = json.path("version").asInt(0);
    if (version != VERSION) {
      throw new IOException(
          "the backup in %s has format version %d, and this program reads only version %d"
              .formatted(directory, version, VERSION));
    }
    return Json.MAPPER.treeToValue(json, Manifest.class);
  }

  void write(Path directory) throws IOException {
    String json = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this);
    Files.writeString(directory.resolve(FILE), json + "\n");
  }

  /** Returns the options of {@code viewq init} that a cluster needs to take this backup. */
  String initOptions() {
    return "--for-restore --groups %d --keep-finished %s"
        .formatted(groups.size(), Durations.format(Duration.ofMillis(keepFinishedMs)));
  }
}
