package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the imports that began and did not end. Made-up ids depend on all of a file's rows, so
 * a rerun after an edit would add again those that are in.
 *
 * <p>Each has a mark: a file that is named after its digest, and holds its process's id and hashes
 * of its path, of its queues with their counts, and of its rows without an id. It is locked while
 * the import runs, so that files which are imported side by side may be alike in all but the path.
 */
final class UnfinishedImports implements Closeable {
  /** The launcher names a directory that, unlike /tmp, outlasts a reboot. */
  private static final String STATE_PROPERTY = "viewq.state";

  /** Of a file with more, evenly spaced ones are marked. */
  private static final int MARKED_ROWS = 1 << 16;

  /** The longs before a mark's rows. */
  private static final int HEAD_LONGS = 3;

  /** Marks are written to the first of these that takes them. */
  private final List<Path> directories = new ArrayList<>();

  private final String prefix;
  private final String digest;
  private final Optional<Long> path;
  private final long size;
  private final long rowsWithoutId;

  /** The mark that this run made, if it made one, and its lock. */
  private @Nullable Path made;

  private @Nullable FileChannel locked;

  /**
   * Looks after one run.
   *
   * @param scope what an import shares with every run that could repeat its rows
   * @param identity of the file, unless it is a stream
   */
  UnfinishedImports(
      Path scratch, String scope, Optional<String> identity, Intake.Contents contents) {
    Optional.ofNullable(System.getProperty(STATE_PROPERTY))
        .map(Path::of)
        .ifPresent(directories::add);
    directories.add(scratch);
    this.prefix = "viewq-import-" + hashOf(System.getProperty("user.name") + '\n' + scope) + '-';
    this.digest = contents.digest();
    this.size = hashOf(contents.counts().queues().toString()).getMostSignificantBits();
    this.rowsWithoutId = contents.counts().valid() - contents.counts().withId();
    this.path = identity.map(file -> hashOf(file).getMostSignificantBits());
  }

  /** Refuses what may be an edit of an interrupted import, and marks this one. */
  void begin(Spool spool) throws IOException, InterruptedException {
    if (directories.stream().map(this::markIn).anyMatch(Files::exists)) {
      return; // Finishing an import is always allowed.
    }
    Map<Long, Path> marked = new HashMap<>();
    for (Path mark : marks()) {
      for (LongBuffer hashes = rowsToRefuse(mark); hashes.hasRemaining(); ) {
        marked.put(hashes.get(), mark);
      }
    }
    refuseIfAnyIsIn(marked, spool);
    if (rowsWithoutId > 0) {
      mark(hashes(spool));
    }
  }

  /** Every row is in. */
  void finish() throws IOException {
    for (Path directory : directories) {
      if (Files.exists(markIn(directory))) {
        Files.deleteIfExists(markIn(directory));
      }
    }
  }

  /** This run added nothing, though an earlier one may have. */
  void withdraw() throws IOException {
    if (made != null) {
      Files.deleteIfExists(made);
    }
  }

  @Override
  public void close() throws IOException {
    if (locked != null) {
      locked.close();
    }
  }

  private List<Path> marks() throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path directory : directories) {
      if (Files.isDirectory(directory) && Files.isReadable(directory)) {
        try (DirectoryStream<Path> marks = Files.newDirectoryStream(directory, prefix + '*')) {
          marks.forEach(found::add);
        }
      }
    }
    return found;
  }

  /** Refuses a mark of this path or size. Returns the rows in any other, unless its import runs. */
  private LongBuffer rowsToRefuse(Path mark) throws IOException {
    try (FileChannel file = FileChannel.open(mark)) {
      boolean isAlive = isLocked(file);
      LongBuffer hashes = ByteBuffer.wrap(Files.readAllBytes(mark)).asLongBuffer();
      if (hashes.remaining() < HEAD_LONGS) {
        throw refusal("an import did not finish, and its mark is damaged", mark);
      }
      long process = hashes.get();
      if (path.equals(Optional.of(hashes.get()))) {
        throw refusal(
            "an import of this file did not finish%s, and its tasks have changed since"
                .formatted(isAlive ? " (it is still running or suspended)" : ""),
            mark);
      }
      if (isAlive && !isSuspended(process)) {
        return LongBuffer.allocate(0);
      }
      if (hashes.get() == size) {
        throw refusal(
            "an import of as many rows into the same queues did not finish, and this may be an edit of it",
            mark);
      }
      return hashes;
    } catch (NoSuchFileException ended) {
      return LongBuffer.allocate(0);
    }
  }

  /** A process keeps its locks after Ctrl-Z. */
  private static boolean isSuspended(long process) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process), "status"), ISO_8859_1)
          .contains("\nState:\tT");
    } catch (IOException endedOrOutOfSight) {
      return false;
    }
  }

  private static boolean isLocked(FileChannel mark) throws IOException {
    try {
      return mark.tryLock(0, Long.MAX_VALUE, /* shared= */ true) == null;
    } catch (OverlappingFileLockException byThisProcess) {
      return true;
    }
  }

  private void refuseIfAnyIsIn(Map<Long, Path> marked, Spool spool)
      throws IOException, InterruptedException {
    if (marked.isEmpty()) {
      return;
    }
    spool.forEach(
        batch -> {
          for (Batch.Row row : batch.rows()) {
            Path mark = marked.get(hashOf(batch.destination(), row));
            if (mark != null) {
              throw refusal(
                  "line %d is also a row of an import that did not finish".formatted(row.line()),
                  mark);
            }
          }
        });
  }

  private static RuntimeException refusal(String cause, Path mark) {
    return usage(
        "%s, so rows that are in could be added again. Finish that import with its rows as they were. To add all these rows all the same, give a new --label, or delete %s"
            .formatted(cause, mark));
  }

  private ByteBuffer hashes(Spool spool) throws IOException, InterruptedException {
    ByteBuffer hashes = ByteBuffer.allocate((HEAD_LONGS + MARKED_ROWS) * Long.BYTES);
    hashes.putLong(ProcessHandle.current().pid()).putLong(path.orElse(0L)).putLong(size);
    long stride = Math.ceilDiv(rowsWithoutId, MARKED_ROWS);
    long[] seen = {0};
    spool.forEach(
        batch -> {
          for (Batch.Row row : batch.rows()) {
            if (!row.task().hasId() && seen[0]++ % stride == 0) {
              hashes.putLong(hashOf(batch.destination(), row));
            }
          }
        });
    return hashes.flip();
  }

  private void mark(ByteBuffer hashes) throws IOException {
    try {
      write(Files.createDirectories(directories.getFirst()), hashes.duplicate());
    } catch (IOException noHome) {
      write(directories.getLast(), hashes);
    }
  }

  /** The mark gets its name once it is whole and locked, and is on the disk before any row goes. */
  private void write(Path directory, ByteBuffer hashes) throws IOException {
    Path draft = Files.createTempFile(directory, "viewq-mark", ".tmp");
    try {
      close();
      FileChannel file = FileChannel.open(draft, StandardOpenOption.WRITE);
      locked = file;
      var _ = file.lock();
      while (hashes.hasRemaining()) {
        file.write(hashes);
      }
      file.force(true);
      made = Files.move(draft, markIn(directory), StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel names = FileChannel.open(directory)) {
        names.force(true);
      }
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private Path markIn(Path directory) {
    return directory.resolve(prefix + digest);
  }

  /** A row that has been given an id, a priority or a delay is still the same row. */
  private static long hashOf(Destination to, Batch.Row row) {
    String task = row.task().getLock() + '\n' + row.task().getPayload().toStringUtf8();
    return hashOf(to.zone() + '\n' + to.queue() + '\n' + task).getMostSignificantBits();
  }

  private static UUID hashOf(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
  }
}
