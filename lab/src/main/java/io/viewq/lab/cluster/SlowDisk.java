package io.viewq.lab.cluster;

import io.viewq.admin.ClusterException;
import io.viewq.admin.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Limits a node's writes to its disk, through the kernel's version 1 {@code blkio} cgroup. */
public final class SlowDisk implements AutoCloseable {
  private static final String HIERARCHY = "/sys/fs/cgroup/blkio";
  private static final String CONTROLLER = ":blkio:";
  private static final int WRITES_PER_SECOND = 20;

  private final LocalNode node;
  private final Path cgroup;

  public SlowDisk(LocalNode node) throws IOException {
    this.node = node;
    cgroup = cgroupOf(node).resolve("viewq-" + node.pid());
    Files.createDirectory(cgroup);
    try {
      Files.writeString(
          cgroup.resolve("blkio.throttle.write_iops_device"),
          diskOf(node) + " " + WRITES_PER_SECOND);
      moveTo(cgroup);
    } catch (IOException e) {
      Files.delete(cgroup);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    if (node.isRunning()) {
      moveTo(cgroup.resolve(".."));
    }
    Files.delete(cgroup);
  }

  private void moveTo(Path target) throws IOException {
    Files.writeString(target.resolve("cgroup.procs"), Long.toString(node.pid()));
  }

  private static Path cgroupOf(LocalNode node) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(node.pid()), "cgroup")).stream()
        .filter(line -> line.contains(CONTROLLER))
        .map(line -> Path.of(HIERARCHY, line.split(CONTROLLER, 2)[1]))
        .filter(Files::isWritable)
        .findFirst()
        .orElseThrow(
            () -> new ClusterException("slowing a disk needs write access to " + HIERARCHY));
  }

  /** Returns {@code major:minor} of the whole disk, since a partition cannot be limited. */
  private static String diskOf(LocalNode node) throws IOException {
    String name = Path.of(Files.getFileStore(node.log()).name()).toRealPath().toFile().getName();
    Path device = Path.of("/sys/class/block", name).toRealPath();
    Path disk = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
    return Files.readString(disk.resolve("dev")).strip();
  }
}
