package io.viewq.bench.systems;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.nats.client.Connection;
import io.nats.client.ErrorListener;
import io.nats.client.JetStream;
import io.nats.client.JetStreamApiException;
import io.nats.client.JetStreamManagement;
import io.nats.client.JetStreamOptions;
import io.nats.client.Message;
import io.nats.client.Nats;
import io.nats.client.Options;
import io.nats.client.PublishOptions;
import io.nats.client.Subscription;
import io.nats.client.api.AckPolicy;
import io.nats.client.api.ConsumerConfiguration;
import io.nats.client.api.RetentionPolicy;
import io.nats.client.api.StorageType;
import io.nats.client.api.StreamConfiguration;
import io.viewq.bench.load.Payloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** NATS JetStream: a work-queue stream and a durable pull consumer for each queue. */
final class NatsQueues extends OtherQueues<Connection> {
  private static final int FIRST_CLIENT_PORT = 14220;
  private static final int FIRST_ROUTE_PORT = 16220;
  private static final String CONSUMER = "workers";
  private static final int MOST_PENDING = 100_000;
  private static final int SETUP_ATTEMPTS = 40;
  private static final Duration SETUP_PAUSE = Duration.ofMillis(250);

  private final boolean syncs;

  NatsQueues(Path parent, boolean syncs) throws IOException {
    super(parent);
    this.syncs = syncs;
  }

  @Override
  void startServers(int queues) throws IOException, InterruptedException {
    String routes =
        IntStream.range(0, NODES)
            .mapToObj(node -> '"' + url(FIRST_ROUTE_PORT + node) + '"')
            .collect(joining(", "));
    for (int node = 0; node < NODES; node++) {
      String name = "n" + node;
      Path file = servers.file(name + ".conf");
      Files.writeString(
          file,
          """
      server_name: %s
      listen: %s:%d
      jetstream {
        store_dir: "%s"
        %s
      }
      cluster {
        name: compare
        listen: %2$s:%d
        routes: [%s]
      }
      """
              .formatted(
                  name,
                  Servers.HOST,
                  FIRST_CLIENT_PORT + node,
                  servers.file(name),
                  syncs ? "sync_interval: always" : "",
                  FIRST_ROUTE_PORT + node,
                  routes));
      Map<String, String> threads = Map.of("GOMAXPROCS", Integer.toString(Servers.THREADS));
      servers.start(name, threads, "nats-server", "-c", file.toString());
    }
    for (int node = 0; node < NODES; node++) {
      servers.await("n" + node, "metadata leader");
    }
  }

  @Override
  Connection connect(int node) throws IOException, InterruptedException {
    return Nats.connect(
        Options.builder()
            .server(url(FIRST_CLIENT_PORT + node))
            .ignoreDiscoveredServers()
            .noReconnect()
            .errorListener(new ErrorListener() {})
            .build());
  }

  private static String url(int port) {
    return "nats://" + Servers.HOST + ":" + port;
  }

  @Override
  void create(int queue) throws IOException, JetStreamApiException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        create(nameOf(queue), connections.getFirst().jetStreamManagement());
        return;
      } catch (IOException | JetStreamApiException stillForming) {
        if (attempt == SETUP_ATTEMPTS) {
          throw stillForming;
        }
        Thread.sleep(SETUP_PAUSE);
      }
    }
  }

  private static void create(String stream, JetStreamManagement management)
      throws IOException, JetStreamApiException {
    management.addStream(
        StreamConfiguration.builder()
            .name(stream)
            .subjects(stream)
            .retentionPolicy(RetentionPolicy.WorkQueue)
            .storageType(StorageType.File)
            .replicas(NODES)
            .duplicateWindow(Duration.ofMinutes(10))
            .build());
    management.addOrUpdateConsumer(
        stream,
        ConsumerConfiguration.builder()
            .durable(CONSUMER)
            .ackPolicy(AckPolicy.Explicit)
            .maxAckPending(MOST_PENDING)
            .maxPullWaiting(MOST_PENDING)
            .build());
  }

  @Override
  public Session open(int queue, int connection) throws IOException {
    return new Puller(nameOf(queue), connections.get(connection));
  }

  private static final class Puller implements Session {
    private static final byte[] PULL_ONE =
        "{\"batch\":1,\"expires\":%d}".formatted(TIMEOUT.toNanos() * 4 / 5).getBytes(US_ASCII);
    private static final byte[] ACK = "+ACK".getBytes(US_ASCII);

    private final String stream;
    private final String pullSubject;
    private final Connection connection;
    private final JetStream jetStream;
    private final Subscription inbox;
    private String ackSubject = "";

    Puller(String stream, Connection connection) throws IOException {
      this.stream = stream;
      this.connection = connection;
      pullSubject = "$JS.API.CONSUMER.MSG.NEXT." + stream + "." + CONSUMER;
      jetStream = connection.jetStream(JetStreamOptions.builder().requestTimeout(TIMEOUT).build());
      inbox = connection.subscribe(connection.createInbox());
    }

    @Override
    public void enqueue(long task) throws IOException, JetStreamApiException {
      PublishOptions once =
          PublishOptions.builder().messageId(Long.toString(task)).streamTimeout(TIMEOUT).build();
      jetStream.publish(stream, Payloads.of(task), once);
    }

    @Override
    public long claim() throws InterruptedException, TimeoutException {
      connection.publish(pullSubject, inbox.getSubject(), PULL_ONE);
      Message message = inbox.nextMessage(TIMEOUT);
      if (message == null) {
        throw new TimeoutException("a pull");
      }
      if (message.isStatusMessage()) {
        return NO_TASK;
      }
      ackSubject = message.getReplyTo();
      return Payloads.taskOf(message.getData());
    }

    @Override
    public void complete() throws InterruptedException, TimeoutException {
      Message reply = connection.request(ackSubject, ACK, TIMEOUT);
      if (reply == null || reply.isStatusMessage()) {
        throw new TimeoutException("an acknowledgement");
      }
    }
  }
}
