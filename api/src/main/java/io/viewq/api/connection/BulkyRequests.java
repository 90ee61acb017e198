package io.viewq.api.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Bounds the time that one pass of a loop spends on decoding. A batch of tasks takes a millisecond
 * or more, a pass reads every socket that is ready, and no reply leaves until it is over. So once a
 * pass has run long, its further bulky requests are refused as they are, which costs little.
 *
 * <p>It runs on the loop's thread.
 */
public final class BulkyRequests {
  /** A request of up to this size costs about as much to decode as to refuse. */
  public static final int SMALL_BYTES = 1 << 10;

  public static final String REFUSAL =
      "This node has more large requests than it can read just now. Retry the same ID soon.";

  static final long LONG_PASS_NANOS = MILLISECONDS.toNanos(500);

  /** A loader's window, which passes however slow the node is. So do as many zones and sessions. */
  static final int FEW = 64;

  /** With this many, the sessions' round begins again. */
  private static final int MAX_SESSIONS = 16_384;

  /**
   * What a request shows without being decoded. Its names are unchecked, and empty if not found.
   *
   * @param isHolders whether it may be a {@code complete}, a {@code requeue} or an {@code extend}
   */
  public record Envelope(String zone, String session, boolean isHolders) {
    private int sender() {
      return Objects.hash(zone, session);
    }
  }

  private final LongSupplier nanoTime;
  private final Executor afterPass;

  /** The hashes of the zones that have had a request in this pass, since names are unchecked. */
  private final Set<Integer> zones = new HashSet<>();

  /** Those of the sessions that have had one in this round, which lasts until none is left out. */
  private final Set<Integer> sessions = new HashSet<>();

  /** The zones in which the last pass left out a session that has had no turn in this round. */
  private Set<Integer> crowded = Set.of();

  private Set<Integer> crowdedNow = new HashSet<>();

  private boolean isInPass;
  private long beganNanos;
  private int taken;
  private int lateZones;
  private int lateSessions;

  BulkyRequests(LongSupplier nanoTime, Executor afterPass) {
    this.nanoTime = nanoTime;
    this.afterPass = afterPass;
  }

  /**
   * Whether to decode a request that is not small. A busy sender does not use up another's turn.
   */
  public boolean admit(Envelope request) {
    if (!isInPass) {
      isInPass = true;
      beganNanos = nanoTime.getAsLong();
      afterPass.execute(this::reset);
    }
    boolean isLate = taken >= FEW && nanoTime.getAsLong() - beganNanos >= LONG_PASS_NANOS;
    boolean hasHadTurn = sessions.contains(request.sender());
    if (hasHadTurn && !request.isHolders() && crowded.contains(request.zone().hashCode())) {
      return false; // The pass's time goes to those that are still waiting.
    }
    if (isLate && !takeLateTurn(request)) {
      if (!hasHadTurn && crowdedNow.size() < FEW) {
        crowdedNow.add(request.zone().hashCode());
      }
      return false;
    }
    taken++;
    zones.add(request.zone().hashCode());
    if (sessions.size() < MAX_SESSIONS) {
      sessions.add(request.sender());
    }
    return true;
  }

  /** Sockets that are always ready are read first, so in a flood all others are always late. */
  private boolean takeLateTurn(Envelope request) {
    if (lateZones < FEW && !zones.contains(request.zone().hashCode())) {
      lateZones++;
    } else if (lateSessions < FEW && !sessions.contains(request.sender())) {
      lateSessions++;
    } else {
      return false;
    }
    return true;
  }

  private void reset() {
    if (lateSessions < FEW || sessions.size() == MAX_SESSIONS) {
      sessions.clear();
    }
    crowded = crowdedNow;
    crowdedNow = new HashSet<>();
    isInPass = false;
    taken = 0;
    lateZones = 0;
    lateSessions = 0;
    zones.clear();
  }
}
