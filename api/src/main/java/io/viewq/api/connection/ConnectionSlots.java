package io.viewq.api.connection;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Ticker;
import io.viewq.loop.SharedBudget;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts each client connection from its accept to its close. When all seats are taken, a newcomer
 * gets that of the oldest <em>stranger</em>, a connection that has shown no good token. If there is
 * none it gets that of an idle connection, such as a client's standby, or is turned away. This runs
 * on the one thread that accepts for all ports.
 *
 * <p>Busy connections give way like idle ones while one token's name has nearly all the seats, so
 * that no single client can keep all others out.
 *
 * <p>In a herd, each newcomer would so lose its seat to the next before it could show its token. So
 * up to half of the strangers are <em>sheltered</em> for their first seconds.
 *
 * <p>A stranger in its first seconds may be a device, so an idle connection goes before it. But not
 * once strangers have a quarter of the seats, or a flood would close every standby.
 *
 * <p>An address with many strangers has a <em>crowd</em>, whose members go first. So a flood from a
 * few hosts does not keep out a slow client on another.
 *
 * <p>Accepting never pauses. A herd is larger than the kernel's backlog, and a client that finds
 * that full tries again only after a second. So connections wait in {@link Arrivals} instead.
 */
@ChannelHandler.Sharable
final class ConnectionSlots extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionSlots.class);
  private static final AttributeKey<Seat> SEAT =
      AttributeKey.valueOf(ConnectionSlots.class, "seat");
  private static final long WARNING_GAP_NANOS = SECONDS.toNanos(30);
  private static final long REVIEW_GAP_NANOS = SECONDS.toNanos(1);
  private static final long SHELTER_NANOS = SECONDS.toNanos(2);

  /** A client gets at least this long to show its token before it is taken to have none. */
  private static final long LEAST_CHANCE_NANOS = MILLISECONDS.toNanos(500);

  /** For how long a client that was slow to show its token lengthens the others' chance. */
  private static final long SLOWEST_KEPT_NANOS = SECONDS.toNanos(20);

  /** An address's further strangers are a crowd. */
  private static final int FEW_STRANGERS = 8;

  /** The search for a crowd's oldest member passes over this many others, or a quarter of all. */
  private static final int MOST_SPARED = 256;

  /** A connection is idle when it has had no request in progress for this long. */
  private static final long IDLE_NANOS = SECONDS.toNanos(5);

  /** One search for an idle connection looks at this many, and the next goes on from there. */
  private static final int MOST_SEARCHED = 256;

  /** One token's name keeps all the seats but one in so many, when newcomers find none. */
  private static final int SEATS_PER_ONE_LEFT = 8;

  /** A newcomer is let in before the stranger's own thread has closed that, and both are files. */
  private static final int MAX_LEAVING = 128;

  /** The ports' backlogs hold no more, so a stream of newer connections delays no step longer. */
  private static final long MOST_WAITING = 2L * ClientConnections.ACCEPT_BACKLOG;

  private final SharedBudget seats;
  private final PortMetrics metrics;
  private final Runnable reviewTokens;
  private final Runnable refused;
  private final Runnable crowdedOut;
  private long accepted;
  private long nextWarningNanos = System.nanoTime();
  private long nextReviewNanos = System.nanoTime();

  // These, and all that is in a seat, are guarded by this object.
  private final SequencedSet<Seat> taken = new LinkedHashSet<>();
  private final SequencedSet<Seat> strangers = new LinkedHashSet<>();
  private final SequencedSet<Seat> sheltered = new LinkedHashSet<>();
  private int leaving;
  // The last to take a seat while it had over half of them.
  private @Nullable Long largestOwner;
  private final Map<Object, Integer> strangersByAddress = new HashMap<>();
  private final Map<Long, Integer> seatsByOwner = new HashMap<>();
  private final Map<Step, Slowest> slowest = new HashMap<>();

  /** Getting as far as the end of the handshake, or else the token, in a crowd or anywhere. */
  private record Step(boolean isHandshake, boolean isInCrowd) {}

  /** The longest that a client with a token has lately needed for a step. */
  private record Slowest(long tookNanos, long atNanos) {}

  /**
   * Makes the seats.
   *
   * @param reviewTokens finds the connections whose tokens have expired while they were idle
   * @param refused runs whenever a client is sent away before it has had time to show its token
   * @param crowdedOut runs instead if it has had that time, but less than a sheltered one gets
   */
  ConnectionSlots(
      SharedBudget seats,
      PortMetrics metrics,
      Runnable reviewTokens,
      Runnable refused,
      Runnable crowdedOut) {
    this.crowdedOut = crowdedOut;
    this.refused = refused;
    this.seats = seats;
    this.metrics = metrics;
    this.reviewTokens = reviewTokens;
  }

  static Seat of(Channel channel) {
    return requireNonNull(channel.attr(SEAT).get());
  }

  /** Counts the connections so far, with those that were turned away. */
  long accepted() {
    return accepted;
  }

  /** Runs a step once the connections that wait in the kernel now have been accepted. */
  void onceAllAreAccepted(EventExecutor thread, Runnable step) {
    awaitLastAccept(thread, accepted + MOST_WAITING, step);
  }

  /** A timer runs after the next pass over the ports. One that accepts nobody has emptied them. */
  private void awaitLastAccept(EventExecutor thread, long limit, Runnable step) {
    long before = accepted;
    Runnable check =
        () -> {
          if (accepted == before || accepted >= limit) {
            step.run();
          } else {
            awaitLastAccept(thread, limit, step);
          }
        };
    var _ = thread.schedule(check, 0, NANOSECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    accepted++;
    Channel channel = (Channel) connection;
    Seat seat = takeSeat(context.executor().ticker(), addressOf(channel));
    if (seat != null) {
      channel.attr(SEAT).set(seat);
      var _ = channel.closeFuture().addListener(_ -> seat.vacate());
      context.fireChannelRead(channel);
    } else {
      channel.unsafe().closeForcibly(); // It has no event loop yet.
      metrics.dropped(Drop.TOO_MANY_CONNECTIONS);
      refused.run();
      noteFull();
    }
  }

  private static Object addressOf(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        ? remote.getAddress()
        : channel;
  }

  private synchronized @Nullable Seat takeSeat(Ticker ticker, Object address) {
    boolean isFull = seats.isUsedUp();
    if (isFull) {
      Seat next = nextToGo(ticker.nanoTime());
      if (next == null || leaving >= MAX_LEAVING) {
        return null;
      }
      if (next.isBusy && next.owner != null) {
        refused.run(); // It may be a holder's.
      } else {
        next.noteSentAway();
      }
      next.evict();
    }
    seats.take(1);
    Seat seat = new Seat(ticker, address, isFull);
    taken.add(seat);
    return seat;
  }

  private @Nullable Seat nextToGo(long nowNanos) {
    Seat stranger = nextStrangerToGo(nowNanos);
    boolean isSpared =
        stranger == null
            || (nowNanos - stranger.takenNanos < SHELTER_NANOS
                && strangers.size() + sheltered.size() < taken.size() / 4);
    Seat idle = isSpared ? nextIdle(nowNanos) : null;
    Seat other = isSpared && idle == null ? nextOverItsShare() : idle;
    return other != null ? other : stranger;
  }

  private @Nullable Seat nextOverItsShare() {
    int share = taken.size() - taken.size() / SEATS_PER_ONE_LEFT;
    Long largest = largestOwner;
    return largest == null || seatsByOwner.getOrDefault(largest, 0) <= share
        ? null
        : taken.stream().filter(seat -> largest.equals(seat.owner)).findFirst().orElse(null);
  }

  private @Nullable Seat nextIdle(long nowNanos) {
    for (int left = Math.min(MOST_SEARCHED, taken.size()); left > 0; left--) {
      Seat seat = taken.getFirst();
      taken.addLast(seat);
      if (!seat.isBusy && nowNanos - seat.activeNanos >= IDLE_NANOS) {
        return seat;
      }
    }
    return null;
  }

  /** Once its shelter is over, a seat takes its turn by age like any other. */
  private @Nullable Seat nextStrangerToGo(long nowNanos) {
    Seat exposed = nextToGoOf(strangers);
    Seat other = nextToGoOf(sheltered);
    return other != null
            && nowNanos - other.takenNanos >= SHELTER_NANOS
            && (exposed == null || exposed.takenNanos - other.takenNanos >= 0)
        ? other
        : exposed;
  }

  private static @Nullable Seat nextToGoOf(SequencedSet<Seat> line) {
    return line.stream()
        .limit(1 + Math.min(MOST_SPARED, line.size() / 4))
        .filter(seat -> seat.isInCrowd)
        .findFirst()
        .orElse(line.isEmpty() ? null : line.getFirst());
  }

  private long slowestNanosAt(Step step, long nowNanos) {
    Slowest last = slowest.get(step);
    return last != null && nowNanos - last.atNanos < SLOWEST_KEPT_NANOS ? last.tookNanos : 0;
  }

  private void noteFull() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextReviewNanos >= 0) {
      nextReviewNanos = nowNanos + REVIEW_GAP_NANOS;
      reviewTokens.run();
    }
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_GAP_NANOS;
      LOG.warn(
          "turning clients away, with {} connected: raise the limit on open files (ulimit -Hn) or"
              + " the heap (-Xmx), or add nodes",
          seats.used());
    }
  }

  /** One connection's place. For any thread. */
  final class Seat {
    private final Ticker ticker;
    private final long takenNanos;
    private final Object address;
    private boolean isInCrowd;

    /** Null until the handshake has ended. */
    private @Nullable Long handshakeNanos;

    /** The digest of the name in its last good token. */
    private @Nullable Long owner;

    private boolean seeksShelter;
    private Runnable closer = () -> {};
    private boolean isSilent;
    private boolean isAnswered;
    private boolean isEvicted;
    private boolean isVacated;

    // These two change with each request, and so take no lock.
    private volatile boolean isBusy = true;
    private volatile long activeNanos;

    private Seat(Ticker ticker, Object address, boolean seeksShelter) {
      this.address = address;
      this.ticker = ticker;
      this.takenNanos = ticker.nanoTime();
      this.seeksShelter = seeksShelter;
    }

    /** Says how to have the connection closed, which changes when that moves to another thread. */
    void closeWith(Runnable closer) {
      synchronized (ConnectionSlots.this) {
        this.closer = closer;
        if (isEvicted) {
          closer.run();
        }
      }
    }

    /** Says whether nothing has been read from it yet. Its closer then judges if it was refused. */
    void setSilent(boolean isSilent) {
      synchronized (ConnectionSlots.this) {
        this.isSilent = isSilent;
      }
    }

    /** Notes input or a reply, and whether anything is still in progress. */
    void noteActivity(boolean isBusy) {
      if (!isBusy) {
        activeNanos = ticker.nanoTime();
      }
      this.isBusy = isBusy;
    }

    void noteHandshake() {
      synchronized (ConnectionSlots.this) {
        handshakeNanos = ticker.nanoTime() - takenNanos;
      }
    }

    /** Says whether it has made requests without a good token, and all have been answered. */
    void setAnswered(boolean isAnswered) {
      synchronized (ConnectionSlots.this) {
        this.isAnswered = isAnswered;
      }
    }

    /** Judges whether it may be a holder that is kept out, as it makes room for a newcomer. */
    void noteSentAway() {
      synchronized (ConnectionSlots.this) {
        long nowNanos = ticker.nanoTime();
        long ageNanos = nowNanos - takenNanos;
        if (!isSilent && ageNanos < SHELTER_NANOS) {
          (isAnswered || ageNanos >= chanceNanosAt(nowNanos) ? crowdedOut : refused).run();
        }
      }
    }

    /**
     * In a herd, or on slow links, those that get in show how long its next step would have taken.
     */
    private long chanceNanosAt(long nowNanos) {
      Step next = new Step(/* isHandshake= */ handshakeNanos == null, isInCrowd);
      return Math.max(LEAST_CHANCE_NANOS, 2 * slowestNanosAt(next, nowNanos));
    }

    private void noteToken() {
      long tookNanos = ticker.nanoTime() - takenNanos;
      if (!isAnswered && tookNanos < SHELTER_NANOS) {
        for (boolean ofCrowd : List.of(false, isInCrowd)) {
          note(new Step(/* isHandshake= */ false, ofCrowd), tookNanos);
          note(
              new Step(/* isHandshake= */ true, ofCrowd),
              requireNonNullElse(handshakeNanos, tookNanos));
        }
      }
    }

    private void note(Step step, long tookNanos) {
      long nowNanos = ticker.nanoTime();
      if (tookNanos >= slowestNanosAt(step, nowNanos)) {
        slowest.put(step, new Slowest(tookNanos, nowNanos));
      }
    }

    void setStranger(boolean isStranger) {
      synchronized (ConnectionSlots.this) {
        if (!isStranger) {
          noteToken();
        }
        if (!isStranger || isEvicted || isVacated) {
          unlist();
        } else if (!strangers.contains(this) && !sheltered.contains(this)) {
          (seeksShelter && sheltered.size() < strangers.size() ? sheltered : strangers).add(this);
          isInCrowd = strangersByAddress.merge(address, 1, Integer::sum) > FEW_STRANGERS;
        }
        seeksShelter = false;
      }
    }

    /** Takes the digest of a token's name, or null once the seat counts for none. */
    void setOwner(@Nullable Long name) {
      synchronized (ConnectionSlots.this) {
        if (owner != null) {
          seatsByOwner.computeIfPresent(owner, (_, count) -> count == 1 ? null : count - 1);
        }
        owner = isEvicted || isVacated ? null : name;
        if (owner != null && seatsByOwner.merge(owner, 1, Integer::sum) > taken.size() / 2) {
          largestOwner = owner;
        }
      }
    }

    private void unlist() {
      if (strangers.remove(this) || sheltered.remove(this)) {
        strangersByAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
      }
    }

    private void evict() {
      unlist();
      taken.remove(this);
      isEvicted = true;
      setOwner(null);
      leaving++;
      seats.giveBack(1);
      closer.run();
    }

    private void vacate() {
      synchronized (ConnectionSlots.this) {
        isVacated = true;
        setOwner(null);
        taken.remove(this);
        unlist();
        if (isEvicted) {
          leaving--;
        } else {
          seats.giveBack(1);
        }
      }
    }
  }
}
