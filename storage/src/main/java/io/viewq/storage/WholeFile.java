package io.viewq.storage;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** A small file of the data directory that is read and replaced whole, by one thread at a time. */
public final class WholeFile {
  static final String MAP = "map";
  static final String OTHER_MAPS = "other-maps";
  static final String DISCARDED = "discarded";
  static final String ADDRESSES = "addresses";
  static final String HOLDER_ZONES = "holder-zones";
  static final String LAST_BACKUPS = "last-backups";
  static final String RESTORED = "restored";
  static final String REMOVED = "removed";
  static final String DRAFT_SUFFIX = ".new";

  private final Disk disk;
  private final String name;

  private WholeFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  /** Returns the file in which a node keeps the cluster's map. */
  public static WholeFile map(Disk disk) {
    return new WholeFile(disk, MAP);
  }

  /** Returns the file of the maps that it knows, and does not go by. */
  public static WholeFile otherMaps(Disk disk) {
    return new WholeFile(disk, OTHER_MAPS);
  }

  /** Returns the file that, once written, has the next start set the directory's contents aside. */
  public static WholeFile discarded(Disk disk) {
    return new WholeFile(disk, DISCARDED);
  }

  /** Returns the file in which a node notes where its peers' host names led. */
  public static WholeFile addresses(Disk disk) {
    return new WholeFile(disk, ADDRESSES);
  }

  /** Returns the file in which a node notes the zones in which its clients have held tasks. */
  public static WholeFile holderZones(Disk disk) {
    return new WholeFile(disk, HOLDER_ZONES);
  }

  /** Returns the file in which a node notes when its sites were last backed up. */
  public static WholeFile lastBackups(Disk disk) {
    return new WholeFile(disk, LAST_BACKUPS);
  }

  /** Returns the file that says when a restore made the directory. */
  static WholeFile restored(Disk disk) {
    return new WholeFile(disk, RESTORED);
  }

  /** Returns the file in which a node notes that its peers say it has been removed. */
  public static WholeFile removed(Disk disk) {
    return new WholeFile(disk, REMOVED);
  }

  public Optional<byte[]> read() throws IOException {
    if (!disk.exists(name)) {
      return Optional.empty();
    }
    try (DiskFile file = disk.open(name)) {
      return Optional.of(file.readAll());
    }
  }

  /** Replaces the file, atomically and durably. */
  public void write(byte[] bytes) throws IOException {
    disk.replace(name, name + DRAFT_SUFFIX, ByteBuffer.wrap(bytes));
  }

  @Override
  public String toString() {
    return disk + "/" + name;
  }
}
