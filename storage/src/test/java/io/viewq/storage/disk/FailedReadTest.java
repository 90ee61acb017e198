package io.viewq.storage.disk;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedReadTest {
  @Test
  void itsMessageNamesTheFile(@TempDir Path root) throws IOException {
    try (RealDisk disk = new RealDisk(root)) {
      DiskFile file = disk.create("segment");
      file.close();

      assertThatIOException()
          .isThrownBy(() -> file.read(ByteBuffer.allocate(1), 0))
          .withMessageContaining(root.resolve("segment").toString());
    }
  }
}
