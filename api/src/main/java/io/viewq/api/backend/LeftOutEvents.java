package io.viewq.api.backend;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.protocol.wire.Configure;
import io.viewq.state.LeftOutEntries;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The start of a file in {@code set-aside/} that lists what a recovery has left out.
 *
 * @param lines each is an event in JSON
 * @param isWhole whether the file has no more
 */
public record LeftOutEvents(List<String> lines, boolean isWhole) {
  /** The kind of such a file. Those of the other kinds have tasks in that state. */
  public static final String KIND = "events";

  private static final Pattern PATH =
      Pattern.compile("set-aside/tasks-left-out-of-group-(\\d{1,9})-after-\\d+-([a-z]+)\\.jsonl");

  public static final int MOST_BYTES = 1 << 20;

  /** Returns the name under which a node's disk is to set such a file aside. */
  public static String nameOf(int group, long keptPosition, String kind) {
    return "left-out-of-group-%d-after-%d-%s".formatted(group, keptPosition, kind);
  }

  /** Returns the group, if that is the path of a file with such a name, of any kind. */
  public static OptionalInt groupOf(String path) {
    Matcher name = PATH.matcher(path);
    return name.matches() ? OptionalInt.of(Integer.parseInt(name.group(1))) : OptionalInt.empty();
  }

  /** Whether that is the path of a file of events. */
  public static boolean areIn(String path) {
    Matcher name = PATH.matcher(path);
    return name.matches() && name.group(2).equals(KIND);
  }

  /** Takes the first {@link #MOST_BYTES} of the file. */
  public static LeftOutEvents in(byte[] start) {
    String text = new String(start, UTF_8);
    return new LeftOutEvents(
        text.substring(0, text.lastIndexOf('\n') + 1).lines().toList(), start.length < MOST_BYTES);
  }

  /** It has the shape of an event, and of the settings those that decide what may run. */
  public static String jsonOf(LeftOutEntries.Setting setting) {
    Configure change = setting.change();
    ObjectNode line = JsonMapper.shared().createObjectNode().put("zone", setting.zone());
    if (change.hasLock()) {
      line.put("lock", change.getLock()).put("capacity", change.getCapacity());
    } else {
      line.put("queue", change.getQueue());
    }
    if (change.hasPaused()) {
      line.put("paused", change.getPaused());
    }
    return line.put("event", "configured")
        .put("at", Instant.ofEpochMilli(setting.atMillis()).toString())
        .put("position", setting.position())
        .toString();
  }
}
