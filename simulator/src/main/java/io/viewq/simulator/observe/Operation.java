package io.viewq.simulator.observe;

import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;

/**
 * Something that a client wants done, however often it has to ask.
 *
 * @param serial counts a run's operations from 0
 * @param group the one that had its zone before any split
 */
public record Operation(int serial, int group, Request request) {
  @Override
  public String toString() {
    if (!request.hasWrite()) {
      return "op%d %s".formatted(serial, request.getKindCase());
    }
    Write write = request.getWrite();
    return "op%d %s %s:%d"
        .formatted(serial, write.getCommandCase(), write.getSession(), write.getSeq());
  }
}
