package io.viewq.storage;

import io.viewq.storage.disk.Disk;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The contents that start-up did not trust, or that a recovery outranked, in one numbered directory
 * for each time. They may be the only copy of something, so nothing here is ever replaced or
 * deleted.
 */
final class SetAside {
  static final String DIRECTORY = "set-aside";

  private SetAside() {}

  /** Moves the data directory's contents, and returns where to. After a crash it finishes that. */
  static String moveContents(Disk disk) throws IOException {
    List<String> names = Layout.CONTENTS.stream().filter(disk::exists).toList();
    String place = createPlace(disk, names);
    for (String name : names) {
      disk.rename(name, place + "/" + name);
      disk.syncDirectory(place);
      disk.syncDirectory(Disk.ROOT);
    }
    return place;
  }

  /** Returns a directory that has none of the names. */
  static String createPlace(Disk disk, List<String> names) throws IOException {
    createIfMissing(disk, DIRECTORY, Disk.ROOT);
    String place = placeFor(disk, names);
    createIfMissing(disk, place, DIRECTORY);
    return place;
  }

  static boolean holdsAnything(Disk disk) throws IOException {
    return disk.exists(DIRECTORY) && !disk.list(DIRECTORY).isEmpty();
  }

  static List<String> places(Disk disk) throws IOException {
    return disk.exists(DIRECTORY)
        ? numbersIn(disk).sorted().mapToObj(number -> DIRECTORY + "/" + number).toList()
        : List.of();
  }

  private static LongStream numbersIn(Disk disk) throws IOException {
    return disk.list(DIRECTORY).stream()
        .filter(name -> name.matches("[1-9][0-9]{0,17}"))
        .mapToLong(Long::parseLong);
  }

  /** The newest directory is used again if it has none of the names, as an interrupted move's. */
  private static String placeFor(Disk disk, List<String> names) throws IOException {
    long newest = numbersIn(disk).max().orElse(0);
    boolean isUnfinished =
        newest > 0 && Collections.disjoint(disk.list(DIRECTORY + "/" + newest), names);
    return DIRECTORY + "/" + (isUnfinished ? newest : newest + 1);
  }

  static void createIfMissing(Disk disk, String path, String parent) throws IOException {
    if (!disk.exists(path)) {
      disk.createDirectory(path);
    }
    disk.syncDirectory(parent);
  }
}
