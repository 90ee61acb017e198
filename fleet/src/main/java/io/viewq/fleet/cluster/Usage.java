package io.viewq.fleet.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The CPU time that processes have used, and the most resident memory that any one has held. */
public record Usage(Duration cpu, long peakResidentBytes) {
  public static final Usage NONE = new Usage(Duration.ZERO, 0);

  public static Usage of(ProcessHandle process) throws IOException {
    long peakKibibytes =
        Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
            .filter(line -> line.startsWith("VmHWM:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .sum();
    return new Usage(process.info().totalCpuDuration().orElse(Duration.ZERO), peakKibibytes << 10);
  }

  Usage plus(Usage other) {
    return new Usage(cpu.plus(other.cpu), Math.max(peakResidentBytes, other.peakResidentBytes));
  }
}
