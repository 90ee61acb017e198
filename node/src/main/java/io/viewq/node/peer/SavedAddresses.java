package io.viewq.node.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.netty.util.NetUtil;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.AddressBook;
import io.viewq.storage.WholeFile;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps on disk where the nodes' host names led, so that a site whose power returns need not wait
 * for its name server. Each line has an IP address and a name. For one thread.
 */
public final class SavedAddresses {
  public static final int PERIOD_MILLIS = 1_000;

  /** A thousand nodes that start together must not ask for a million names at once. */
  private static final int LOOKUPS_PER_PERIOD = 8;

  private final AddressBook book;
  private final WholeFile file;
  private final Supplier<Topology> map;
  private final RefusalLog refusalLog = new RefusalLog();
  private String saved = "";

  /** Gives the book what the file holds. The node can do without it, so damage is passed over. */
  public SavedAddresses(AddressBook book, WholeFile file, Supplier<Topology> map) {
    this.book = book;
    this.file = file;
    this.map = map;
    try {
      saved = file.read().map(bytes -> new String(bytes, US_ASCII)).orElse("");
    } catch (IOException e) {
      refusalLog.log("cannot read the other nodes' last addresses: " + e);
    }
    saved.lines().forEach(this::restore);
  }

  /**
   * Writes the file if anything has changed, which blocks. It also looks up names that have not
   * been needed so far, since the name server may be down when they are.
   */
  public void update() {
    List<String> hosts =
        map.get().nodes().stream()
            .map(Member::address)
            .filter(address -> address.ip().isEmpty())
            .map(Address::host)
            .distinct()
            .toList();
    hosts.stream()
        .filter(host -> book.all(host).isEmpty() && !book.isFailing(host))
        .limit(LOOKUPS_PER_PERIOD)
        .forEach(book::prepare);
    String text = hosts.stream().flatMap(this::linesFor).collect(joining());
    if (!text.equals(saved)) {
      try {
        file.write(text.getBytes(US_ASCII));
        saved = text;
      } catch (IOException e) {
        refusalLog.log("cannot save the other nodes' addresses: " + e);
      }
    }
  }

  private Stream<String> linesFor(String host) {
    return book.all(host).stream()
        .map(ip -> NetUtil.toAddressString(ip) + " " + host + "\n")
        .sorted();
  }

  private void restore(String line) {
    String[] words = line.split(" ", -1);
    InetAddress ip = NetUtil.createInetAddressFromIpAddressString(words[0]);
    if (ip != null && words.length == 2) {
      book.addFallback(words[1], ip);
    }
  }
}
