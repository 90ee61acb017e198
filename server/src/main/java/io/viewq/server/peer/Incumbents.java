package io.viewq.server.peer;

import io.viewq.group.NodeId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Which process is each neighbour, for links of every purpose: the one whose heartbeat link lives.
 * That link ends within a second of its process, so a rival that calls meanwhile is a copy of the
 * node, not its restart. For any thread.
 */
public final class Incumbents {
  private final Map<NodeId, Long> processes = new ConcurrentHashMap<>();

  void seat(NodeId node, long process) {
    processes.put(node, process);
  }

  void unseat(NodeId node) {
    processes.remove(node);
  }

  boolean isRival(Hello hello) {
    return processes.getOrDefault(hello.from(), hello.process()) != hello.process();
  }
}
