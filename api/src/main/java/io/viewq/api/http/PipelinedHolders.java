package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpMethod;
import io.viewq.service.holders.HolderCommands;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the holders' commands that wait behind the request that a connection is serving, so that
 * only their groups' requeues wait for them. It goes by request lines alone. A body that has such a
 * line is taken for a command too, which errs on the safe side.
 *
 * <p>Offsets count all the bytes of the connection's input.
 */
final class PipelinedHolders {
  private static final Pattern SPACE = Pattern.compile("\\s+");

  private record Command(long lineEnd, String zone, Runnable endWatch) {}

  private final HolderCommands intake;
  private final Queue<Command> commands = new ArrayDeque<>(1);
  private long lineStart;
  private long searchedTo;

  PipelinedHolders(HolderCommands intake) {
    this.intake = intake;
  }

  /** Takes the input that waits, which begins at that offset. */
  void watch(ByteBuf input, long offset) {
    ByteBuf waiting = input.slice();
    int size = waiting.readableBytes();
    int from = (int) Math.max(0, searchedTo - offset);
    for (int end; from < size && (end = waiting.indexOf(from, size, (byte) '\n')) >= 0; ) {
      int start = (int) Math.max(0, lineStart - offset);
      String zone = zoneIfHolders(waiting.toString(start, end - start, ISO_8859_1));
      from = end + 1;
      lineStart = offset + from;
      if (zone != null) {
        commands.add(new Command(lineStart, zone, intake.watchUndecoded(zone)));
      }
    }
    searchedTo = offset + size;
  }

  void answeredUpTo(long offset) {
    while (!commands.isEmpty() && commands.element().lineEnd() <= offset) {
      commands.remove().endWatch().run();
    }
  }

  /** Says that the rest will get no answer, and so must be sent again. */
  void refuseAll() {
    commands.forEach(command -> intake.refused(command.zone()));
    answeredUpTo(Long.MAX_VALUE);
  }

  /** The line may begin with the end of the body before it. */
  private static @Nullable String zoneIfHolders(String line) {
    String[] words = SPACE.split(line.trim(), -1);
    return words.length >= 3 && words[words.length - 3].endsWith("POST")
        ? HttpApi.zoneIfHolders(HttpMethod.POST, words[words.length - 2])
        : null;
  }
}
