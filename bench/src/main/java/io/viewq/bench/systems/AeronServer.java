package io.viewq.bench.systems;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.stream.Collectors.joining;

import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.ElectionState;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.viewq.bench.load.Queues;
import java.io.File;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.YieldingIdleStrategy;

/**
 * One member of an Aeron Cluster that runs {@link AeronService}. Four threads carry its load: the
 * network's, the archive's, the consensus module's and the service's.
 */
public final class AeronServer {
  static final String READY = "Server is ready";

  /** Datagrams are large because loopback allows it, as it does for the other systems' TCP. */
  static final String DATA_CHANNEL = "aeron:udp?mtu=16k|term-length=16m";

  private static final int FIRST_PORT = 18700;

  /** For clients, consensus, the log, catching up and the archive, in that order. */
  private static final int PORTS_OF_A_MEMBER = 5;

  private static final String ANY_PORT = "aeron:udp?endpoint=" + Servers.HOST + ":0";

  /**
   * More than all sessions have in flight, so that neither flow control nor a write splits a batch.
   */
  private static final int WINDOW_BYTES = 4 << 20;

  /** The archive syncs before it advances, so that an answer means synced on a majority. */
  private static final int SYNC_LEVEL = 1;

  private static final long LEAN_SLEEP_NANOS = MICROSECONDS.toNanos(250);

  private AeronServer() {}

  /**
   * Takes the member's number, the number of queues, a directory on the disk, one in memory, and
   * whether idle threads sleep.
   */
  public static void main(String[] arguments) throws InterruptedException {
    int member = Integer.parseInt(arguments[0]);
    File disk = new File(arguments[2]);
    File memory = new File(arguments[3]);
    boolean isLean = Boolean.parseBoolean(arguments[4]);
    String driver = new File(memory, "driver").getPath();
    Supplier<IdleStrategy> idle =
        isLean ? () -> new SleepingIdleStrategy(LEAN_SLEEP_NANOS) : YieldingIdleStrategy::new;

    MediaDriver.launch(
        driverSettings(driver)
            .threadingMode(isLean ? ThreadingMode.SHARED : ThreadingMode.SHARED_NETWORK)
            .sharedIdleStrategy(idle.get())
            .sharedNetworkIdleStrategy(idle.get()));
    Archive.launch(
        new Archive.Context()
            .aeronDirectoryName(driver)
            .archiveDir(new File(disk, "archive"))
            .markFileDir(memory)
            .fileSyncLevel(SYNC_LEVEL)
            .catalogFileSyncLevel(SYNC_LEVEL)
            .fileIoMaxLength(WINDOW_BYTES)
            .controlChannel("aeron:udp?endpoint=" + endpoint(member, PORTS_OF_A_MEMBER - 1))
            .replicationChannel(ANY_PORT)
            .recordingEventsEnabled(false)
            .threadingMode(ArchiveThreadingMode.SHARED)
            .idleStrategySupplier(idle));
    ConsensusModule consensus =
        ConsensusModule.launch(
            new ConsensusModule.Context()
                .aeronDirectoryName(driver)
                .archiveContext(localArchive())
                .clusterDir(new File(disk, "cluster"))
                .markFileDir(memory)
                .fileSyncLevel(SYNC_LEVEL)
                .clusterMemberId(member)
                .clusterMembers(members())
                .ingressChannel(DATA_CHANNEL)
                .logChannel("aeron:udp?mtu=16k|term-length=64m")
                .consensusChannel("aeron:udp?term-length=1m")
                .replicationChannel(ANY_PORT)
                .idleStrategySupplier(idle));
    ClusteredServiceContainer.launch(
        new ClusteredServiceContainer.Context()
            .aeronDirectoryName(driver)
            .archiveContext(localArchive())
            .clusterDir(new File(disk, "cluster"))
            .markFileDir(memory)
            .clusteredService(new AeronService(Integer.parseInt(arguments[1])))
            .idleStrategySupplier(idle));

    while (ElectionState.get(consensus.context().electionStateCounter()) != ElectionState.CLOSED) {
      Thread.sleep(Duration.ofMillis(10));
    }
    System.out.println(READY);
  }

  /** Returns what the members' media drivers and the client's have in common. */
  static MediaDriver.Context driverSettings(String directoryInMemory) {
    return new MediaDriver.Context()
        .aeronDirectoryName(directoryInMemory)
        .socketRcvbufLength(WINDOW_BYTES)
        .socketSndbufLength(WINDOW_BYTES)
        .initialWindowLength(WINDOW_BYTES);
  }

  static String endpointsForClients() {
    return IntStream.range(0, Queues.NODES)
        .mapToObj(member -> member + "=" + endpoint(member, 0))
        .collect(joining(","));
  }

  private static String members() {
    return IntStream.range(0, Queues.NODES).mapToObj(AeronServer::endpoints).collect(joining("|"));
  }

  private static String endpoints(int member) {
    return IntStream.range(0, PORTS_OF_A_MEMBER)
        .mapToObj(port -> endpoint(member, port))
        .collect(joining(",", member + ",", ""));
  }

  private static String endpoint(int member, int port) {
    return Servers.HOST + ":" + (FIRST_PORT + PORTS_OF_A_MEMBER * member + port);
  }

  private static AeronArchive.Context localArchive() {
    String channel = "aeron:ipc?term-length=64k";
    return new AeronArchive.Context()
        .controlRequestChannel(channel)
        .controlResponseChannel(channel);
  }
}
