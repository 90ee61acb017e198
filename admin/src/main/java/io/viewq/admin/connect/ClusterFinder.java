package io.viewq.admin.connect;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.client.AccessException;
import io.viewq.client.NoAnswerException;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.protocol.wire.ClusterMap;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Makes the first call to a cluster, and says what to check if that fails. */
public final class ClusterFinder {
  /** The environment variable that lists a cluster's nodes. */
  public static final String NODES_VARIABLE = "VIEWQ_NODES";

  private static final Duration FIRST_ANSWER = Duration.ofSeconds(3);

  private ClusterFinder() {}

  /** Returns the first contact with any of the nodes. */
  public static Contact contact(List<String> nodes, Credentials credentials) {
    return explaining(() -> Contact.with(nodes, credentials, FIRST_ANSWER));
  }

  /** Like {@link #contact}, but fails over a refused token only if no node takes it. */
  public static Contact contactPastRefusals(List<String> nodes, Credentials credentials) {
    return explaining(() -> Contact.pastRefusals(nodes, credentials, FIRST_ANSWER));
  }

  /** Ends a contact that was made with these nodes, and finds the newest map of its cluster. */
  public static Reached reach(
      Contact contact, List<String> nodes, Credentials given, Consumer<String> warn)
      throws InterruptedException {
    contact.client().close();
    Credentials credentials = given.forCluster(contact.map().getClusterId());
    try (Tunnel tunnel = new Tunnel(nodes, contact.map(), credentials)) {
      ClusterMap newest = NewestMap.from(contact.map(), credentials, warn);
      // Any other node has answered at its own address.
      boolean isFirst = newest.getNode() == contact.map().getNode();
      return new Reached(newest, credentials, isFirst ? tunnel.entrance() : Optional.empty());
    }
  }

  /** Asks the nodes of a map for the present one. */
  public static ClusterMap mapAfter(ClusterMap older, Credentials credentials)
      throws InterruptedException {
    List<String> nodes =
        older.getNodesList().stream()
            .map(node -> new Address(node.getHost(), node.getPort()).toString())
            .toList();
    Contact contact = contact(nodes, credentials);
    contact.client().close();
    return NewestMap.from(contact.map(), credentials, _ -> {});
  }

  /** Returns the cluster's map, or fails soon if no node answers. */
  public static ClusterMap mapOf(ViewqClient client) {
    return explaining(
        () -> OwnDelay.allowedFor(() -> client.describeCluster().deadline(FIRST_ANSWER).run()));
  }

  private static <T> T explaining(Supplier<T> firstCall) {
    try {
      return firstCall.get();
    } catch (AccessException e) {
      throw new CommandException(
          ExitCode.DENIED, e.getMessage() + " See --cluster, --ca and --token-file.");
    } catch (NoAnswerException e) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          e.getMessage()
              + ". Check that these nodes run, with HTTP on these ports, and that each next port can be reached too. Name others with --nodes, --cluster or "
              + NODES_VARIABLE
              + ", or start a cluster with 'viewq up'.");
    }
  }
}
