package io.viewq.bench.systems;

import io.aeron.Aeron;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.viewq.admin.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.SleepingMillisIdleStrategy;

/** The clients of {@link AeronServer}. */
final class AeronQueues extends OtherQueues<AeronLink> {
  private final boolean isLean;

  /** Aeron's buffers are mapped files, which must not be written to a disk. */
  private final Path memory = Files.createTempDirectory(Path.of("/dev/shm"), "viewq-compare-");

  private final MediaDriver driver;
  private final Aeron aeron;
  private final AtomicInteger sessions = new AtomicInteger();

  AeronQueues(Path parent, boolean isLean) throws IOException {
    super(parent);
    this.isLean = isLean;
    String directory = memory.resolve("client").toString();
    driver =
        MediaDriver.launch(
            AeronServer.driverSettings(directory)
                .threadingMode(ThreadingMode.DEDICATED)
                .senderIdleStrategy(AeronLink.briefSleeps())
                .receiverIdleStrategy(AeronLink.briefSleeps()));
    aeron =
        Aeron.connect(
            new Aeron.Context()
                .aeronDirectoryName(directory)
                .idleStrategy(new SleepingMillisIdleStrategy(1)));
  }

  @Override
  void startServers(int queues) throws IOException, InterruptedException {
    for (int node = 0; node < NODES; node++) {
      String name = "n" + node;
      servers.startJava(
          name,
          "-Xms1g",
          "-Xmx1g",
          "-XX:+UseZGC",
          "-XX:+PerfDisableSharedMem",
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
          AeronServer.class.getName(),
          Integer.toString(node),
          Integer.toString(queues),
          servers.file(name).toString(),
          memory.resolve(name).toString(),
          Boolean.toString(isLean));
    }
    for (int node = 0; node < NODES; node++) {
      servers.await("n" + node, AeronServer.READY);
    }
  }

  /** Only the leader takes requests, so there is one node's share. */
  @Override
  int connectionCount() {
    return CONNECTIONS / NODES;
  }

  @Override
  AeronLink connect(int node) {
    return new AeronLink(aeron);
  }

  /** The servers make their queues as they start. */
  @Override
  void create(int queue) {}

  @Override
  public Session open(int queue, int connection) {
    AeronLink link = connections.get(connection % connections.size());
    return new MinimalSession(
        sessions.incrementAndGet(),
        (id, verb, body) -> {
          ByteBuffer request = ByteBuffer.allocate(AeronService.REQUEST_HEADER + body.length);
          return link.send(id, request.putLong(id).put(verb).put((byte) queue).put(body).array())
              .get();
        });
  }

  @Override
  public void close() throws IOException {
    super.close();
    aeron.close();
    driver.close();
    Directories.delete(memory);
  }
}
