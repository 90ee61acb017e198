package io.viewq.bench.apply;

import io.viewq.service.Dispatcher;
import io.viewq.state.validation.InvalidRequestException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Times the state machine on the real store, on one thread. A node first answers simulated devices,
 * and its deliveries go to a file. A second node then follows by replaying that file, so that all
 * the CPU time of the process is a follower's. {@code scripts/bench-apply} runs it.
 */
final class ApplyBench {
  private static final int REQUESTS_PER_PASS = 512;
  private static final int END_OF_PHASE = -1;
  private static final int BUFFER_BYTES = 64 << 10;

  private final Workload workload = new Workload(1);
  private final Path directory;
  private long startMillis;
  private long requests;

  private ApplyBench(Path directory) {
    this.directory = directory;
  }

  /**
   * Takes an empty directory. With {@code -Dlog=FILE}, only the first run answers, and later builds
   * must follow it to the same results.
   */
  static void main(String[] args) throws Exception {
    ApplyBench bench = new ApplyBench(Path.of(args[0]));
    if (bench.hasHistory()) {
      bench.shareHistory();
    }
    if (Files.notExists(bench.logFile())) {
      bench.answer();
    }
    bench.follow();
  }

  private boolean hasHistory() {
    return workload.finished > 0;
  }

  /** Gives both nodes that store. With {@code -Dkeep=DIR}, it is made only for the first run. */
  private void shareHistory() throws Exception {
    Path store = Path.of(System.getProperty("keep", directory.resolve("history").toString()));
    if (Files.notExists(store)) {
      History.make(workload, store);
    }
    for (String node : List.of("sender", "follower")) {
      Path copy = Files.createDirectory(directory.resolve(node));
      try (DirectoryStream<Path> files = Files.newDirectoryStream(store, Files::isRegularFile)) {
        for (Path file : files) {
          // RocksDB never changes these, so they need not take their space three times.
          if (file.toString().endsWith(".sst") || file.toString().endsWith(".blob")) {
            Files.createLink(copy.resolve(file.getFileName()), file);
          } else {
            Files.copy(file, copy.resolve(file.getFileName()));
          }
        }
      }
    }
  }

  private BenchNode open(String name) throws IOException {
    long startNanos = System.nanoTime();
    BenchNode node = new BenchNode(directory.resolve(name), workload);
    System.out.printf(
        "opening the %s: %d ms%n", name, (System.nanoTime() - startNanos) / 1_000_000);
    return node;
  }

  private void answer() throws IOException, InvalidRequestException {
    Devices devices = new Devices(workload, _ -> true);
    try (BenchNode node = open("sender");
        DataOutputStream log =
            new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(logFile()), BUFFER_BYTES))) {
      startMillis = node.nowMillis();
      if (!hasHistory()) {
        devices.addLoaders();
        serve(node, devices, Long.MAX_VALUE, log);
        log.writeInt(END_OF_PHASE);
        node.takeLongestStalls();
      }
      devices.addWorkers();
      long half = workload.operations / 2;
      serve(node, devices, half, log);
      log.writeInt(END_OF_PHASE);
      double micros = serve(node, devices, half, log) / 1e3 / half;
      log.writeInt(END_OF_PHASE);
      System.out.printf("answering, an operation: %.2f us on the apply thread%n", micros);
      System.out.printf("answering, %s%n", node.takeLongestStalls());
      log.writeUTF(node.digests().toString());
    }
  }

  /** Returns the CPU nanoseconds that the node's thread took, without the devices'. */
  private long serve(BenchNode node, Devices devices, long count, DataOutputStream log)
      throws IOException, InvalidRequestException {
    long nanos = 0;
    long end = requests + count;
    while (requests < end) {
      List<Devices.Turn> turns = devices.nextTurns(REQUESTS_PER_PASS);
      if (turns.isEmpty()) {
        if (!devices.areWaiting()) {
          break;
        }
        startMillis += Dispatcher.TICK_MILLIS; // A node may pause a load, and only time ends that.
      }
      requests += turns.size();
      nanos -= Meter.threadNanos();
      long millis = startMillis + requests * 1_000 / workload.rate;
      boolean isTick = millis / Dispatcher.TICK_MILLIS != node.nowMillis() / Dispatcher.TICK_MILLIS;
      node.advanceTo(millis);
      if (isTick) {
        node.replicas.forEach(replica -> replica.dispatcher.tick());
      }
      for (Devices.Turn turn : turns) {
        node.replicas.get(turn.group()).dispatcher.submit(turn.request(), turn.caller());
      }
      List<List<ByteBuffer>> deliveries =
          node.replicas.stream().map(BenchNode.Replica::order).toList();
      nanos += Meter.threadNanos();
      write(deliveries, node.nowMillis(), log);
    }
    return nanos;
  }

  private static void write(List<List<ByteBuffer>> deliveries, long millis, DataOutputStream log)
      throws IOException {
    log.writeInt(Math.toIntExact(millis));
    for (List<ByteBuffer> messages : deliveries) {
      int bytes = messages.stream().mapToInt(message -> Integer.BYTES + message.remaining()).sum();
      ByteBuffer packed = ByteBuffer.allocate(bytes);
      messages.forEach(message -> packed.putInt(message.remaining()).put(message.duplicate()));
      log.writeInt(bytes);
      log.write(packed.array());
    }
  }

  private void follow() throws IOException, InterruptedException {
    try (BenchNode node = open("follower");
        DataInputStream log =
            new DataInputStream(
                new BufferedInputStream(Files.newInputStream(logFile()), BUFFER_BYTES))) {
      if (!hasHistory()) {
        String load = replay(node, log, workload.backlog);
        System.out.printf(
            "following, a task loaded: %s, %d on disk%n",
            load, node.taskBytes() / workload.backlog);
        node.takeLongestStalls();
      }
      replay(node, log, workload.operations / 2); // Warms up.
      reportOperations(node, log);

      System.out.printf("at the end: %s%n", node.describeFiles());
      if (!log.readUTF().equals(node.digests().toString())) {
        throw new IllegalStateException("the two nodes computed different results");
      }
    }
  }

  private void reportOperations(BenchNode node, DataInputStream log)
      throws IOException, InterruptedException {
    System.out.printf("following, an operation: %s%n", replay(node, log, workload.operations / 2));
    System.out.printf("following, %s%n", node.takeLongestStalls());
  }

  private static String replay(BenchNode node, DataInputStream log, long count)
      throws IOException, InterruptedException {
    Meter meter = new Meter();
    for (int millis; (millis = log.readInt()) != END_OF_PHASE; ) {
      node.advanceTo(millis);
      for (BenchNode.Replica replica : node.replicas) {
        List<ByteBuffer> messages = read(log);
        if (!messages.isEmpty()) {
          replica.deliver(messages, false);
        }
      }
    }
    node.save();
    return meter.per(count);
  }

  private static List<ByteBuffer> read(DataInputStream log) throws IOException {
    ByteBuffer packed = ByteBuffer.allocate(log.readInt());
    log.readFully(packed.array());
    List<ByteBuffer> messages = new ArrayList<>();
    while (packed.hasRemaining()) {
      int length = packed.getInt();
      messages.add(packed.slice(packed.position(), length));
      packed.position(packed.position() + length);
    }
    return messages;
  }

  private Path logFile() {
    return Path.of(System.getProperty("log", directory.resolve("log").toString()));
  }
}
