package io.viewq.storage.store;

import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.DiskFullException;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sorts RocksDB's failures into a full disk, a newer format, damage, and the rest. */
final class RocksErrors {
  /**
   * RocksDB reports as corruption what a later RocksDB wrote, in these words. It says the like of a
   * damaged table, so {@link StoreFormat} judges those.
   */
  private static final Pattern NEWER_FORMAT =
      Pattern.compile(
          "unknown (tag|compression)|unsupported (critical|compression)"
              + "|(field|feature|type|version) not supported|future version",
          Pattern.CASE_INSENSITIVE);

  private RocksErrors() {}

  static boolean isDiskFull(@Nullable Status status) {
    return status != null && status.getSubCode() == Status.SubCode.NoSpace;
  }

  static IOException translate(RocksDBException failure) {
    Status status = failure.getStatus();
    String message = String.valueOf(failure.getMessage());
    if (isDiskFull(status)) {
      return new DiskFullException("the store");
    }
    if (NEWER_FORMAT.matcher(message).find()) {
      return RefusedException.newerFormat("RocksDB cannot read the store (" + message + ")");
    }
    if (status != null && status.getCode() == Status.Code.Corruption) {
      return new DamageException("the store is damaged: " + message, failure);
    }
    return new IOException("the store failed: " + message, failure);
  }
}
