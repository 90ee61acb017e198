package io.viewq.admin.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The CPU time that processes have used, and the most resident memory that any one has held. */
public record Usage(Duration cpu, long peakResidentBytes) {
  public static final Usage NONE = new Usage(Duration.ZERO, 0);

  public static Usage of(ProcessHandle process) throws IOException {
    return new Usage(
        process.info().totalCpuDuration().orElse(Duration.ZERO), bytesOf(process.pid(), "VmHWM:"));
  }

  /** Reads one of the sizes in a process's status file. */
  public static long bytesOf(long pid, String label) throws IOException {
    return numberAt(Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")), label)
        << 10;
  }

  public static long numberAt(List<String> lines, String label) {
    return lines.stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  public Usage plus(Usage other) {
    return new Usage(cpu.plus(other.cpu), Math.max(peakResidentBytes, other.peakResidentBytes));
  }
}
