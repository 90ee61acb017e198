package io.viewq.cli;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.channels.FileChannel.MapMode.READ_WRITE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.viewq.fleet.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HugePagesTest {
  @Test
  void memoryThatIsInUseKeepsItsBytesAndNoMappingIsLeft() throws IOException {
    Path file = Files.createTempFile(Path.of("/dev/shm"), "viewq-heap", "");
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      MemorySegment page = channel.map(READ_WRITE, HugePages.BYTES, HugePages.BYTES, arena);
      byte[] used = new byte[100_000];
      new Random(1).nextBytes(used);
      page.copyFrom(MemorySegment.ofArray(used));

      int descriptor = (int) Libc.OPEN.call(arena.allocateFrom(file.toString()), 0);
      boolean isGiven = HugePages.request(descriptor, HugePages.BYTES);

      assertThat(page.toArray(JAVA_BYTE)).isEqualTo(Arrays.copyOf(used, (int) HugePages.BYTES));
      assertThat(Files.readString(Path.of("/proc/self/maps"))).containsOnlyOnce(file.toString());
      assumeTrue(isGiven, "this kernel gives no huge page");
      assertThat(Files.readString(Path.of("/proc/self/smaps")))
          .containsPattern("ShmemPmdMapped: +2048 kB");
    } finally {
      Files.delete(file);
    }
  }

  @Test
  void refusalIsReportedAndNotThrown() {
    assertThat(HugePages.request(/* descriptor= */ -1, 0)).isFalse();
  }
}
