package io.viewq.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.group.Invariant;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import io.viewq.rows.SharedNames;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.access.WorkerNames;
import io.viewq.state.sessions.Session;
import io.viewq.state.sessions.SessionNames;
import io.viewq.state.sessions.SessionTable;
import io.viewq.state.tasks.CommandReader;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.LoggedCommand;
import org.jspecify.annotations.Nullable;

/**
 * A write, as a view of its bytes in the log. No name is decoded or copied unless it is asked for.
 * It is valid until its {@link LogReader} reads the next message.
 */
public final class LoggedWrite implements Ordered {
  private static final int NO_BEARER = -1;

  private final RowReader in;
  private final CommandReader commands;

  private LogVersion version = LogVersion.CURRENT;
  private long tag;
  private boolean isProbe;
  private long askedMillis;
  private long expiresMillis;
  private long follows;
  private long wallOffsetMillis;
  private long fingerprint;
  private int zoneAt;
  private int zoneLength;
  private int ownerAt;
  private int ownerLength;
  private int sessionAt;
  private int sessionLength;
  private long seq;
  private long after;
  private boolean afterApplied;
  private int bearerAt;

  private @Nullable LoggedCommand command;

  /** Is null until it is asked for, or the session has been found. */
  private @Nullable Name zone;

  LoggedWrite(RowReader in) {
    this.in = in;
    this.commands = new CommandReader(in);
  }

  /** Reads what lies between the tag and the command. */
  void readHead(LogVersion version, long tag, boolean isProbe) {
    this.version = version;
    this.tag = tag;
    this.isProbe = isProbe;
    askedMillis = in.unsigned();
    expiresMillis = in.unsigned();
    follows = in.unsigned();
    wallOffsetMillis = LogReader.readWallOffset(in);
    fingerprint = in.fixed();
    zoneLength = in.passText();
    zoneAt = in.offset() - zoneLength;
    ownerLength = in.passText();
    ownerAt = in.offset() - ownerLength;
    sessionLength = in.passText();
    sessionAt = in.offset() - sessionLength;
    seq = in.unsigned();
    after = in.unsigned();
    afterApplied = in.flag();
    bearerAt = in.flag() ? in.offset() : NO_BEARER;
    if (hasBearer()) {
      var _ = readBearer(RevokedTokens.NONE);
    }
    zone = null;
    command = null;
  }

  /** Must follow {@link #readHead}. */
  LoggedWrite readCommand() {
    command = commands.read();
    return this;
  }

  /** May follow {@link #readHead} instead. See {@link CommandReader#readIfAboutTask}. */
  public @Nullable LoggedCommand readIfAboutTask() {
    return commands.readIfAboutTask();
  }

  @Override
  public LogVersion version() {
    return version;
  }

  @Override
  public long tag() {
    return tag;
  }

  @Override
  public long wallOffsetMillis() {
    return wallOffsetMillis;
  }

  /** Whether it is a claim that has time left to wait. */
  public boolean isProbe() {
    return isProbe;
  }

  /** See {@link RequestTiming}. */
  public long askedMillis() {
    return askedMillis;
  }

  /** See {@link RequestTiming}. */
  public long expiresMillis() {
    return expiresMillis;
  }

  /** See {@link RequestTiming}. */
  public long follows() {
    return follows;
  }

  public long fingerprint() {
    return fingerprint;
  }

  public Name zone() {
    if (zone == null) {
      zone = Name.of(in.array(), zoneAt, zoneLength);
    }
    return zone;
  }

  Name zoneAmong(SharedNames names) {
    return names.of(in.array(), zoneAt, zoneLength);
  }

  public String session() {
    return new String(in.array(), sessionAt, sessionLength, UTF_8);
  }

  long sessionNumber() {
    return SessionNames.numberIn(in.array(), sessionAt, sessionLength);
  }

  public long seq() {
    return seq;
  }

  public long after() {
    return after;
  }

  public boolean afterApplied() {
    return afterApplied;
  }

  public LoggedCommand command() {
    return Invariant.present(command);
  }

  /** Returns its session, unless that is unknown or has expired. */
  @Nullable Session sessionIn(SessionTable sessions, long nowMillis) {
    Session session =
        sessions.find(in.array(), zoneAt, zoneLength, sessionAt, sessionLength, nowMillis);
    if (session != null) {
      zone = session.zone();
    }
    return session;
  }

  /** Whether its token restricts it to some workers. */
  boolean hasOwner() {
    return ownerLength > 0;
  }

  /** Returns the worker that its token names, or else the empty name. */
  Name owner() {
    return Name.of(in.array(), ownerAt, ownerLength);
  }

  boolean mayActAs(Name worker) {
    return !hasOwner() || WorkerNames.owns(in.array(), ownerAt, ownerLength, worker.utf8());
  }

  boolean hasBearer() {
    return bearerAt != NO_BEARER;
  }

  /** Only for one that {@link #hasBearer}. */
  boolean isAmong(RevokedTokens revoked) {
    in.seek(bearerAt);
    return readBearer(revoked);
  }

  private boolean readBearer(RevokedTokens revoked) {
    long token = in.fixed();
    long scope = in.fixed();
    boolean isNamed = version.isAtLeast(LogVersion.V8);
    return revoked.includes(token, scope, isNamed ? in.fixed() : 0, isNamed ? in.unsigned() : 0);
  }
}
