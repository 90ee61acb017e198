package io.viewq.storage.disk;

import static io.viewq.storage.disk.Space.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.viewq.storage.disk.Libc.Statvfs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceTest {
  private static final long ALL_BITS = -1;

  @Test
  void aFullDiskIsFull() {
    assertThat(Space.of(new Statvfs(4096, 100, 0, 50, 0))).isEqualTo(new Space(409_600, 0, 0));
  }

  @Test
  void allBitsSetAreNoLimit() {
    assertThat(Space.of(new Statvfs(4096, 100, 10, 2_000_000, ALL_BITS)))
        .isEqualTo(new Space(409_600, 40_960, UNLIMITED));
    assertThat(Space.of(new Statvfs(4096, ALL_BITS, ALL_BITS, 50, 5)))
        .isEqualTo(new Space(UNLIMITED, UNLIMITED, 5));
  }

  @Test
  void aTotalOfZeroIsNoLimit() {
    assertThat(Space.of(new Statvfs(512, 0, 0, 0, 0)))
        .isEqualTo(new Space(UNLIMITED, UNLIMITED, UNLIMITED));
  }

  @Test
  void aSizeBeyondALongIsNoLimit() {
    assertThat(Space.of(new Statvfs(1 << 20, 1L << 43, 1L << 43, 50, 5)))
        .isEqualTo(new Space(UNLIMITED, UNLIMITED, 5));
  }

  @Test
  void aRealDiskHasTheSizeThatTheJdkFinds(@TempDir Path directory) throws IOException {
    Space space = Space.of(directory);

    assertThat(space.totalBytes()).isEqualTo(Files.getFileStore(directory).getTotalSpace());
    assertThat(space.freeBytes()).isBetween(1L, space.totalBytes());
  }

  @Test
  void aFailureNamesThePathAndTheCause(@TempDir Path directory) {
    assertThatIOException()
        .isThrownBy(() -> Space.of(directory.resolve("missing")))
        .withMessageMatching(".*/missing: .+");
  }
}
