package io.viewq.lab.traffic;

import static io.viewq.protocol.wire.ErrorCode.NO_QUORUM;
import static io.viewq.protocol.wire.ErrorCode.OUTCOME_UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.WholeAnswer;
import io.viewq.client.IoThreads;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.cluster.config.Address;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.lab.history.Recorder;
import io.viewq.protocol.Replies;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** The only way to the cluster's zones, so that nothing goes unrecorded. */
final class Wire implements AutoCloseable {
  /** Longer than a node takes to refuse for lack of a quorum, so that refusals are heard. */
  static final Duration PATIENCE = Duration.ofSeconds(3);

  static final Duration FOR_EVER = Duration.ofDays(1);

  private static final Duration PAUSE = Duration.ofMillis(60);
  private static final Reply NO_ANSWER = Replies.failure(OUTCOME_UNKNOWN, "no answer");

  private final List<Address> nodes;
  private final Recorder recorder;
  private final Credentials credentials;
  private final HttpClient http;
  private final IoThreads threads = new IoThreads(2);
  private final List<ViewqClient> clients = new CopyOnWriteArrayList<>();

  Wire(List<Address> nodes, Credentials credentials, Recorder recorder) {
    this.nodes = nodes;
    this.credentials = credentials;
    this.http = credentials.httpClient();
    this.recorder = recorder;
  }

  int nodes() {
    return nodes.size();
  }

  ViewqClient newClient() {
    ViewqClient client =
        credentials
            .javaClient(nodes.stream().map(Address::toString).toList())
            .threads(threads)
            .build();
    clients.add(client);
    return client;
  }

  /** Starts a call of the Java client. The future never fails. */
  CompletableFuture<Exchange> call(ViewqClient client, Request request, Duration deadline) {
    long sentNanos = recorder.nowNanos();
    return client
        .call(request)
        .deadline(deadline)
        .start()
        .exceptionally(failure -> ((ViewqException) failure).reply())
        .thenApply(reply -> record(Exchange.JAVA_CLIENT, sentNanos, request, reply));
  }

  /** Sends one copy over HTTP. */
  Exchange send(int node, Request request, Duration patience) throws InterruptedException {
    long sentNanos = recorder.nowNanos();
    try {
      HttpResponse<byte[]> response =
          WholeAnswer.await(
              credentials
                  .authorize(HttpRequests.of(request, credentials.scheme(), nodes.get(node - 1)))
                  .timeout(patience)
                  .build(),
              http);
      Reply reply =
          HttpReplies.of(request, response.statusCode(), new String(response.body(), UTF_8));
      return record(node, sentNanos, request, reply);
    } catch (ConnectException _) {
      return record(node, sentNanos, request, Replies.failure(NO_QUORUM, "could not connect"));
    } catch (IOException _) {
      return record(node, sentNanos, request, NO_ANSWER);
    } catch (InterruptedException e) {
      record(node, sentNanos, request, NO_ANSWER);
      throw e;
    }
  }

  /** Sends copies over HTTP, to the given node and then to others, until one is answered. */
  Exchange insist(int firstNode, Request request) throws InterruptedException {
    Duration patience = PATIENCE.plusMillis(Requests.waitMillis(request));
    for (int node = firstNode; ; node = node % nodes.size() + 1) {
      Exchange exchange = send(node, request, patience);
      if (exchange.isAnswered()) {
        return exchange;
      }
      Thread.sleep(PAUSE);
    }
  }

  /** Returns the answer from that client, or if there is none over HTTP. */
  Exchange ask(@Nullable ViewqClient client, int firstNode, Request request)
      throws InterruptedException {
    return client == null ? insist(firstNode, request) : await(call(client, request, FOR_EVER));
  }

  static Exchange await(CompletableFuture<Exchange> answer) throws InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    }
  }

  private Exchange record(int node, long sentNanos, Request request, Reply reply) {
    Exchange exchange = new Exchange(node, sentNanos, recorder.nowNanos(), request, reply);
    recorder.add(exchange);
    return exchange;
  }

  static Request resolving(Request operation) {
    Write write = operation.getWrite();
    return operation.toBuilder()
        .setResolve(Resolve.newBuilder().setSession(write.getSession()).setSeq(write.getSeq()))
        .build();
  }

  @Override
  public void close() {
    clients.forEach(ViewqClient::close);
    threads.close();
    http.shutdownNow();
  }
}
