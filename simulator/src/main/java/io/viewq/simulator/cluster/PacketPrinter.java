package io.viewq.simulator.cluster;

import io.viewq.group.NodeId;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.observe.ReplicaId;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Prints packets, leaving out those that say nothing new on their link. */
final class PacketPrinter {
  private static final int WIDTH = 400;
  private static final Pattern TIMES = Pattern.compile("Millis=-?\\d+");
  private static final Pattern ARRAYS = Pattern.compile("\\[B@\\p{XDigit}+");

  private record Topic(NodeId from, NodeId to, int group, Class<?> type) {}

  private final Trace trace;
  private final Map<Topic, String> lastSaid = new HashMap<>();

  PacketPrinter(Trace trace) {
    this.trace = trace;
  }

  void print(Packet packet, String fate) {
    if (!trace.isPrinting()) {
      return;
    }
    String text = ARRAYS.matcher(packet.message().toString()).replaceAll("bytes");
    String gist = TIMES.matcher(text).replaceAll("") + fate;
    Topic topic =
        new Topic(packet.from(), packet.to(), packet.group(), packet.message().getClass());
    if (!gist.equals(lastSaid.put(topic, gist))) {
      String brief = text.length() > WIDTH ? text.substring(0, WIDTH) + "..." : text;
      trace.print(
          new ReplicaId(packet.from(), packet.group()),
          () -> "  -> " + packet.to() + fate + " " + brief);
    }
  }
}
