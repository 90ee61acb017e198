package io.viewq.bench.wide;

import io.viewq.admin.connect.Credentials;
import io.viewq.client.ViewqException;
import io.viewq.cluster.config.Address;
import io.viewq.lab.traffic.HttpReplies;
import io.viewq.lab.traffic.HttpRequests;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A way into a cluster. It sends one request, and waits for the answer. */
interface Door {
  enum Kind {
    JAVA,
    HTTP,
    CLI
  }

  Reply call(Request request) throws IOException, InterruptedException;

  default boolean offers(Request request) {
    return true;
  }

  static Door of(Kind kind, Site site) {
    return switch (kind) {
      case JAVA ->
          request ->
              site.client()
                  .call(request)
                  .deadline(Site.PATIENCE)
                  .start()
                  .exceptionally(refusal -> ((ViewqException) refusal).reply())
                  .join();
      case HTTP -> http(site);
      case CLI -> new CommandDoor(site);
    };
  }

  /** Takes the nodes in turn, as a load balancer would, and never retries. */
  private static Door http(Site site) {
    Credentials credentials = site.cluster().credentials();
    AtomicInteger turn = new AtomicInteger();
    return request -> {
      List<Address> nodes = site.cluster().addresses();
      Address node = nodes.get(turn.getAndIncrement() % nodes.size());
      HttpRequest.Builder spelled = HttpRequests.of(request, credentials.scheme(), node);
      HttpResponse<String> response =
          site.http()
              .send(
                  credentials.authorize(spelled).timeout(Site.PATIENCE).build(),
                  HttpResponse.BodyHandlers.ofString());
      return HttpReplies.of(request, response.statusCode(), response.body());
    };
  }
}
