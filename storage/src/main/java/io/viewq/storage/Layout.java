package io.viewq.storage;

import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.identity.DiskIdentity;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.RefusedException;
import io.viewq.storage.identity.SyncMark;
import io.viewq.storage.log.SharedLog;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** What a data directory holds, and the steps that move whole parts of it. */
final class Layout {
  static final String LOCK = "lock";
  static final String STORE = "store";
  static final String RESTORING = "restoring";

  /** An empty file, left when damage to the log is found while the node runs. */
  static final String DAMAGE_MARK = "damaged";

  /** An empty file, kept from a blank start until some group admits the disk. */
  static final String UNADMITTED_MARK = "unadmitted";

  /** The identity comes first: without it, what remains is never trusted. */
  static final List<String> CONTENTS = List.of(DiskIdentity.FILE, SharedLog.DIRECTORY, STORE);

  private static final Set<String> OTHER_NAMES =
      Set.of(
          LOCK,
          SetAside.DIRECTORY,
          NodeDisk.SPOOL,
          DAMAGE_MARK,
          UNADMITTED_MARK,
          SyncMark.FILE,
          DiskIdentity.DRAFT_FILE,
          WholeFile.MAP,
          WholeFile.MAP + WholeFile.DRAFT_SUFFIX,
          WholeFile.OTHER_MAPS,
          WholeFile.OTHER_MAPS + WholeFile.DRAFT_SUFFIX,
          WholeFile.DISCARDED,
          WholeFile.DISCARDED + WholeFile.DRAFT_SUFFIX,
          WholeFile.ADDRESSES,
          WholeFile.HOLDER_ZONES,
          WholeFile.HOLDER_ZONES + WholeFile.DRAFT_SUFFIX,
          WholeFile.LAST_BACKUPS,
          WholeFile.LAST_BACKUPS + WholeFile.DRAFT_SUFFIX,
          WholeFile.RESTORED,
          WholeFile.RESTORED + WholeFile.DRAFT_SUFFIX,
          WholeFile.ADDRESSES + WholeFile.DRAFT_SUFFIX,
          WholeFile.REMOVED,
          WholeFile.REMOVED + WholeFile.DRAFT_SUFFIX,
          "lost+found");

  private Layout() {}

  /**
   * Returns the directory's identity, unless that is missing or damaged. It changes nothing.
   *
   * @throws RefusedException if the directory is not the owner's to use
   */
  static Optional<DiskIdentity> identify(Disk disk, Owner owner) throws IOException {
    Optional<DiskIdentity> identity = DiskIdentity.read(disk);
    if (identity.isPresent() && !identity.get().owner().equals(owner)) {
      throw new RefusedException(
          "%s belongs to %s, not to %s".formatted(disk, identity.get().owner(), owner));
    }
    if (!disk.exists(DiskIdentity.FILE)) {
      if (disk.exists(RESTORING)) {
        throw new RefusedException(disk + " holds a restore that has not finished; run it again");
      }
      // A mistyped path must not get someone's own "log" directory set aside.
      for (String name : disk.list(Disk.ROOT)) {
        if (!CONTENTS.contains(name) && !OTHER_NAMES.contains(name)) {
          throw new RefusedException(
              "%s is neither empty nor a viewq data directory: it holds '%s'"
                  .formatted(disk, name));
        }
      }
    }
    return identity;
  }

  static boolean hasContents(Disk disk) {
    return CONTENTS.stream().anyMatch(disk::exists);
  }

  /** Deletes what an interrupted blank start had made, and any mark of what led to it. */
  static void clear(Disk disk) throws IOException {
    disk.delete(SharedLog.DIRECTORY);
    disk.delete(STORE);
    disk.delete(NodeDisk.SPOOL);
    disk.delete(DAMAGE_MARK);
    disk.delete(WholeFile.DISCARDED);
    disk.syncDirectory(Disk.ROOT);
  }

  /** Returns a handler that, for damage, first makes sure that the next start is blank. */
  static Consumer<Throwable> markingDamage(Disk disk, Consumer<Throwable> failed) {
    return failure -> {
      if (failure instanceof DamageException) {
        try {
          disk.create(DAMAGE_MARK).close();
          disk.syncDirectory(Disk.ROOT);
        } catch (IOException e) {
          failure.addSuppressed(e); // The damage will be found again when it is next read.
        }
      }
      failed.accept(failure);
    };
  }
}
