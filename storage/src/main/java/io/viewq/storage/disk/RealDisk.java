package io.viewq.storage.disk;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A directory of the machine's file system. */
public final class RealDisk implements Disk, Closeable {
  /** The JDK copies heap buffers through a native one, which it keeps: this bounds its size. */
  private static final int TRANSFER_BYTES = 1 << 20;

  /** About what one flush of the store can take. */
  private static final int LEAST_FREE_INODES = 16;

  private final Path root;
  private final Set<FileChannel> openFiles = ConcurrentHashMap.newKeySet();

  /** Creates the directory if it is missing, for its owner alone: it will hold users' payloads. */
  public RealDisk(Path directory) throws IOException {
    root = directory.toAbsolutePath();
    DurableFiles.createDirectories(
        root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  @Override
  public DiskFile create(String path) throws IOException {
    try {
      Files.write(root.resolve(path), new byte[0]);
    } catch (IOException e) {
      throw classify(e, path);
    }
    return open(path);
  }

  @Override
  public DiskFile open(String path) throws IOException {
    return new OpenFile(
        path,
        FileChannel.open(root.resolve(path), StandardOpenOption.READ, StandardOpenOption.WRITE));
  }

  /** When in doubt, as without permission to look, it says yes: a missing file counts as damage. */
  @Override
  public boolean exists(String path) {
    return !Files.notExists(root.resolve(path), LinkOption.NOFOLLOW_LINKS);
  }

  @Override
  public List<String> list(String directory) throws IOException {
    try (Stream<Path> paths = Files.list(root.resolve(directory))) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void createDirectory(String path) throws IOException {
    try {
      Files.createDirectory(root.resolve(path));
    } catch (IOException e) {
      throw classify(e, path);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    try {
      Files.move(root.resolve(from), root.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw classify(e, to);
    }
  }

  @Override
  public void delete(String path) throws IOException {
    if (Files.isDirectory(root.resolve(path), LinkOption.NOFOLLOW_LINKS)) {
      for (String name : list(path)) {
        delete(path + "/" + name);
      }
    }
    Files.deleteIfExists(root.resolve(path));
  }

  @Override
  public void syncDirectory(String path) throws IOException {
    DurableFiles.sync(root.resolve(path));
  }

  /** Without inodes the store can use none of it, since all that it writes goes into new files. */
  @Override
  public long freeBytes() throws IOException {
    Space space = Space.of(root);
    return space.freeInodes() < LEAST_FREE_INODES ? 0 : space.freeBytes();
  }

  @Override
  public long totalBytes() throws IOException {
    return Space.of(root).totalBytes();
  }

  /** Closes the files that are still open. */
  @Override
  public void close() throws IOException {
    for (FileChannel channel : openFiles) {
      channel.close();
    }
    openFiles.clear();
  }

  @Override
  public String toString() {
    return root.toString();
  }

  private IOException classify(IOException failure, String path) throws IOException {
    return Libc.isLackOfSpace(failure) || freeBytes() == 0
        ? new DiskFullException(root.resolve(path).toString())
        : failure;
  }

  private final class OpenFile implements DiskFile {
    private final String path;
    private final FileChannel channel;

    OpenFile(String path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
      openFiles.add(channel);
    }

    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public void read(ByteBuffer into, long offset) throws IOException {
      for (long at = offset; into.hasRemaining(); ) {
        int bytes = readPart(nextPart(into), at);
        if (bytes < 0) {
          throw new EOFException(path + " ends at " + at);
        }
        into.position(into.position() + bytes);
        at += bytes;
      }
    }

    /** The system's message names no file. */
    private int readPart(ByteBuffer part, long offset) throws IOException {
      try {
        return channel.read(part, offset);
      } catch (IOException e) {
        throw new IOException(
            "cannot read %s: %s".formatted(root.resolve(path), e.getMessage()), e);
      }
    }

    @Override
    public void write(ByteBuffer from, long offset) throws IOException {
      try {
        for (long at = offset; from.hasRemaining(); ) {
          int bytes = channel.write(nextPart(from), at);
          from.position(from.position() + bytes);
          at += bytes;
        }
      } catch (IOException e) {
        throw classify(e, path);
      }
    }

    private static ByteBuffer nextPart(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), TRANSFER_BYTES));
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      channel.truncate(sizeBytes);
    }

    /**
     * Never says that the disk is full: after any failure the kernel may have dropped the pages.
     */
    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      openFiles.remove(channel);
      channel.close();
    }
  }
}
