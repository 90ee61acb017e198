package io.viewq.state.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.protocol.Limits;
import io.viewq.rows.RowWriter;
import io.viewq.state.tasks.Dice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Draws the frames of writes from the text of viewq.proto, so that it shares no list of fields with
 * the check. They have bad values, and fields that are out of order, repeated, unknown or damaged.
 */
final class RandomFrames {
  private record Field(boolean isRepeated, String type, String name, int number) {}

  private static final Pattern MESSAGE =
      Pattern.compile("(?ms)^message (\\w+) \\{(?:\\}|(.*?)^\\})");
  private static final Pattern FIELD =
      Pattern.compile("(?m)^ +(repeated |optional )?(\\w+) (\\w+) = (\\d+);");
  private static final Set<String> NEEDED =
      Set.of("zone", "write", "session", "seq", "queue", "queues", "payload", "task", "names");
  private static final Set<String> RARE =
      Set.of("only_from", "wait_ms", "after", "where", "state", "dead");

  /** Release 0.4.0 does not know them. */
  private static final Set<String> NEWER =
      Set.of(
          "Bearer.name",
          "Bearer.issued_second",
          "Request.resume",
          "ReadEvents.inner_sites",
          "ReadEvents.wants_split_cursors",
          "Search.inner_sites",
          "NewTask.locks",
          "NewTask.on_cancelled",
          "Update.add_after",
          "Configure.requeue_grace_ms",
          "Configure.lock",
          "Configure.capacity");

  private static final List<String> ODD_TEXTS =
      List.of(
          "",
          "é倉🤖",
          "\ufffd",
          "a\n",
          "\205",
          "reply\1z9",
          "x".repeat(200),
          "倉".repeat(67),
          "x".repeat(4_097));
  private static final List<String> JSON =
      List.of(
          "null",
          "-1.50e3",
          " [1, \"é\\u00e9\\ud800\", {}] ",
          "{\"a\":1,\"b\":{\"a\":[]},\"a\":2}",
          '"' + "x".repeat(300) + '"');
  private static final List<String> BAD_JSON = List.of("", "1 2", "{\"a\":", "[".repeat(65));
  private static final List<Long> ODD_NUMBERS =
      List.of(
          0L,
          -1L,
          1_001L,
          60_001L,
          1L << 31,
          (1L << 32) + 1,
          Limits.EXACT_INTEGER,
          1L << 53,
          1L << 54,
          Long.MIN_VALUE);

  private final Map<String, List<Field>> messages = new HashMap<>();
  private final Dice dice;
  private int percentOdd;
  private int percentIrregular;
  private boolean isShuffled;

  RandomFrames(Dice dice) throws IOException {
    this.dice = dice;
    String schema = Files.readString(Path.of("../protocol/src/main/protobuf/viewq.proto"));
    MESSAGE
        .matcher(schema)
        .results()
        .forEach(
            message ->
                messages.put(
                    message.group(1),
                    FIELD
                        .matcher(message.group())
                        .results()
                        .filter(it -> !NEWER.contains(message.group(1) + "." + it.group(3)))
                        .map(
                            it ->
                                new Field(
                                    "repeated ".equals(it.group(1)),
                                    it.group(2),
                                    it.group(3),
                                    Integer.parseInt(it.group(4))))
                        .toList()));
  }

  byte[] next() {
    percentOdd = dice.oneOf(0, 0, 3, 15);
    percentIrregular = dice.oneOf(0, 0, 2, 10);
    isShuffled = dice.chance(50);
    byte[] frame = message("Request");
    if (frame.length > 0 && dice.chance(10)) {
      frame[dice.below(frame.length)] = (byte) dice.below(256);
    }
    return dice.chance(2) ? Arrays.copyOf(frame, dice.below(frame.length + 1)) : frame;
  }

  private byte[] message(String type) {
    List<Field> fields = messages.get(type);
    int command = 5 + dice.below(10);
    List<byte[]> parts = new ArrayList<>();
    for (Field field : fields) {
      int copies = !isWanted(type, field, command) ? 0 : field.isRepeated() ? entries() : 1;
      for (int i = copies + (dice.chance(percentIrregular) ? 1 : 0); i > 0; i--) {
        add(encode(field), parts);
      }
    }
    if (dice.chance(percentIrregular)) {
      add(stray(), parts);
    }
    RowWriter out = new RowWriter();
    parts.forEach(part -> out.raw(part, 0, part.length));
    return out.finish();
  }

  private void add(byte[] part, List<byte[]> parts) {
    parts.add(isShuffled ? dice.below(parts.size() + 1) : parts.size(), part);
  }

  private int entries() {
    return dice.chance(percentOdd) && dice.chance(10)
        ? dice.oneOf(33, 101)
        : dice.oneOf(1, 1, 2, 3);
  }

  private boolean isWanted(String type, Field field, int command) {
    if (type.equals("Write") && field.number() >= 5 && field.number() <= 14) {
      return field.number() == command;
    } else if (type.equals("Request")
        && messages.containsKey(field.type())
        && !Set.of("write", "bearer").contains(field.name())) {
      return false;
    } else if (field.name().equals("task")
        && !Set.of("ClaimTask", "Completion", "Requeue", "Extend").contains(type)) {
      return dice.chance(75); // These may name their tasks otherwise.
    }
    boolean isNeeded = NEEDED.contains(field.name()) || field.type().equals("NewTask");
    return dice.chance(isNeeded ? 100 - percentOdd : RARE.contains(field.name()) ? 15 : 40);
  }

  private byte[] encode(Field field) {
    RowWriter out = new RowWriter();
    if (field.type().equals("fixed64")) {
      return out.unsigned(field.number() << 3 | 1).fixed(number()).finish();
    }
    byte[] content =
        switch (field.type()) {
          case "string" ->
              (dice.chance(percentOdd) ? dice.oneOf(ODD_TEXTS) : "name-" + dice.below(20))
                  .getBytes(UTF_8);
          case "bytes" -> dice.oneOf(dice.chance(percentOdd) ? BAD_JSON : JSON).getBytes(UTF_8);
          case String type when messages.containsKey(type) -> message(type);
          case String _ when field.isRepeated() && !dice.chance(percentIrregular) ->
              new RowWriter().unsigned(dice.below(2)).finish();
          default -> null;
        };
    if (content == null) {
      return varint(
              varint(out, field.number() << 3),
              field.name().equals("seq") ? 3 + number() : number())
          .finish();
    }
    return varint(varint(out, field.number() << 3 | 2), content.length)
        .raw(content, 0, content.length)
        .finish();
  }

  private long number() {
    return dice.chance(percentOdd) ? dice.oneOf(ODD_NUMBERS) : dice.oneOf(1, 1, 1, 2, 4, 5, 300);
  }

  /** It may be longer than it needs to be. */
  private RowWriter varint(RowWriter out, long number) {
    out.unsigned(number);
    if (dice.chance(percentIrregular) && dice.chance(20)) {
      out.array()[out.size() - 1] |= (byte) 0x80;
      out.unsigned(0);
    }
    return out;
  }

  /** Returns a field that is unknown, of the wrong wire type, or a group. */
  private byte[] stray() {
    int tag = dice.oneOf(1, 2, 5, 40, 63, 64, 66, 1 << 20) << 3;
    RowWriter out = new RowWriter();
    return switch (dice.below(4)) {
      case 0 -> out.unsigned(tag).unsigned(1).finish();
      case 1 -> out.unsigned(tag | 2).unsigned(0).finish();
      case 2 -> out.unsigned(tag | 3).unsigned(tag | 4).finish();
      default -> out.unsigned(tag | 5).fixedInt(1).finish();
    };
  }
}
