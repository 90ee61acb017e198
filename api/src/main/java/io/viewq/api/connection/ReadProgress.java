package io.viewq.api.connection;

import io.viewq.group.Clock;
import io.viewq.service.holders.HolderCommands;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a loop's {@link HolderCommands} up to what time its sockets have been read. A check notes
 * the time, and ends once the loop has been through all sockets. It runs on the loop's thread.
 */
final class ReadProgress {
  /**
   * The input that a connection has yet to take arrived no earlier than {@code sinceMillis}, and
   * what is still in its socket no earlier than {@code socketMillis}.
   */
  private record Backlog(long sinceMillis, long socketMillis, long lastCheck) {}

  private final HolderCommands intake;
  private final Clock clock;
  private final Map<ClientConnection, Backlog> backlogs = new HashMap<>();
  private long check;
  private long beganMillis;
  private long checkedMillis;

  ReadProgress(HolderCommands intake, Clock clock) {
    this.intake = intake;
    this.clock = clock;
    checkedMillis = intake.readUpToMillis();
  }

  HolderCommands intake() {
    return intake;
  }

  void beginCheck() {
    check++;
    beganMillis = clock.monotonicMillis();
  }

  /** Notes a connection that has left input for later. More may wait in its socket. */
  void leftUnread(ClientConnection connection) {
    Backlog known = backlogs.get(connection);
    long readMillis = intake.readUpToMillis();
    backlogs.put(
        connection,
        known == null
            ? new Backlog(readMillis, readMillis, check)
            : new Backlog(known.sinceMillis, known.socketMillis, check));
  }

  /**
   * Notes that a connection has taken all that was read, and will read its socket again. A client
   * that always pipelines is never without a backlog, which must not grow ever older for that.
   */
  void tookAll(ClientConnection connection) {
    Backlog known = backlogs.isEmpty() ? null : backlogs.get(connection);
    if (known != null) {
      backlogs.put(connection, new Backlog(known.socketMillis, checkedMillis, known.lastCheck));
    }
  }

  /** A backlog is over once its connection has kept up for a whole check. */
  void endCheck() {
    if (!backlogs.isEmpty()) {
      backlogs.keySet().stream()
          .filter(ClientConnection::keepsHoldersWaiting)
          .toList()
          .forEach(this::leftUnread);
      backlogs.values().removeIf(backlog -> backlog.lastCheck < check);
    }
    checkedMillis = beganMillis;
    long upToMillis = beganMillis;
    for (Backlog backlog : backlogs.values()) {
      upToMillis = Math.min(upToMillis, backlog.sinceMillis);
    }
    intake.readUpTo(upToMillis);
  }
}
