package io.viewq.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.local.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Optional;

/** The lines that a node logs from now on, which time its events to the millisecond. */
public final class LogTail {
  private final Path file;
  private final long startBytes;

  public LogTail(LocalNode node) throws IOException {
    file = node.log();
    startBytes = Files.size(file);
  }

  /** Returns when the first line that contains the text was logged. */
  public Optional<Instant> timeOf(String text) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(startBytes);
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.contains(text))
          .findFirst()
          .map(line -> OffsetDateTime.parse(line.substring(0, line.indexOf(' '))).toInstant());
    }
  }
}
