package io.viewq.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The start of a file in {@link SetAside} that lists what a recovery has left out.
 *
 * @param lines each is an event in JSON
 * @param isWhole whether the file has no more
 */
public record LeftOutEvents(List<String> lines, boolean isWhole) {
  /** The kind of such a file. Those of the other kinds have tasks in that state. */
  public static final String KIND = "events";

  private static final Pattern PATH =
      Pattern.compile("set-aside/tasks-left-out-of-group-(\\d{1,9})-after-\\d+-([a-z]+)\\.jsonl");
  private static final int MOST_BYTES = 1 << 20;

  /** Returns the name to give to {@link NodeDisk#setTasksAside}. */
  public static String nameOf(int group, long keptPosition, String kind) {
    return "left-out-of-group-%d-after-%d-%s".formatted(group, keptPosition, kind);
  }

  /** Returns the group, if that is the path of a file with such a name, of any kind. */
  public static OptionalInt groupOf(String path) {
    Matcher name = PATH.matcher(path);
    return name.matches() ? OptionalInt.of(Integer.parseInt(name.group(1))) : OptionalInt.empty();
  }

  /** Whether that is the path of a file of events. */
  public static boolean areIn(String path) {
    Matcher name = PATH.matcher(path);
    return name.matches() && name.group(2).equals(KIND);
  }

  static LeftOutEvents read(Disk disk, String path) throws IOException {
    if (!areIn(path)) {
      throw new NoSuchFileException(path);
    }
    try (DiskFile file = disk.open(path)) {
      ByteBuffer start = ByteBuffer.allocate((int) Math.min(file.size(), MOST_BYTES));
      file.read(start, 0);
      String text = new String(start.array(), UTF_8);
      return new LeftOutEvents(
          text.substring(0, text.lastIndexOf('\n') + 1).lines().toList(),
          file.size() <= MOST_BYTES);
    }
  }
}
