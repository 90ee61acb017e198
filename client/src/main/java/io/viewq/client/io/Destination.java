package io.viewq.client.io;

import io.viewq.protocol.AddressBook;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses among a host's addresses for one connection, on that connection's loop. */
final class Destination {
  /** A new answer is worth a short wait, since the last address may now be another node's. */
  private static final long FRESH_ANSWER_MILLIS = 100;

  final String host;
  final int port;
  private final EventLoop loop;
  private final AddressBook book;
  private final Set<InetAddress> failed = new HashSet<>();
  private @Nullable InetAddress chosen;
  private boolean isFound;
  private boolean isReached;

  Destination(EventLoop loop, AddressBook book, String host, int port) {
    this.loop = loop;
    this.book = book;
    this.host = host;
    this.port = port;
  }

  /** Runs the task once: when the look-up has ended, or sooner if an older answer will do. */
  void find(Runnable task) {
    Runnable once =
        () -> {
          if (!isFound) {
            isFound = true;
            task.run();
          }
        };
    afterLookUp(once);
    if (hasOther()) {
      loop.schedule(EventLoop.now() + FRESH_ANSWER_MILLIS, once);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It never fails.
  void afterLookUp(Runnable task) {
    book.refresh(host).thenRun(() -> loop.execute(task));
  }

  /** Whether there is an address, besides the one being tried, that has not failed. */
  boolean hasOther() {
    return other().isPresent();
  }

  /** Turns to another address. */
  InetSocketAddress next() throws UnknownHostException {
    InetAddress next = other().orElseThrow(() -> new UnknownHostException("unknown host"));
    if (chosen != null) {
      book.missed(host, chosen);
    }
    chosen = next;
    return new InetSocketAddress(next, port);
  }

  /** Notes that the other end has answered. */
  void reached() {
    if (chosen != null && !isReached) {
      isReached = true;
      book.reached(host, chosen);
    }
  }

  /** Rules out the present address, unless it has answered. Later connections try it last. */
  void giveUp() {
    if (chosen != null && !isReached && failed.add(chosen)) {
      book.missed(host, chosen);
    }
  }

  /** Has later connections try the present address last, even if it has answered. */
  void shun() {
    if (chosen != null) {
      book.missed(host, chosen);
    }
  }

  /** Returns the address that was tried last, if any was. */
  @Nullable InetAddress address() {
    return chosen;
  }

  int addressCount() {
    return book.inOrder(host).size();
  }

  private Optional<InetAddress> other() {
    return book.inOrder(host).stream()
        .filter(address -> !address.equals(chosen) && !failed.contains(address))
        .findFirst();
  }
}
