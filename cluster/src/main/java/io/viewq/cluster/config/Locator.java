package io.viewq.cluster.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.protocol.AddressBook;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Says which IP address to dial for another node, and is told how that went. For any thread. */
public record Locator(AddressBook book) {
  public static final Locator SHARED = new Locator(AddressBook.SHARED);

  /**
   * Completes on any thread. It waits for the name server only if no address is known, and then
   * briefly. An address that is out of date costs one failed attempt, which callers repeat anyway.
   */
  public CompletableFuture<Optional<InetAddress>> locate(Address node) {
    Optional<InetAddress> literal = node.ip();
    if (literal.isPresent()) {
      return CompletableFuture.completedFuture(literal);
    }
    CompletableFuture<Void> lookUp = book.refresh(node.host());
    Optional<InetAddress> known = book.best(node.host());
    return known.isPresent()
        ? CompletableFuture.completedFuture(known)
        : lookUp
            .completeOnTimeout(null, AddressBook.PATIENCE_MILLIS, MILLISECONDS)
            .thenApply(_ -> book.best(node.host()));
  }

  public void missed(Address node, InetAddress ip) {
    book.missed(node.host(), ip);
  }

  public void reached(Address node, InetAddress ip) {
    book.reached(node.host(), ip);
  }

  /** Notes where a peer that has proved who it is called from. */
  public void calledFrom(Address node, InetAddress ip) {
    book.addFallback(node.host(), ip);
  }

  /** Whether the node's host is that place, or a name for which the name server gives it. */
  public boolean leadsTo(Address node, SocketAddress place) {
    return place instanceof InetSocketAddress socket
        && node.ip()
            .map(socket.getAddress()::equals)
            .orElseGet(
                () ->
                    !isUnconfirmed(node)
                        && book.inOrder(node.host()).contains(socket.getAddress()));
  }

  public boolean isMain(Address node, InetAddress ip) {
    return node.ip().isPresent() || book.isMain(node.host(), ip);
  }

  /** Whether the node's host is a name for which the name server gives no answer at present. */
  public boolean isUnconfirmed(Address node) {
    return book.isFailing(node.host());
  }
}
