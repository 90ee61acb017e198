package io.viewq.bench.systems;

import io.viewq.bench.load.Queues;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What the other systems have in common: servers to start, and connections to them. */
abstract class OtherQueues<C extends AutoCloseable> implements Queues {
  final Servers servers;
  final List<C> connections = new ArrayList<>();

  OtherQueues(Path parent) throws IOException {
    servers = new Servers(parent);
  }

  abstract void startServers(int queues) throws Exception;

  abstract C connect(int node) throws Exception;

  abstract void create(int queue) throws Exception;

  int connectionCount() {
    return CONNECTIONS;
  }

  final Queues start(int queues) throws Exception {
    try {
      startServers(queues);
      for (int i = 0; i < connectionCount(); i++) {
        connections.add(connect(i % NODES));
      }
      for (int queue = 0; queue < queues; queue++) {
        create(queue);
      }
      return this;
    } catch (Exception e) {
      close();
      throw e;
    }
  }

  @Override
  public final Duration serverCpu() throws IOException {
    return servers.cpu();
  }

  @Override
  public void close() throws IOException {
    // First, since an overloaded server would take long over the goodbyes.
    servers.close();
    for (C connection : connections) {
      try {
        connection.close();
      } catch (Exception _) {
        // Its server is gone.
      }
    }
  }

  static String nameOf(int queue) {
    return "q" + queue;
  }
}
