package io.viewq.bench.systems;

import static java.util.stream.Collectors.joining;

import com.rabbitmq.client.Channel;
import com.rabbitmq.client.Connection;
import com.rabbitmq.client.ConnectionFactory;
import com.rabbitmq.client.GetResponse;
import com.rabbitmq.client.MessageProperties;
import com.rabbitmq.client.impl.ForgivingExceptionHandler;
import io.viewq.bench.load.Payloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** RabbitMQ's quorum queues: confirmed publishes, basic.get, and acks, which it never confirms. */
final class RabbitQueues extends OtherQueues<Connection> {
  private static final int FIRST_CLIENT_PORT = 15670;
  private static final int FIRST_PEER_PORT = 25670;

  /** So that the others join the first node's cluster, and found none of their own. */
  private static final Duration HEAD_START = Duration.ofSeconds(2);

  private static final Map<String, String> ERLANG =
      Map.of(
          "ERL_EPMD_ADDRESS", Servers.HOST,
          "ERL_EPMD_PORT", "14369",
          "ERL_AFLAGS", "-kernel inet_dist_use_interface {127,0,0,1} -start_epmd false");

  RabbitQueues(Path parent) throws IOException {
    super(parent);
  }

  @Override
  void startServers(int queues) throws IOException, InterruptedException {
    Path cookie = Files.writeString(servers.file(".erlang.cookie"), UUID.randomUUID().toString());
    Files.setPosixFilePermissions(cookie, PosixFilePermissions.fromString("r--------"));
    Files.writeString(servers.file("plugins"), "[].");
    servers.start("epmd", ERLANG, "epmd");
    String members =
        IntStream.range(0, NODES)
            .mapToObj(
                n ->
                    "cluster_formation.classic_config.nodes.%d = n%d@localhost".formatted(n + 1, n))
            .collect(joining("\n"));
    for (int node = 0; node < NODES; node++) {
      String name = "n" + node;
      Files.writeString(
          servers.file(name + ".conf"),
          """
      listeners.tcp.default = %s:%d
      distribution.listener.interface = %1$s
      log.console = true
      log.file = false
      cluster_formation.peer_discovery_backend = classic_config
      %s
      """
              .formatted(Servers.HOST, FIRST_CLIENT_PORT + node, members));
      servers.start(name, environmentOf(name, FIRST_PEER_PORT + node), "rabbitmq-server");
      if (node == 0) {
        Thread.sleep(HEAD_START);
      }
    }
    for (int node = 0; node < NODES; node++) {
      servers.await("n" + node, "Server startup complete");
    }
  }

  private Map<String, String> environmentOf(String name, int peerPort) {
    Map<String, String> environment = new HashMap<>(ERLANG);
    environment.put("HOME", servers.file("").toString());
    // This makes the start script become the server, so that its CPU time is the one measured.
    environment.put("RUNNING_UNDER_SYSTEMD", "true");
    // By default all five would pin their schedulers to the same cores.
    environment.put("RABBITMQ_SCHEDULER_BIND_TYPE", "u");
    environment.put(
        "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS",
        "+S " + Servers.THREADS + " +sbwt none +sbwtdcpu none +sbwtdio none");
    environment.put("RABBITMQ_NODENAME", name + "@localhost");
    environment.put("RABBITMQ_DIST_PORT", Integer.toString(peerPort));
    environment.put("RABBITMQ_CONFIG_FILE", servers.file(name + ".conf").toString());
    environment.put("RABBITMQ_ENABLED_PLUGINS_FILE", servers.file("plugins").toString());
    environment.put("RABBITMQ_MNESIA_BASE", servers.file(name).toString());
    environment.put("RABBITMQ_LOG_BASE", servers.file("").toString());
    return environment;
  }

  @Override
  Connection connect(int node) throws IOException, TimeoutException {
    ConnectionFactory factory = new ConnectionFactory();
    factory.setHost(Servers.HOST);
    factory.setPort(FIRST_CLIENT_PORT + node);
    factory.setAutomaticRecoveryEnabled(false);
    factory.setChannelRpcTimeout((int) TIMEOUT.toMillis());
    factory.setExceptionHandler(
        new ForgivingExceptionHandler() {
          @Override
          protected void log(String message, Throwable cause) {
            // Every run ends by killing the servers, and failed requests are counted.
          }
        });
    return factory.newConnection();
  }

  /** A queue is led by the node that declares it, so the leaders are spread evenly. */
  @Override
  void create(int queue) throws IOException, TimeoutException {
    Map<String, Object> quorum =
        Map.of(
            "x-queue-type", "quorum",
            "x-quorum-initial-group-size", NODES,
            "x-queue-leader-locator", "client-local");
    try (Channel channel = connections.get(queue % NODES).createChannel()) {
      channel.queueDeclare(nameOf(queue), true, false, false, quorum);
    }
  }

  @Override
  public boolean confirmsCompletions() {
    return false;
  }

  @Override
  public Session open(int queue, int connection) throws IOException {
    Channel channel = connections.get(connection).createChannel();
    channel.confirmSelect();
    return new Getter(nameOf(queue), channel);
  }

  private static final class Getter implements Session {
    private final String queue;
    private final Channel channel;
    private long deliveryTag;

    Getter(String queue, Channel channel) {
      this.queue = queue;
      this.channel = channel;
    }

    @Override
    public void enqueue(long task) throws IOException, InterruptedException, TimeoutException {
      channel.basicPublish(
          "", queue, MessageProperties.MINIMAL_PERSISTENT_BASIC, Payloads.of(task));
      if (!channel.waitForConfirms(TIMEOUT.toMillis())) {
        throw new IOException("a publish was refused");
      }
    }

    @Override
    public long claim() throws IOException {
      GetResponse response = channel.basicGet(queue, false);
      if (response == null) {
        return NO_TASK;
      }
      deliveryTag = response.getEnvelope().getDeliveryTag();
      return Payloads.taskOf(response.getBody());
    }

    @Override
    public void complete() throws IOException {
      channel.basicAck(deliveryTag, false);
    }
  }
}
