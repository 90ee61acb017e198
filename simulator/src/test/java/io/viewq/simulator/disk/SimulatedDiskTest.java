package io.viewq.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private static final int SECTOR = SimulatedFile.SECTOR_BYTES;

  private static void fill(DiskFile file, int value) throws IOException {
    byte[] bytes = new byte[2 * SECTOR];
    Arrays.fill(bytes, (byte) value);
    file.write(ByteBuffer.wrap(bytes), 0);
  }

  private static SimulatedDisk diskWithOneFile(long seed) throws IOException {
    SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(seed));
    try (DiskFile file = disk.create("old")) {
      fill(file, 1);
      file.sync();
    }
    disk.syncDirectory(Disk.ROOT);
    return disk;
  }

  @Test
  void aPowerCutKeepsAnyMixOfUnsyncedSectors() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 100; seed++) {
      SimulatedDisk disk = diskWithOneFile(seed);
      fill(disk.open("old"), 2);
      disk.losePower();
      byte[] bytes = disk.open("old").readAll();
      outcomes.add(bytes[0] + "," + bytes[SECTOR]);
    }

    assertThat(outcomes).containsExactly("1,1", "1,2", "2,1", "2,2");
  }

  @Test
  void aRenameIsAtomicButDurableOnlyWithItsDirectory() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 100; seed++) {
      SimulatedDisk disk = diskWithOneFile(seed);
      disk.rename("old", "new");
      boolean synced = seed % 2 == 0;
      if (synced) {
        disk.syncDirectory(Disk.ROOT);
      }
      disk.losePower();
      outcomes.add((synced ? "synced " : "unsynced ") + disk.list(Disk.ROOT));
    }

    assertThat(outcomes).containsExactly("synced [new]", "unsynced [new]", "unsynced [old]");
  }
}
