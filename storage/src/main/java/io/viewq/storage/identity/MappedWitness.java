package io.viewq.storage.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.group.Incarnation;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A witness in a memory-mapped file under {@code /dev/shm}, so that advancing it is one store to
 * memory. It is named after the node, not its data directory, which an image can be put beside.
 */
public final class MappedWitness implements Witness, Closeable {
  private static final Path DIRECTORY = Path.of("/dev/shm");
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path THIS_PROCESS = Path.of("/proc/self");
  private static final VarHandle WORD = ValueLayout.JAVA_LONG.varHandle();
  private static final long VERSION = 1;

  // The file is an array of words. A testimony is written to the idle one of two slots, and then
  // one store makes that slot the current one. The slots' other fields come last, because
  // the files of earlier releases end before them.
  private static final int VERSION_WORD = 0;
  private static final int BOOT_HIGH_WORD = 1;
  private static final int BOOT_LOW_WORD = 2;
  private static final int CURRENT_SLOT_WORD = 3;
  private static final int SLOT_A = 4;
  private static final int SLOT_B = 7;
  private static final int ADMISSION_A = 10;
  private static final int ADMISSION_B = 11;
  private static final int SWORN_A = 12;
  private static final int SWORN_B = 13;
  private static final int GROUPS_A = 14;
  private static final int GROUPS_B = 15;
  private static final int SIZE_BYTES = 16 * Long.BYTES;

  /** An admission is stored as its place in this list. */
  private static final List<Admission> ADMISSIONS =
      List.of(Admission.UNKNOWN, Admission.PARTIAL, Admission.COMPLETE);

  // Within a slot.
  private static final int DISK = 0;
  private static final int START = 1;
  private static final int SYNCS = 2;

  private final ProcessLock lock;
  private final UUID bootId;
  private final MemorySegment words;

  private MappedWitness(ProcessLock lock, UUID bootId) throws IOException {
    this.lock = lock;
    this.bootId = bootId;
    long foundBytes = lock.channel().size();
    if (foundBytes < SIZE_BYTES) {
      // A full tmpfs fails here with an error, where a store to a hole would raise SIGBUS.
      lock.channel().write(ByteBuffer.allocate(SIZE_BYTES - (int) foundBytes), foundBytes);
    }
    this.words = lock.channel().map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES, Arena.ofAuto());
  }

  /**
   * Opens or creates a node's witness.
   *
   * @throws RefusedException if the node is running already, or another user could write the file
   */
  public static MappedWitness open(Owner owner) throws IOException {
    return open(owner, presentBoot());
  }

  /** Returns the id that the kernel drew when the machine booted. */
  private static UUID presentBoot() throws IOException {
    return UUID.fromString(Files.readAllLines(BOOT_ID).getFirst());
  }

  static MappedWitness open(Owner owner, UUID bootId) throws IOException {
    ProcessLock lock =
        ProcessLock.acquire(
            DIRECTORY, nameOf(owner), owner + " is already running on this machine");
    try {
      checkPrivate(pathOf(owner));
      return new MappedWitness(lock, bootId);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** Anyone can create a file in the directory, and so could vouch for an old disk. */
  private static void checkPrivate(Path path) throws IOException {
    if (!Files.getOwner(path).equals(Files.getOwner(THIS_PROCESS))
        || !PosixFilePermissions.toString(Files.getPosixFilePermissions(path))
            .equals("rw-------")) {
      throw new RefusedException(path + " is not this user's alone; delete it and start again");
    }
  }

  /** Deletes a node's witness, as when its cluster is thrown away. */
  public static void delete(Owner owner) throws IOException {
    Files.deleteIfExists(pathOf(owner));
  }

  static Path pathOf(Owner owner) {
    return DIRECTORY.resolve(nameOf(owner));
  }

  private static String nameOf(Owner owner) {
    return "viewq-" + URLEncoder.encode(owner.clusterId(), UTF_8) + "-" + owner.node() + ".witness";
  }

  /** The boot id is checked in case the directory is one that a reboot does not clear. */
  @Override
  public Optional<Testimony> testimony() {
    if (get(VERSION_WORD) != VERSION
        || !new UUID(get(BOOT_HIGH_WORD), get(BOOT_LOW_WORD)).equals(bootId)) {
      return Optional.empty();
    }
    int slot = currentSlot();
    return Optional.of(
        new Testimony(
            new Incarnation(get(slot + DISK), get(slot + START)),
            get(slot + SYNCS),
            ADMISSIONS.get((int) get(admissionWord(slot))),
            get(groupsWord(slot)),
            get(swornWord(slot))));
  }

  @Override
  public void swear(Testimony testimony) {
    int slot = currentSlot() == SLOT_A ? SLOT_B : SLOT_A;
    set(slot + DISK, testimony.incarnation().disk());
    set(slot + START, testimony.incarnation().start());
    set(slot + SYNCS, testimony.syncs());
    set(admissionWord(slot), ADMISSIONS.indexOf(testimony.admission()));
    set(groupsWord(slot), testimony.groups());
    set(swornWord(slot), testimony.swornMillis());
    set(CURRENT_SLOT_WORD, slot);
    set(BOOT_HIGH_WORD, bootId.getMostSignificantBits());
    set(BOOT_LOW_WORD, bootId.getLeastSignificantBits());
    set(VERSION_WORD, VERSION);
  }

  @Override
  public void advance(long syncs) {
    set(currentSlot() + SYNCS, syncs);
  }

  private static int admissionWord(int slot) {
    return slot == SLOT_A ? ADMISSION_A : ADMISSION_B;
  }

  private static int groupsWord(int slot) {
    return slot == SLOT_A ? GROUPS_A : GROUPS_B;
  }

  private static int swornWord(int slot) {
    return slot == SLOT_A ? SWORN_A : SWORN_B;
  }

  private int currentSlot() {
    return get(CURRENT_SLOT_WORD) == SLOT_A ? SLOT_A : SLOT_B;
  }

  private long get(int word) {
    return (long) WORD.getVolatile(words, (long) word * Long.BYTES);
  }

  private void set(int word, long value) {
    WORD.setVolatile(words, (long) word * Long.BYTES, value);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
