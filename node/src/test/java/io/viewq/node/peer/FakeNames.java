package io.viewq.node.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewq.protocol.AddressBook;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A name server for tests. Its books' clocks race, so that they never pause between look-ups. */
final class FakeNames {
  private final Map<String, InetAddress[]> records = new ConcurrentHashMap<>();
  private volatile boolean hangs;

  void put(String host, String... addresses) {
    records.put(host, Stream.of(addresses).map(InetAddress::ofLiteral).toArray(InetAddress[]::new));
  }

  void fail(boolean byHanging) {
    hangs = byHanging;
    records.clear();
  }

  AddressBook newBook() {
    AtomicLong nanos = new AtomicLong();
    return new AddressBook(this::resolve, this::run, () -> nanos.addAndGet(SECONDS.toNanos(1)));
  }

  private InetAddress[] resolve(String host) throws UnknownHostException {
    InetAddress[] addresses = records.get(host);
    if (addresses == null) {
      throw new UnknownHostException(host);
    }
    return addresses;
  }

  private void run(Runnable lookUp) {
    if (!hangs) {
      lookUp.run();
    }
  }
}
