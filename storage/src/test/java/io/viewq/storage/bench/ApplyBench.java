package io.viewq.storage.bench;

import io.viewq.dispatch.validation.InvalidRequestException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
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

  private final Workload workload = new Workload();
  private final Path directory;
  private long requests;

  private ApplyBench(Path directory) {
    this.directory = directory;
  }

  /** Takes an empty directory. */
  static void main(String[] args) throws Exception {
    ApplyBench bench = new ApplyBench(Path.of(args[0]));
    if (!bench.answer().equals(bench.follow())) {
      throw new IllegalStateException("the two nodes computed different results");
    }
  }

  private List<Long> answer() throws IOException, InvalidRequestException {
    Devices devices = new Devices(workload);
    try (BenchNode node = new BenchNode(directory.resolve("sender"), workload.groups);
        DataOutputStream log =
            new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(logFile()), BUFFER_BYTES))) {
      devices.addLoaders();
      serve(node, devices, Long.MAX_VALUE, log);
      log.writeInt(END_OF_PHASE);
      devices.addWorkers();
      long half = workload.operations / 2;
      serve(node, devices, half, log);
      double micros = serve(node, devices, half, log) / 1e3 / half;
      log.writeInt(END_OF_PHASE);
      System.out.printf("answering, an operation: %.2f us on the apply thread%n", micros);
      return node.digests();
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
        break;
      }
      requests += turns.size();
      nanos -= Meter.threadNanos();
      node.advanceTo(requests * 1_000 / workload.rate);
      for (Devices.Turn turn : turns) {
        node.replicas.get(turn.group()).dispatcher.submit(turn.request(), turn.caller());
      }
      List<List<ByteBuffer>> deliveries = node.replicas.stream().map(ApplyBench::order).toList();
      nanos += Meter.threadNanos();
      write(deliveries, node.nowMillis(), log);
    }
    return nanos;
  }

  private static List<ByteBuffer> order(BenchNode.Replica replica) {
    replica.dispatcher.drain();
    List<ByteBuffer> messages = List.copyOf(replica.sent);
    replica.sent.clear();
    if (!messages.isEmpty()) {
      replica.deliver(messages, true);
    }
    return messages;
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

  private List<Long> follow() throws IOException, InterruptedException {
    try (BenchNode node = new BenchNode(directory.resolve("follower"), workload.groups);
        DataInputStream log =
            new DataInputStream(
                new BufferedInputStream(Files.newInputStream(logFile()), BUFFER_BYTES))) {
      String load = replay(node, log, workload.backlog);
      System.out.printf(
          "following, a task loaded: %s, %d on disk%n", load, node.taskBytes() / workload.backlog);
      node.longestWriteBackNanos = 0;
      System.out.printf("following, an operation: %s%n", replay(node, log, workload.operations));
      System.out.printf("longest write-back: %.1f ms of CPU%n", node.longestWriteBackNanos / 1e6);
      return node.digests();
    }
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
    return directory.resolve("log");
  }
}
