package io.viewq.lab.cluster;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * What Linux has counted for the whole machine.
 *
 * @param stolenTicks for which its host ran something else
 * @param diskBusyMillis for which a disk had a request, added up over the disks
 */
record MachineCounters(long stolenTicks, long writtenBytes, long diskBusyMillis) {
  private static final int STOLEN_FIELD = 8;
  private static final int SECTORS_WRITTEN_FIELD = 6;
  private static final int BUSY_MILLIS_FIELD = 9;
  private static final int SECTOR_BYTES = 512;

  /** Counts only disks that are devices, since the others pass their writes on to those. */
  static MachineCounters read() throws IOException {
    long sectors = 0;
    long busyMillis = 0;
    try (DirectoryStream<Path> disks =
        Files.newDirectoryStream(
            Path.of("/sys/block"), disk -> Files.exists(disk.resolve("device")))) {
      for (Path disk : disks) {
        String[] fields = firstLineOf(disk.resolve("stat"));
        sectors += Long.parseLong(fields[SECTORS_WRITTEN_FIELD]);
        busyMillis += Long.parseLong(fields[BUSY_MILLIS_FIELD]);
      }
    } catch (NoSuchFileException _) {
      // A container may show no disks.
    }
    long stolenTicks = Long.parseLong(firstLineOf(Path.of("/proc/stat"))[STOLEN_FIELD]);
    return new MachineCounters(stolenTicks, sectors * SECTOR_BYTES, busyMillis);
  }

  MachineCounters minus(MachineCounters other) {
    return new MachineCounters(
        stolenTicks - other.stolenTicks,
        writtenBytes - other.writtenBytes,
        diskBusyMillis - other.diskBusyMillis);
  }

  private static String[] firstLineOf(Path file) throws IOException {
    return Files.readAllLines(file).getFirst().strip().split(" +", -1);
  }
}
