package io.viewq.client.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.protocol.wire.ClaimedTask;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the process which last had a task is gone, so that its lease need not be waited out.
 *
 * <p>A worker holds a lock on a file, and notes there each task for which no other process can be
 * moving, with the number of sessions opened since its claim. Whoever gets that lock next, and
 * finds the number higher by only its own opening, is alone with the task. Each note is a digest
 * that also covers the kernel's boot and the file's inode, so a copy of the file proves nothing,
 * and neither does a torn one.
 *
 * <p>Java's locks end when any code in the process closes the file, as after copying it. So the
 * notes also name their process, which must have ended too, with all that it has started.
 *
 * <p>It is for one thread, touches no file before the worker has a task, and fails only by giving
 * no proof.
 */
final class DeviceLock {
  // A process loses its lock when it closes any descriptor of the file. So it opens none of a file
  // that it has locked, and never closes one that it has opened all the same, as by another path.
  private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();
  private static final Set<RandomAccessFile> NEVER_CLOSED = ConcurrentHashMap.newKeySet();

  private final Processes processes;
  private String serial;
  private final String names;
  private final Executor background;
  private final AtomicBoolean isSyncQueued = new AtomicBoolean();

  // Null if there is to be no lock.
  private @Nullable Path path;
  // Unlike a channel, an interrupt does not close it.
  private @Nullable RandomAccessFile locked;
  private String boot = "";
  private String inode = "";
  private String process = "";
  private boolean isMarkable = true;
  private String earlierBoot = "";
  private String earlierProcess = "";
  private Set<String> earlierNotes = Collections.emptySet();
  private BooleanSupplier isEarlierGone = () -> false;

  DeviceLock(
      @Nullable Path directory,
      Processes processes,
      String serial,
      List<String> names,
      Executor background) {
    this.processes = processes;
    this.serial = serial;
    this.names = digest(names.toArray());
    this.background = background;
    // Python's locks are of another kind, which does not exclude this one.
    this.path =
        directory == null
            ? null
            : directory.resolve("java-" + this.names + ".lock").toAbsolutePath();
  }

  /** Returns the user's directory for such files, or null if there is none. */
  static @Nullable Path defaultDirectory() {
    String state = System.getenv("XDG_STATE_HOME");
    try {
      Path parent =
          state == null || state.isEmpty()
              ? Paths.get(System.getProperty("user.home", ""), ".local", "state")
              : Paths.get(state);
      return parent.isAbsolute() ? parent.resolve("viewq") : null;
    } catch (InvalidPathException e) {
      return null;
    }
  }

  boolean provesAloneWith(ClaimedTask task) {
    if (!task.hasEnqueuedAtMs() || acquire() == null) {
      return false;
    }
    int resumed = task.getResumed() - 1;
    if (!earlierBoot.equals(boot)) {
      // On the same hardware, nothing outlives a boot.
      return earlierNotes.contains(note(earlierBoot, serial, task, resumed));
    }
    return earlierNotes.contains(note(boot, inode + earlierProcess, task, resumed))
        && (earlierProcess.equals(process) || isEarlierGone.getAsBoolean());
  }

  /** Returns false if it should be tried again, since another process has the lock. */
  boolean record(List<ClaimedTask> tasks) {
    List<ClaimedTask> dated = new ArrayList<>(tasks);
    // Without the time, another cluster could have a task with the same id and token.
    dated.removeIf(task -> !task.hasEnqueuedAtMs());
    RandomAccessFile file = dated.isEmpty() ? null : acquire();
    if (file == null) {
      return dated.isEmpty() || path == null;
    }
    StringBuilder text = new StringBuilder(boot).append('\n').append(process);
    for (ClaimedTask task : dated) {
      if (isMarkable) {
        text.append('\n').append(note(boot, inode + process, task, task.getResumed()));
      }
      if (!serial.isEmpty()) {
        text.append('\n').append(note(boot, serial, task, task.getResumed()));
      }
    }
    try {
      file.seek(0);
      file.write(text.toString().getBytes(ISO_8859_1));
      file.setLength(text.length());
    } catch (IOException e) {
      // Earlier notes stay true.
    }
    if (!serial.isEmpty() && !isSyncQueued.getAndSet(true)) {
      background.execute(() -> sync(file));
    }
    return true;
  }

  /** Call it only when no handler runs. */
  void release(boolean keepsNotes) {
    if (locked != null && path != null) {
      try (RandomAccessFile unused = locked) {
        if (!keepsNotes) {
          Files.delete(path);
        }
      } catch (IOException e) {
        // The notes stay, and are true.
      }
      OPEN.remove(path);
    }
    locked = null;
    path = null;
  }

  private String note(String ofBoot, String place, ClaimedTask task, int resumed) {
    return digest(
        ofBoot, place, names, task.getId(), task.getEnqueuedAtMs(), task.getToken(), resumed);
  }

  private @Nullable RandomAccessFile acquire() {
    Path wanted = path;
    // Also without the lock, since a task may be noted long after its handler has begun.
    if (isMarkable && wanted != null) {
      try {
        processes.markSelf();
      } catch (IOException | SecurityException e) {
        isMarkable = false;
        Outcome.LOG.info("After a crash, this worker will wait out its leases: " + e);
      }
    }
    if (locked == null && wanted != null && OPEN.add(wanted)) {
      try {
        locked = lock(wanted);
      } catch (IOException | OverlappingFileLockException | SecurityException e) {
        path = null;
        Outcome.LOG.info("After a restart, this worker will wait out its leases: " + e);
      }
      if (locked == null) {
        OPEN.remove(wanted);
      }
    }
    return locked;
  }

  /** Returns null if another process has the lock. */
  private @Nullable RandomAccessFile lock(Path wanted) throws IOException {
    boot = processes.boot();
    process = processes.self();
    serial = processes.isBootTheKernels() ? serial : "";
    createPrivately(wanted);
    inode = inodeOf(wanted);
    RandomAccessFile file = new RandomAccessFile(wanted.toFile(), "rw");
    boolean staysOpen = false;
    try {
      if (file.getChannel().tryLock() != null && inode.equals(inodeOf(wanted))) {
        byte[] text = new byte[(int) Math.min(file.length(), 1 << 24)];
        file.readFully(text);
        List<String> lines = Arrays.asList(new String(text, ISO_8859_1).split("\n", -1));
        earlierBoot = lines.get(0);
        earlierProcess = lines.size() > 1 ? lines.get(1) : "";
        earlierNotes = new HashSet<>(lines);
        isEarlierGone = processes.remainsOf(earlierProcess)::areGone;
        staysOpen = true;
      }
      return staysOpen ? file : null;
    } catch (OverlappingFileLockException e) {
      staysOpen = NEVER_CLOSED.add(file);
      throw e;
    } finally {
      if (!staysOpen) {
        file.close();
      }
    }
  }

  private static String inodeOf(Path file) throws IOException {
    Object key = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    if (key == null) {
      throw new IOException(file + " has no inode");
    }
    return "inode " + key;
  }

  /** Any user who can open the file can lock it, and so make the worker wait out its leases. */
  private static void createPrivately(Path file) throws IOException {
    Files.createDirectories(Objects.requireNonNull(file.getParent()), modeFor(file, "rwx------"));
    try {
      Files.createFile(file, modeFor(file, "rw-------"));
    } catch (FileAlreadyExistsException e) {
      // It has an earlier process's notes.
    }
  }

  private static FileAttribute<?>[] modeFor(Path file, String mode) {
    return file.getFileSystem().supportedFileAttributeViews().contains("posix")
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode))
        }
        : new FileAttribute<?>[0];
  }

  /** The notes must outlive a power cut, and a slow disk must not hold up a renewal. */
  private synchronized void sync(RandomAccessFile file) {
    isSyncQueued.set(false);
    try {
      file.getFD().sync();
    } catch (IOException e) {
      // A note that is lost costs only the wait.
    }
  }

  private static String digest(Object... parts) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      for (Object part : parts) {
        String text = part.toString();
        sha.update((text.length() + ":" + text).getBytes(UTF_8));
      }
      return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(sha.digest(), 18));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java has SHA-256", e);
    }
  }
}
