package io.viewq.node.directory;

import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import io.viewq.loop.SystemClock;
import io.viewq.node.peer.PeerConnection;
import io.viewq.node.peer.PeerIdentity;
import io.viewq.node.peer.PeerPort;
import io.viewq.node.peer.Purpose;
import io.viewq.storage.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A node's {@link Directory} and peer port without the rest, so that a thousand fit in a process.
 * It reports the founding of some groups as their sequencer would.
 */
final class Bystander implements AutoCloseable {
  static final int REPORT_MILLIS = 200;

  final NodeId name;
  final Directory directory;
  private final RealDisk disk;
  private final IoLoop loop;
  private final PeerPort port;
  private volatile CompletableFuture<Void> silence = CompletableFuture.completedFuture(null);

  Bystander(NodeConfig config, Path home, List<Integer> groups, Consumer<Throwable> failed)
      throws IOException {
    name = config.self();
    disk = new RealDisk(home);
    MapCache cache = new MapCache(config, new MapSeed(home, config.cluster().name()), disk);
    PeerIdentity identity = new PeerIdentity(config, name.number(), null, cache);
    loop = new IoLoop("directory", failed);
    SocketDirectoryLinks links = new SocketDirectoryLinks(identity, loop);
    directory =
        new Directory(
            config,
            cache,
            new FoundingPermit(identity.config().cluster(), Optional.empty(), new SystemClock()),
            null,
            new SystemClock(),
            loop,
            links,
            identity.process());
    directory.every(REPORT_MILLIS, () -> groups.forEach(this::report));
    directory.every(REPORT_MILLIS, () -> silence.join());
    PeerPort.Acceptor accept = links.acceptor(directory::accept);
    PeerPort.Acceptor hangUp = new PeerPort.Acceptor(loop, PeerConnection::close);
    port = PeerPort.open(identity, use -> use == Purpose.DIRECTORY ? accept : hangUp, failed);
    directory.start(_ -> {}, CompletableFuture::new);
    loop.start();
  }

  /** Stops its thread, with its connections open, until the future is complete. */
  void silenceUntil(CompletableFuture<Void> end) {
    silence = end;
  }

  @Override
  public void close() throws IOException {
    silence.complete(null);
    port.close();
    loop.close();
    disk.close();
  }

  private void report(int group) {
    Topology map = directory.map();
    if (map.isPublished() && !map.group(group).founded()) {
      directory.report(new MapChange.Moved(group, map.group(group).assignment().lineup()));
    }
  }
}
