package io.viewq.cli;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.channels.FileChannel.MapMode.READ_WRITE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.viewq.admin.Libc;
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
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 0x1;
  private static final int MAP_FIXED = 0x10;
  private static final int MAP_POPULATE = 0x8000;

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
      assertThat(describeAlignedMapping(descriptor, HugePages.BYTES))
          .containsPattern("ShmemPmdMapped: +2048 kB");
    } finally {
      Files.delete(file);
    }
  }

  @Test
  void refusalIsReportedAndNotThrown() {
    assertThat(HugePages.request(/* descriptor= */ -1, 0)).isFalse();
  }

  /** Linux reports a huge page only in an aligned mapping, and FileChannel's is one by chance. */
  private static String describeAlignedMapping(int descriptor, long offset) throws IOException {
    long room = Libc.MMAP.call(0L, 2 * HugePages.BYTES, PROT_READ, MAP_SHARED, descriptor, 0L);
    assertThat(room).isPositive();
    try {
      long start = room + Math.floorMod(-room, HugePages.BYTES);
      int flags = MAP_SHARED | MAP_FIXED | MAP_POPULATE;
      assertThat(Libc.MMAP.call(start, HugePages.BYTES, PROT_READ, flags, descriptor, offset))
          .isEqualTo(start);
      String all = Files.readString(Path.of("/proc/self/smaps"));
      int entry = all.indexOf("%08x-".formatted(start));
      return all.substring(entry, all.indexOf("VmFlags", entry));
    } finally {
      var _ = Libc.MUNMAP.call(room, 2 * HugePages.BYTES);
    }
  }
}
