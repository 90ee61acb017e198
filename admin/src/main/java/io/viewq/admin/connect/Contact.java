package io.viewq.admin.connect;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.client.AccessException;
import io.viewq.client.ViewqClient;
import io.viewq.protocol.wire.ClusterMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** A client that a node has answered, and the map that it gave. */
public record Contact(ViewqClient client, ClusterMap map) {
  /** A client tries silent nodes in turn, ever more slowly. So after this, each gets its own. */
  private static final long HEAD_START_MILLIS = 750;

  private static final int MOST_EXTRA_CLIENTS = 16;

  /** Returns the first contact with any of the nodes, or throws what a client of all does. */
  static Contact with(List<String> nodes, Credentials credentials, Duration patience) {
    return OwnDelay.allowedFor(() -> tryOnce(nodes, credentials, patience));
  }

  private static Contact tryOnce(List<String> nodes, Credentials credentials, Duration patience) {
    List<ViewqClient> clients = new ArrayList<>(List.of(credentials.javaClient(nodes).build()));
    CompletableFuture<Contact> first = new CompletableFuture<>();
    var _ =
        ask(clients.getFirst(), patience, first)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    first.completeExceptionally(failure);
                  }
                });
    try {
      if (first.copy().completeOnTimeout(null, HEAD_START_MILLIS, MILLISECONDS).join() == null) {
        for (List<String> share : sharesOf(nodes)) {
          clients.add(credentials.javaClient(share).build());
          var _ = ask(clients.getLast(), patience, first);
        }
      }
      Contact contact = first.join();
      clients.remove(contact.client());
      return contact;
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      clients.forEach(ViewqClient::close);
    }
  }

  /** Like {@link #with}, but throws one node's refusal only if no other takes the credentials. */
  static Contact pastRefusals(List<String> nodes, Credentials credentials, Duration patience) {
    try {
      return with(nodes, credentials, patience);
    } catch (AccessException refusal) {
      List<ViewqClient> clients = new ArrayList<>();
      try {
        sharesOf(nodes).forEach(share -> clients.add(credentials.javaClient(share).build()));
        CompletableFuture<Contact> first = new CompletableFuture<>();
        var _ =
            CompletableFuture.allOf(
                    clients.stream()
                        .map(client -> ask(client, patience, first))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> first.completeExceptionally(refusal));
        Contact contact = first.join();
        clients.remove(contact.client());
        return contact;
      } catch (CompletionException _) {
        throw refusal;
      } finally {
        clients.forEach(ViewqClient::close);
      }
    }
  }

  private static CompletableFuture<?> ask(
      ViewqClient client, Duration patience, CompletableFuture<Contact> first) {
    return client
        .describeCluster()
        .deadline(patience)
        .start()
        .thenAccept(map -> first.complete(new Contact(client, map)));
  }

  private static List<List<String>> sharesOf(List<String> nodes) {
    int count = nodes.size() == 1 ? 0 : Math.min(nodes.size(), MOST_EXTRA_CLIENTS);
    return IntStream.range(0, count)
        .mapToObj(i -> nodes.subList(i * nodes.size() / count, (i + 1) * nodes.size() / count))
        .toList();
  }
}
