package io.viewq.storage;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Consumer;

/** The files of tasks in {@link SetAside}, which are for people and for {@code viewq import}. */
final class SetAsideTasks {
  private static final String PREFIX = SetAside.DIRECTORY + "/tasks-";
  private static final String SUFFIX = ".jsonl";

  private SetAsideTasks() {}

  /** See {@link NodeDisk#setTasksAside}. A failure leaves no part of the file to take up room. */
  static boolean write(Disk disk, String name, Consumer<Consumer<byte[]>> lines)
      throws IOException {
    String path = PREFIX + name + SUFFIX;
    String draft = path + WholeFile.DRAFT_SUFFIX;
    SetAside.createIfMissing(disk, SetAside.DIRECTORY, Disk.ROOT);
    try (DiskFile file = disk.create(draft)) {
      lines.accept(line -> append(file, line));
      if (file.size() == 0) {
        return false;
      }
      file.sync();
      disk.rename(draft, path);
      disk.syncDirectory(SetAside.DIRECTORY);
      return true;
    } finally {
      disk.delete(draft);
    }
  }

  /** Returns their paths within the data directory. */
  static List<String> in(Disk disk) throws IOException {
    return disk.exists(SetAside.DIRECTORY)
        ? disk.list(SetAside.DIRECTORY).stream()
            .map(name -> SetAside.DIRECTORY + "/" + name)
            .filter(path -> path.startsWith(PREFIX) && path.endsWith(SUFFIX))
            .toList()
        : List.of();
  }

  /** See {@link NodeDisk#readTasksSetAside}. */
  static byte[] read(Disk disk, String path, int mostBytes) throws IOException {
    if (!in(disk).contains(path)) {
      throw new NoSuchFileException(path);
    }
    try (DiskFile file = disk.open(path)) {
      ByteBuffer start = ByteBuffer.allocate((int) Math.min(file.size(), mostBytes));
      file.read(start, 0);
      return start.array();
    }
  }

  private static void append(DiskFile file, byte[] line) {
    try {
      file.write(ByteBuffer.wrap(line), file.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
