package io.viewq.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.Member;
import io.viewq.group.NodeId;
import io.viewq.storage.WholeFile;
import io.viewq.storage.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/**
 * The failure with which a node ends once its peers say that it has been removed. It leaves a file
 * in the data directory, since at its next start the node may reach only others that are as old.
 */
public final class Removal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private Removal(String message) {
    super(message);
  }

  /** Writes that file if it can, blocking. */
  static Removal recorded(NodeId self, NodeId teller, WholeFile file) {
    String note = "%s said so at %s".formatted(teller, Instant.now());
    try {
      file.write((note + "\n").getBytes(UTF_8));
      return new Removal(describe(self, note));
    } catch (IOException e) {
      return new Removal(describe(self, note + ", which cannot be saved: " + e.getMessage()));
    }
  }

  /** Throws {@link ConfigException} if the data directory has that file. It changes nothing. */
  static void requireNone(NodeId self, Path data) throws IOException {
    if (Files.isDirectory(data)) {
      try (RealDisk disk = new RealDisk(data)) {
        byte[] note = WholeFile.removed(disk).read().orElse(null);
        if (note != null) {
          throw new ConfigException(describe(self, new String(note, UTF_8).strip()));
        }
      }
    }
  }

  private static String describe(NodeId self, String note) {
    return "%s has been removed from the cluster (%s). %s"
        .formatted(self, note, Member.ADVICE_IF_REMOVED);
  }
}
