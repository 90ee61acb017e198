package io.viewq.storage;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** The file in which a node keeps the cluster's map. One thread at a time may use it. */
public final class MapFile {
  static final String NAME = "map";
  static final String DRAFT_NAME = "map.new";

  private final Disk disk;

  public MapFile(Disk disk) {
    this.disk = disk;
  }

  public Optional<byte[]> read() throws IOException {
    if (!disk.exists(NAME)) {
      return Optional.empty();
    }
    try (DiskFile file = disk.open(NAME)) {
      return Optional.of(file.readAll());
    }
  }

  /** Replaces the file, atomically and durably. */
  public void write(byte[] bytes) throws IOException {
    disk.replace(NAME, DRAFT_NAME, ByteBuffer.wrap(bytes));
  }
}
