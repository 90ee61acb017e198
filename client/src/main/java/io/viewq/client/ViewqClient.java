package io.viewq.client;

import io.viewq.client.engine.Address;
import io.viewq.client.engine.Credentials;
import io.viewq.client.engine.Engine;
import io.viewq.client.engine.Settings;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Resumed;
import io.viewq.protocol.wire.Search;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A way into one cluster, for any number of zones, sessions and threads.
 *
 * <pre>{@code
 * try (ViewqClient client = ViewqClient.connect("10.0.0.1:7400", "10.0.0.2:7400")) {
 *   Session session = client.zone("wh07-freezer").openSession("robot-12").run();
 *   List<ClaimedTask> tasks = session.held();
 *   while (true) {
 *     for (ClaimedTask task : tasks) {
 *       pick(task.getPayload().toStringUtf8());
 *       session.complete(task).run();
 *     }
 *     tasks = session.claim(Duration.ofSeconds(30), "pick").run();
 *   }
 * }
 * }</pre>
 *
 * <p>A client has its own connections, which it opens on demand, and runs on one I/O thread. To use
 * more cores, or to give each device its own connections, build several on shared {@link
 * IoThreads}.
 */
public final class ViewqClient implements AutoCloseable {
  private final Engine engine;
  private final @Nullable IoThreads ownThreads;

  private ViewqClient(Settings settings, @Nullable IoThreads sharedThreads) {
    IoThreads threads = sharedThreads == null ? new IoThreads(1) : sharedThreads;
    this.ownThreads = sharedThreads == null ? threads : null;
    this.engine = new Engine(threads.next(), settings);
  }

  /** Returns a client with the default settings; see {@link #builder}. */
  public static ViewqClient connect(String... nodes) {
    return builder(Arrays.asList(nodes)).build();
  }

  /**
   * Starts to configure a client.
   *
   * @param nodes some of the cluster's nodes as {@code host:port}, with their HTTP ports
   */
  public static Builder builder(List<String> nodes) {
    return new Builder(nodes);
  }

  /** Returns the zone of that name, which exists on first use. */
  public Zone zone(String name) {
    return new Zone(engine, name);
  }

  /**
   * Reads one page of the queues, overdue tasks or dead tasks of all zones. Go on until a page has
   * no {@code next}, and look at each one's {@code unavailable_groups}. A page has those only if no
   * other node that was asked did better.
   */
  public Call<Found> search(Search page) {
    return call(Request.newBuilder().setSearch(page).build()).returning(Reply::getFound);
  }

  /**
   * Ends a quarantine that a {@link #search} has listed, for all the group's zones or for those
   * with the {@code zone_prefix}. Robots then move again, so a person must have checked those
   * zones.
   */
  public Call<Resumed> resume(Resume resume) {
    return call(Request.newBuilder().setResume(resume).build()).returning(Reply::getResumed);
  }

  /**
   * Like {@link Zone#events}, for all zones, or those with the {@code zone_prefix}. Each zone's
   * events come in order. Those of a page's {@code unavailable_groups} come on later pages.
   */
  public Call<EventPage> events(ReadEvents page) {
    return call(Request.newBuilder().setReadEvents(page).build()).returning(Reply::getEvents);
  }

  /** Like {@link Zone#follow}, for all zones, or those with the {@code zone_prefix}. */
  public EventFeed follow(ReadEvents from) {
    return new EventFeed(from, this::events);
  }

  /** Asks for the nodes and the placement of groups. A node answers this without a quorum. */
  public Call<ClusterMap> describeCluster() {
    return call(Request.newBuilder()
            .setDescribeCluster(DescribeCluster.getDefaultInstance())
            .build())
        .returning(Reply::getCluster);
  }

  /**
   * Prepares any request, for tools that build their own. It is routed and repeated like every
   * other. The client sets {@code id} and {@code Write.after}; the caller answers for the rest, and
   * gets the node's reply as it is, {@code revoked} and all.
   */
  public Call<Reply> call(Request request) {
    Request withoutId = request.toBuilder().clearId().build();
    return new Call<>(engine, () -> withoutId, reply -> reply);
  }

  /** Closes the connections. Unanswered calls fail as they do at a deadline. */
  @Override
  public void close() {
    engine.close();
    if (ownThreads != null) {
      ownThreads.close();
    }
  }

  /** A client's settings. */
  public static final class Builder {
    private final List<Address> seeds = new ArrayList<>();
    private List<Address> standbyNodes = new ArrayList<>();
    private @Nullable IoThreads threads;
    private @Nullable SSLContext trust;
    private @Nullable Supplier<String> token;
    private String clusterId = "";
    private int maxPending = 65_536;
    private boolean standby = true;
    private Duration minHedgeDelay = Duration.ofMillis(30);
    private Duration pingInterval = Duration.ofMillis(500);

    private Builder(List<String> nodes) {
      require(!nodes.isEmpty(), "name at least one node");
      for (String node : nodes) {
        seeds.add(Address.parse(node));
      }
    }

    /**
     * Uses TLS, as a secure cluster requires, and checks each node's host name. See {@link Trust}.
     */
    public Builder tls(SSLContext trust) {
      this.trust = trust;
      return this;
    }

    /** Presents this token, from {@code viewq token}, to each node. It needs {@link #tls}. */
    public Builder token(String token) {
      return token(() -> token);
    }

    /**
     * Asks for the token at each new connection, so that it can be replaced before it expires. The
     * supplier runs on the I/O thread, and must not block. If it throws, that connection fails; if
     * it keeps throwing, calls fail as they do with a token that is refused.
     */
    public Builder token(Supplier<String> token) {
      this.token = token;
      return this;
    }

    /**
     * Works only with the cluster that has this {@code cluster_id} in its {@code client.toml}.
     * Without TLS, nothing else stops a client from using another at the same addresses. The
     * default, "", accepts any at the given addresses, and only that one at those of its map.
     */
    public Builder clusterId(String id) {
      this.clusterId = id;
      return this;
    }

    /**
     * Names nodes at the site's standby, for a client that starts after its site is lost. One that
     * has been served before knows them. They are asked only while no other node answers.
     */
    public Builder standbyNodes(List<String> nodes) {
      this.standbyNodes = nodes.stream().map(Address::parse).collect(Collectors.toList());
      return this;
    }

    /** Runs the client on one of these threads, not on a thread of its own. */
    public Builder threads(IoThreads threads) {
      this.threads = threads;
      return this;
    }

    /** Bounds the unanswered calls; one more fails at once as {@code OVERLOADED}. 65,536. */
    public Builder maxPending(int calls) {
      require(calls > 0, "maxPending must be positive");
      this.maxPending = calls;
      return this;
    }

    /** Whether to keep a second connection open, which spares a failover the handshake. True. */
    public Builder standby(boolean standby) {
      this.standby = standby;
      return this;
    }

    /** The least time that a node is given before a request also goes to another. 30 ms. */
    public Builder minHedgeDelay(Duration delay) {
      require(delay.toMillis() > 0, "minHedgeDelay must be at least 1 ms");
      this.minHedgeDelay = delay;
      return this;
    }

    /** How long a node that holds a waiting claim may be quiet before it is pinged. 500 ms. */
    public Builder pingInterval(Duration interval) {
      require(interval.toMillis() > 0, "pingInterval must be at least 1 ms");
      this.pingInterval = interval;
      return this;
    }

    /** Returns a new client at once; its first call connects. May be called many times. */
    public ViewqClient build() {
      return new ViewqClient(
          new Settings(
              seeds,
              standbyNodes,
              new Credentials(trust, token, clusterId),
              maxPending,
              standby,
              minHedgeDelay,
              pingInterval),
          threads);
    }

    private static void require(boolean condition, String message) {
      if (!condition) {
        throw new IllegalArgumentException(message);
      }
    }
  }
}
