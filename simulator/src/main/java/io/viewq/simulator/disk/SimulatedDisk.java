package io.viewq.simulator.disk;

import static java.util.stream.Collectors.joining;

import io.viewq.simulator.disk.NameChange.Binding;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import io.viewq.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory that keeps only the promises of {@link Disk}, and breaks those on request. When
 * a process merely crashes, nothing need be done to it: the page cache outlives the process.
 */
public final class SimulatedDisk implements Disk {
  private static final long TOTAL_BYTES = 1L << 30;
  private static final int NEVER = -1;

  /** The end of a process in the middle of its work; see {@link #crashAfter}. */
  public static final class Crash extends Error {
    private static final long serialVersionUID = 1;

    private Crash() {
      super("simulated crash", null, false, false);
    }
  }

  /** A copy of a whole disk. */
  public static final class Image {
    private final SimulatedDirectory root;

    private Image(SimulatedDirectory root) {
      this.root = root;
    }
  }

  private final RandomGenerator random;
  private final List<NameChange> unsyncedNames = new ArrayList<>();
  private SimulatedDirectory root = new SimulatedDirectory();
  private long capacityBytes = TOTAL_BYTES;
  private int changesUntilCrash = NEVER;
  private boolean failingSyncs;

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /** Keeps some of what was not synced, sector by sector and name by name, and drops the rest. */
  public void losePower() {
    for (NameChange change : unsyncedNames) {
      if (random.nextBoolean()) {
        change.makeDurable();
      }
    }
    unsyncedNames.clear();
    losePower(root);
  }

  private void losePower(Inode inode) {
    switch (inode) {
      case SimulatedFile file -> file.losePower(random);
      case SimulatedDirectory directory -> {
        directory.names.clear();
        directory.names.putAll(directory.durableNames);
        directory.names.values().forEach(this::losePower);
      }
    }
  }

  /** Flips one bit in the used part of some file, if there is one. */
  public void flipBit() {
    List<SimulatedFile> used = files().values().stream().filter(f -> f.usedBytes() > 0).toList();
    if (!used.isEmpty()) {
      SimulatedFile file = used.get(random.nextInt(used.size()));
      file.flipBit(random.nextLong(8L * file.usedBytes()));
    }
  }

  /**
   * While the disk is full, files can grow, or fill holes, only with space that is freed meanwhile.
   */
  public void setFull(boolean full) {
    capacityBytes = full ? root.spaceBytes() : TOTAL_BYTES;
  }

  /** Sets whether syncing a file throws, as on a dying disk. */
  public void setFailingSyncs(boolean failing) {
    failingSyncs = failing;
  }

  /** Lets that many more writes, syncs and changes of names pass; the next throws {@link Crash}. */
  public void crashAfter(int changes) {
    changesUntilCrash = changes;
  }

  public void cancelCrash() {
    changesUntilCrash = NEVER;
  }

  /** Whether a power cut now could undo a rename. */
  public boolean hasUnsyncedRename() {
    return unsyncedNames.stream().anyMatch(change -> change.bindings().size() > 1);
  }

  public void wipe() {
    restore(new Image(new SimulatedDirectory()));
  }

  /** Copies what programs see now, synced or not. */
  public Image image() {
    return new Image(root.copy());
  }

  /** Returns all its files' bytes, each as one character. */
  public String contents() {
    return files().values().stream().map(SimulatedFile::contents).collect(joining("\n"));
  }

  /** Puts an image back, which can be done any number of times. */
  public void restore(Image image) {
    unsyncedNames.clear();
    root = image.root.copy();
  }

  @Override
  public DiskFile create(String path) throws IOException {
    SimulatedFile file = new SimulatedFile();
    change(bind(path, file));
    return new Handle(path, file);
  }

  @Override
  public DiskFile open(String path) throws IOException {
    if (find(path) instanceof SimulatedFile file) {
      return new Handle(path, file);
    }
    throw new NoSuchFileException(path);
  }

  @Override
  public boolean exists(String path) {
    return find(path) != null;
  }

  @Override
  public List<String> list(String directory) throws IOException {
    return List.copyOf(directory(directory).names.keySet());
  }

  @Override
  public void createDirectory(String path) throws IOException {
    if (exists(path)) {
      throw new FileAlreadyExistsException(path);
    }
    change(bind(path, new SimulatedDirectory()));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    if (!exists(from)) {
      throw new NoSuchFileException(from);
    }
    change(bind(from, null), bind(to, find(from)));
  }

  @Override
  public void delete(String path) throws IOException {
    if (find(path) instanceof SimulatedDirectory) {
      for (String name : list(path)) {
        delete(path + "/" + name);
      }
    }
    if (exists(path)) {
      change(bind(path, null));
    }
  }

  @Override
  public void syncDirectory(String path) throws IOException {
    SimulatedDirectory directory = directory(path);
    maybeCrash();
    unsyncedNames.stream().filter(c -> c.touches(directory)).forEach(NameChange::makeDurable);
    unsyncedNames.removeIf(change -> change.touches(directory));
  }

  @Override
  public long freeBytes() {
    return Math.max(0, capacityBytes - root.spaceBytes());
  }

  @Override
  public long totalBytes() {
    return TOTAL_BYTES;
  }

  private NavigableMap<String, SimulatedFile> files() {
    NavigableMap<String, SimulatedFile> files = new TreeMap<>();
    collect(ROOT, root, files);
    return files;
  }

  private static void collect(String path, Inode inode, NavigableMap<String, SimulatedFile> files) {
    switch (inode) {
      case SimulatedFile file -> files.put(path, file);
      case SimulatedDirectory directory ->
          directory.names.forEach((name, child) -> collect(path + "/" + name, child, files));
    }
  }

  private @Nullable Inode find(String path) {
    if (path.equals(ROOT)) {
      return root;
    }
    return find(parentOf(path)) instanceof SimulatedDirectory parent
        ? parent.names.get(nameOf(path))
        : null;
  }

  private SimulatedDirectory directory(String path) throws NoSuchFileException {
    if (find(path) instanceof SimulatedDirectory directory) {
      return directory;
    }
    throw new NoSuchFileException(path);
  }

  private Binding bind(String path, @Nullable Inode inode) throws NoSuchFileException {
    return new Binding(directory(parentOf(path)), nameOf(path), inode);
  }

  private static String parentOf(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  private static String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private void change(Binding... bindings) {
    maybeCrash();
    NameChange change = new NameChange(List.of(bindings));
    change.makeVisible();
    unsyncedNames.add(change);
  }

  private void maybeCrash() {
    if (changesUntilCrash != NEVER && changesUntilCrash-- == 0) {
      throw new Crash();
    }
  }

  private final class Handle implements DiskFile {
    private final String path;
    private final SimulatedFile file;
    private boolean closed;

    Handle(String path, SimulatedFile file) {
      this.path = path;
      this.file = file;
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void read(ByteBuffer into, long offset) throws IOException {
      checkOpen();
      file.read(into, offset);
    }

    @Override
    public void write(ByteBuffer from, long offset) throws IOException {
      checkOpen();
      int fittingBytes = file.fitting(offset, from.remaining(), freeBytes());
      if (fittingBytes < from.remaining()) {
        file.write(from.slice(from.position(), fittingBytes), offset);
        throw new DiskFullException(path);
      }
      if (changesUntilCrash == 0) { // A process can be killed half way through a write.
        file.write(from.slice(from.position(), random.nextInt(from.remaining() + 1)), offset);
      }
      maybeCrash();
      file.write(from, offset);
    }

    @Override
    public void truncate(long sizeBytes) {
      throw new UnsupportedOperationException("only the store's files are ever shortened");
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      maybeCrash();
      if (failingSyncs) {
        throw new IOException("simulated failure to sync " + path);
      }
      file.sync();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void checkOpen() throws ClosedChannelException {
      if (closed) {
        throw new ClosedChannelException();
      }
    }
  }
}
