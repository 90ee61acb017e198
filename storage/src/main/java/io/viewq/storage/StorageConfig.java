package io.viewq.storage;

import io.viewq.storage.identity.Owner;
import io.viewq.storage.log.LogLimits;
import io.viewq.storage.store.StoreMemory;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What an operator decides about a node's storage.
 *
 * @param memoryBytes the store's budget outside the heap, whatever it holds
 * @param transferBytesPerSecond shared by all the snapshots that the node is sending
 * @param logBytes the log's soft budget, if it is not to follow from the disk's size
 * @param home the node's own directory, in which it also notes how far its log goes
 */
public record StorageConfig(
    Path directory,
    Owner owner,
    long memoryBytes,
    long transferBytesPerSecond,
    OptionalLong logBytes,
    Optional<Path> home) {
  public static final long DEFAULT_TRANSFER_BYTES_PER_SECOND = 256L << 20;

  public StorageConfig(Path directory, Owner owner) {
    this(directory, owner, OptionalLong.empty());
  }

  public StorageConfig(Path directory, Owner owner, OptionalLong logBytes) {
    this(
        directory,
        owner,
        StoreMemory.nativeBytes(),
        DEFAULT_TRANSFER_BYTES_PER_SECOND,
        logBytes,
        Optional.empty());
  }

  public StorageConfig withHome(Path nodeDirectory) {
    return new StorageConfig(
        directory,
        owner,
        memoryBytes,
        transferBytesPerSecond,
        logBytes,
        Optional.of(nodeDirectory));
  }

  LogLimits logLimits(long diskBytes) {
    return logBytes.isPresent()
        ? LogLimits.forDisk(diskBytes, logBytes.getAsLong())
        : LogLimits.forDisk(diskBytes);
  }
}
