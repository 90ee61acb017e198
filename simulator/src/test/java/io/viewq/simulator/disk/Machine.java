package io.viewq.simulator.disk;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.storage.Admissions;
import io.viewq.storage.DataDirectory;
import io.viewq.storage.SavedState;
import io.viewq.storage.disk.DiskFile;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.log.LogHost;
import io.viewq.storage.log.LogLimits;
import io.viewq.storage.log.SharedLog;
import io.viewq.storage.store.LogStarts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** One node's storage on a simulated disk, with its threads' tasks run in a seeded order. */
final class Machine implements SavedState {
  static final Owner OWNER = new Owner("test", new NodeId(1));

  final RandomGenerator random;
  final SimulatedDisk disk;
  final SimulatedWitness witness = new SimulatedWitness();
  final List<Throwable> failures = new ArrayList<>();
  LogLimits limits = LogLimits.TINY;

  /** Stands in for the store: each group's durable checkpoint. */
  final Map<Integer, Long> savedIndexes = new TreeMap<>();

  private final Deque<Runnable> ordering = new ArrayDeque<>();
  private final Deque<Runnable> writer = new ArrayDeque<>();
  private final Deque<Runnable> reader = new ArrayDeque<>();
  private final Deque<Runnable> janitor = new ArrayDeque<>();
  private final List<Deque<Runnable>> threads = List.of(ordering, writer, reader, janitor);
  private long nowMillis;
  private SharedLog log;
  private Admissions admissions;

  Machine(long seed) {
    random = new SplittableRandom(seed);
    disk = new SimulatedDisk(random);
  }

  /** Kills the process, if there is one, and starts another. */
  DataDirectory start() throws IOException {
    return start(OWNER);
  }

  DataDirectory start(Owner owner) throws IOException {
    threads.forEach(Deque::clear);
    LogHost host =
        new LogHost(
            ordering::add,
            writer::add,
            reader::add,
            janitor::add,
            Clock.following(() -> nowMillis),
            failures::add);
    DataDirectory directory =
        DataDirectory.open(
            new DataDirectory.Setup(owner, disk, witness, this, random, limits, host));
    log = directory.log();
    admissions = directory.admissions();
    return directory;
  }

  /** Has a group admit the running incarnation. */
  void admit(int group) {
    log.journal(group);
    admissions.add(group);
    settle();
  }

  void losePower() {
    disk.losePower();
    witness.reboot();
  }

  SharedLog log() {
    return log;
  }

  /** Lets some time pass, and runs one task of some thread. */
  void step() {
    nowMillis += random.nextInt(10);
    Runnable task = threads.get(random.nextInt(threads.size())).poll();
    if (task != null) {
      task.run();
    }
    log.commit();
  }

  void steps(int count) {
    for (int i = 0; i < count; i++) {
      step();
    }
  }

  /** Runs until the log has nothing more to do. */
  void settle() {
    for (int quietSteps = 0; quietSteps < 20; quietSteps++) {
      step();
      if (threads.stream().anyMatch(tasks -> !tasks.isEmpty())) {
        quietSteps = 0;
      }
    }
  }

  /** Appends and syncs one entry of that size. */
  void append(int group, int bytes) {
    byte[] entry = new byte[bytes];
    random.nextBytes(entry);
    log.journal(group).append(log.journal(group).lastIndex() + 1, entry);
    settle();
  }

  /** Saves and releases all of a group's entries. */
  void checkpoint(int group, long wantedIndex) {
    savedIndexes.put(group, log.journal(group).lastIndex());
    log.journal(group).release(savedIndex(group), wantedIndex);
  }

  List<byte[]> read(int group, long fromIndex, long toIndex, int maxBytes) {
    List<byte[]> found = new ArrayList<>();
    log.journal(group).read(fromIndex, toIndex, maxBytes, found::addAll);
    settle();
    return found;
  }

  List<String> segments() throws IOException {
    return disk.list("log").stream()
        .filter(name -> name.endsWith(".segment"))
        .map("log/"::concat)
        .toList();
  }

  byte[] contents(String path) throws IOException {
    try (DiskFile file = disk.open(path)) {
      return file.readAll();
    }
  }

  void flipBit(String path, int offset) throws IOException {
    try (DiskFile file = disk.open(path)) {
      file.write(ByteBuffer.wrap(new byte[] {(byte) (contents(path)[offset] ^ 1)}), offset);
      file.sync();
    }
  }

  @Override
  public void open(LogStarts starts) throws IOException {
    starts.requireReached(this::savedIndex);
  }

  @Override
  public void create() {
    savedIndexes.clear();
  }

  long savedIndex(int group) {
    return savedIndexes.getOrDefault(group, 0L);
  }

  @Override
  public void close() {}
}
