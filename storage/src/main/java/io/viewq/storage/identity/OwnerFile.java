package io.viewq.storage.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.viewq.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;

/** Says in one line whose records a directory holds, since those do not name their node. */
public final class OwnerFile {
  public static final String NAME = "owner";

  private static final int MOST_BYTES = 512;

  private OwnerFile() {}

  /** Takes a directory that is nobody's yet. Returns its owner, if that is another node. */
  public static Optional<String> claim(Path directory, Owner owner) throws IOException {
    Path path = directory.resolve(NAME);
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
      var _ = file.lock(); // Two nodes may have their first start at the same moment.
      String found = new String(Channels.newInputStream(file).readNBytes(MOST_BYTES), UTF_8).trim();
      if (!found.isEmpty()) {
        return Optional.of(found).filter(it -> !it.equals(owner.toString()));
      }
      Channels.newOutputStream(file.position(0)).write((owner + "\n").getBytes(UTF_8));
      file.force(/* metaData= */ true);
    }
    DurableFiles.syncNameOf(path);
    return Optional.empty();
  }
}
