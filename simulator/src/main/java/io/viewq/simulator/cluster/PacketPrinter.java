package io.viewq.simulator.cluster;

import io.viewq.group.NodeId;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.observe.Narrator;
import io.viewq.simulator.observe.ReplicaId;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Prints packets, leaving out those that say nothing new on their link. */
final class PacketPrinter {
  private static final int WIDTH = 400;
  private static final Pattern CHATTER = Pattern.compile("(Millis|round)=-?\\d+");
  private static final Pattern BYTES = Pattern.compile("\\[B@\\w+|java\\.nio\\.\\w+\\[.*?]");
  private static final Pattern RANDOM_ID = Pattern.compile("-?\\d{14,}");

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
    String text = shorten(packet.message().toString());
    String gist = CHATTER.matcher(text).replaceAll("") + fate;
    Topic topic =
        new Topic(packet.from(), packet.to(), packet.group(), packet.message().getClass());
    if (!gist.equals(lastSaid.put(topic, gist))) {
      String brief = text.length() > WIDTH ? text.substring(0, WIDTH) + "..." : text;
      trace.print(
          new ReplicaId(packet.from(), packet.group()),
          () -> "  -> " + packet.to() + fate + " " + brief);
    }
  }

  private static String shorten(String text) {
    return RANDOM_ID
        .matcher(BYTES.matcher(text).replaceAll("..."))
        .replaceAll(id -> Narrator.abbreviate(Long.parseLong(id.group())));
  }
}
