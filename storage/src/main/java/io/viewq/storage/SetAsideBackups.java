package io.viewq.storage;

import io.viewq.group.Checkpoint;
import io.viewq.group.Split;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says which places in {@link SetAside} hold a {@linkplain Split#isBackup split's backup}. Each has
 * a label beside it, so that no store need be opened to find one. Others there may be damaged.
 */
final class SetAsideBackups {
  private static final String LABEL = "backup-of-group-";
  private static final Pattern LABELS = Pattern.compile(LABEL + "([0-9]{1,9})");

  record Found(String place, Checkpoint checkpoint) {
    private Found orLater(Found other) {
      return other.checkpoint.timeMillis() > checkpoint.timeMillis() ? other : this;
    }
  }

  private SetAsideBackups() {}

  /** {@code place} is the root of a copy that is durable. */
  static void label(Disk place, int group, Checkpoint checkpoint) throws IOException {
    String name = LABEL + group;
    place.replace(name, name + WholeFile.DRAFT_SUFFIX, ByteBuffer.wrap(checkpoint.encode()));
  }

  /** Returns the latest of each group. */
  static Map<Integer, Found> in(Disk home) throws IOException {
    Map<Integer, Found> found = new TreeMap<>();
    for (String place : SetAside.places(home)) {
      if (!home.exists(place + "/" + Layout.STORE)) {
        continue;
      }
      for (String name : home.list(place)) {
        Matcher label = LABELS.matcher(name);
        if (label.matches()) {
          Found backup = new Found(place, read(home, place + "/" + name));
          found.merge(Integer.valueOf(label.group(1)), backup, Found::orLater);
        }
      }
    }
    return found;
  }

  private static Checkpoint read(Disk home, String path) throws IOException {
    try (DiskFile file = home.open(path)) {
      return Checkpoint.decode(file.readAll());
    } catch (IllegalArgumentException e) {
      throw new IOException(path + " is damaged", e);
    }
  }
}
