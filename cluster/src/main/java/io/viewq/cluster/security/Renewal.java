package io.viewq.cluster.security;

import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches a node's certificate, key and authority, and takes up new ones without a restart. It also
 * changes the keys of TLS tickets.
 */
public final class Renewal {
  public static final int PERIOD_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(Renewal.class);

  private final NodeConfig node;
  private final Path home;
  private final Path authority;
  private final Path chain;
  private final Path key;
  private final Tls tls;
  private final TicketSecrets tickets;
  private List<String> judged;
  private List<String> lastSeen;
  private boolean mayYetFit;
  private volatile Instant expiry;

  /**
   * Loads the files in the node's directory.
   *
   * @param pause lets time pass, to see whether unfit files are in the middle of being replaced
   * @throws ConfigException unless its peers would accept it with them
   */
  Renewal(Path home, Path state, NodeConfig node, Runnable pause) throws IOException {
    this.node = node;
    this.home = home;
    authority = home.resolve(ClusterDirectory.AUTHORITY_FILE);
    chain = home.resolve(NodeSecurity.CHAIN_FILE);
    key = home.resolve(NodeSecurity.KEY_FILE);
    judged = digests();
    tls = loadFirst(pause);
    tickets = new TicketSecrets(state, InstantSource.system());
    tls.useTicketSecrets(tickets.current());
    lastSeen = judged;
    expiry = readExpiry();
  }

  private Tls loadFirst(Runnable pause) throws IOException {
    while (true) {
      try {
        return Tls.load(node, authority, chain, key, InstantSource.system());
      } catch (ConfigException e) {
        pause.run();
        List<String> seen = digests();
        if (seen.equals(judged)) {
          throw e;
        }
        judged = seen;
      }
    }
  }

  Tls tls() {
    return tls;
  }

  /** Returns when the certificate in use ends, or one that it rests on. For any thread. */
  public Instant expiry() {
    return expiry;
  }

  /**
   * Takes up files that have changed and then stayed the same since the last call, as they are not
   * replaced in one step. Unfit ones are passed over, and tried again if time may mend them, as it
   * does a certificate from an authority whose clock is ahead. It blocks.
   */
  public void check() {
    List<String> seen = digests();
    boolean isNew = !seen.equals(judged);
    if (seen.equals(lastSeen) && (isNew || mayYetFit)) {
      judged = seen;
      try {
        Instant renewedExpiry = readExpiry();
        tls.replaceWith(Tls.load(node, authority, chain, key, InstantSource.system()));
        tls.useTicketSecrets(tickets.current());
        expiry = renewedExpiry;
        mayYetFit = false;
        LOG.info("new connections use the renewed certificate, which lasts until {}", expiry);
      } catch (ConfigException | IOException e) {
        mayYetFit = !(e instanceof ConfigException unfit) || unfit.mayPass();
        if (isNew) {
          LOG.error("keeping the old certificate, but a restart would fail: {}", e.getMessage());
        }
      }
    }
    lastSeen = seen;
    if (tickets.rotate()) {
      tls.useTicketSecrets(tickets.current());
    }
    tickets.save();
  }

  private Instant readExpiry() throws IOException {
    return SecureDirectory.expiryIn(home);
  }

  private List<String> digests() {
    return Stream.of(authority, chain, key).map(Renewal::digest).toList();
  }

  private static String digest(Path file) {
    try {
      return HexFormat.of()
          .formatHex(Sha256.of(Files.readString(file, StandardCharsets.ISO_8859_1)));
    } catch (IOException _) {
      return ""; // Loading it says what is wrong.
    }
  }
}
