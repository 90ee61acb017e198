package io.viewq.simulator.script;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.log.Entry;
import io.viewq.group.message.Message;
import io.viewq.rows.RowWriter;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.Synced;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What each node's log has synced, stable or not. A journal reports only hashes, so an entry is
 * recognised once its sequencer has tried to send it.
 */
public final class Logs {
  private final Map<Integer, Entry> entriesByHash = new HashMap<>();
  private final Map<NodeId, NavigableMap<Long, Integer>> hashes = new TreeMap<>();

  Logs() {}

  void learn(Message message) {
    if (message instanceof Message.Append append) {
      append.entries().forEach(entry -> entriesByHash.put(Arrays.hashCode(entry.bytes()), entry));
    }
  }

  void observe(Observation observation) {
    switch (observation) {
      case Started started -> hashesAt(started.replica().node()).clear();
      case Synced(var entry) -> {
        NavigableMap<Long, Integer> log = hashesAt(entry.replica().node());
        log.tailMap(entry.index()).clear();
        log.put(entry.index(), entry.hash());
      }
      default -> {}
    }
  }

  /** Returns the nodes that hold the enqueue of that task, in ascending order. */
  public List<NodeId> holdersOf(String task) {
    byte[] idAndPayload =
        new RowWriter().text(task).bytes(Session.newTask(task).getPayload()).finish();
    String encoded = new String(idAndPayload, ISO_8859_1);
    return holders(entry -> new String(entry.bytes(), ISO_8859_1).contains(encoded));
  }

  /** Returns the nodes that hold the view, in ascending order. */
  public List<NodeId> holdersOf(View view) {
    return holders(entry -> entry instanceof Entry.ViewChange it && it.view().equals(view));
  }

  public Optional<View> lastViewAt(NodeId node) {
    return entriesAt(node)
        .filter(Entry.ViewChange.class::isInstance)
        .map(entry -> ((Entry.ViewChange) entry).view())
        .reduce((_, later) -> later);
  }

  private List<NodeId> holders(Predicate<Entry> sought) {
    return hashes.keySet().stream().filter(node -> entriesAt(node).anyMatch(sought)).toList();
  }

  private Stream<Entry> entriesAt(NodeId node) {
    return hashesAt(node).values().stream().map(entriesByHash::get).filter(Objects::nonNull);
  }

  private NavigableMap<Long, Integer> hashesAt(NodeId node) {
    return hashes.computeIfAbsent(node, _ -> new TreeMap<>());
  }
}
