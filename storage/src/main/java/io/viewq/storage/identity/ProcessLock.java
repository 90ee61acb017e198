package io.viewq.storage.identity;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Holds a file against other processes. The kernel lets go when this process ends, however it does.
 */
public final class ProcessLock implements Closeable {
  /** Closing any descriptor of a file drops the process's lock on it, so none is opened twice. */
  private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel channel;

  private ProcessLock(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /**
   * Locks a file, creating it for this user alone if it is missing.
   *
   * @throws RefusedException with that message, if the file is locked already
   */
  public static ProcessLock acquire(Path directory, String name, String refusal)
      throws IOException {
    Path path = directory.toRealPath().resolve(name);
    if (!HELD.add(path)) {
      throw new RefusedException(refusal);
    }
    try {
      FileChannel channel =
          FileChannel.open(
              path,
              Set.of(
                  StandardOpenOption.CREATE,
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE,
                  LinkOption.NOFOLLOW_LINKS),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      if (channel.tryLock() == null) {
        channel.close();
        throw new RefusedException(refusal);
      }
      return new ProcessLock(path, channel);
    } catch (IOException e) {
      HELD.remove(path);
      throw e;
    }
  }

  FileChannel channel() {
    return channel;
  }

  @Override
  public void close() throws IOException {
    channel.close();
    HELD.remove(path);
  }
}
