package io.viewq.admin.backup;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.WholeAnswer;
import io.viewq.admin.text.Json;
import io.viewq.cluster.config.Address;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutionException;
import java.util.function.IntPredicate;
import tools.jackson.core.JacksonException;

/**
 * A connection of its own for one group's copy. Only the node that froze the group has its chunks,
 * and a balancer keeps one connection at one node.
 */
public final class SourceConnection implements AutoCloseable {
  /** Enough to come upon one of some dozens of nodes behind a balancer. */
  private static final int TRIES = 200;

  private static final int PROBES = 10;

  /** A node failed. Failures of the local disk are of another type, and end the backup. */
  static final class NodeFailure extends Exception {
    private static final long serialVersionUID = 1;

    private final boolean isAbsence;

    NodeFailure(String why) {
      this(why, /* isAbsence= */ false);
    }

    private NodeFailure(String why, boolean isAbsence) {
      super(why);
      this.isAbsence = isAbsence;
    }

    /** Whether the node gave no answer, as against one that concerns this group. */
    boolean isAbsence() {
      return isAbsence;
    }
  }

  private final Address address;
  private final Credentials credentials;
  private final Duration silence;
  private HttpClient http;

  public SourceConnection(Address address, Credentials credentials, Duration silence) {
    this.address = address;
    this.credentials = credentials;
    this.silence = silence;
    this.http = credentials.httpClient();
  }

  /** Asks again on new connections while the status may mean that another node has answered. */
  HttpResponse<byte[]> post(String path, String body, IntPredicate isOfWrongNode)
      throws InterruptedException, NodeFailure {
    HttpRequest.Builder request =
        credentials
            .request(address, path)
            .header("Content-Type", "application/json")
            .header("User-Agent", "viewq/" + Program.CURRENT.version())
            .POST(BodyPublishers.ofString(body));
    Instant deadline = Instant.now().plus(silence);
    HttpResponse<byte[]> response = send(request);
    for (int tries = 1;
        tries < TRIES
            && isOfWrongNode.test(response.statusCode())
            && Instant.now().isBefore(deadline);
        tries++) {
      reconnect();
      response = send(request);
    }
    if (response.statusCode() == 200) {
      return response;
    }
    String why = Json.MAPPER.readTree(response.body()).at("/error/message").asString("");
    if (response.statusCode() == 401 || response.statusCode() == 403) {
      throw new CommandException(ExitCode.DENIED, why);
    }
    throw new NodeFailure(why);
  }

  /** Whether any of a few connections leads to another node than that. */
  public boolean leadsBeyond(NodeId node) throws InterruptedException {
    for (int tries = 0; tries < PROBES; tries++) {
      try {
        byte[] page = send(credentials.request(address, "/v1/cluster")).body();
        if (!Json.MAPPER
            .readTree(page)
            .path("node")
            .asString(node.toString())
            .equals(node.toString())) {
          return true;
        }
      } catch (NodeFailure | JacksonException _) {
        // The copy says what is wrong, if that lasts.
      }
      reconnect();
    }
    return false;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private void reconnect() {
    http.shutdownNow();
    http = credentials.httpClient();
  }

  private HttpResponse<byte[]> send(HttpRequest.Builder request)
      throws InterruptedException, NodeFailure {
    try {
      return WholeAnswer.to(request.timeout(silence).build(), http).get();
    } catch (ExecutionException e) {
      throw new NodeFailure(
          e.getCause() instanceof HttpTimeoutException ? "It is silent." : "It cannot be reached.",
          /* isAbsence= */ true);
    }
  }
}
