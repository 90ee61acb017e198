package io.viewq.cluster.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import io.viewq.cluster.config.DraftFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The secrets behind a node's TLS tickets, with which clients resume their sessions. They are kept
 * in a file, since a restart is when the most clients return. Each is random, seals one day's
 * tickets and is erased a day later, so a stolen disk opens no older session. For one thread.
 */
final class TicketSecrets {
  static final String FILE = "tickets.key";

  private static final Logger LOG = LoggerFactory.getLogger(TicketSecrets.class);
  private static final int SECRET_BYTES = 32;
  private static final Pattern LINE = Pattern.compile("(?m)^([0-9]{1,9}) ([0-9a-f]{64})$");

  private final Path file;
  private final InstantSource clock;
  private final NavigableMap<Long, String> byDay = new TreeMap<>();
  private boolean isSaved = true;

  /** Reads the file in the node's directory, and writes nothing yet. */
  TicketSecrets(Path home, InstantSource clock) {
    this.file = home.resolve(FILE);
    this.clock = clock;
    try {
      LINE.matcher(Files.readString(file, ISO_8859_1))
          .results()
          .forEach(line -> byDay.put(Long.parseLong(line.group(1)), line.group(2)));
    } catch (IOException _) {
      // There is none at the first start. Without it, clients make full handshakes.
    }
    rotate();
  }

  /** Returns today's secret, and then yesterday's if there is one. */
  List<String> current() {
    return List.copyOf(byDay.descendingMap().values());
  }

  /** Makes a secret if the day is new, drops the outdated ones, and says whether it did either. */
  boolean rotate() {
    long today = LocalDate.ofInstant(clock.instant(), ZoneOffset.UTC).toEpochDay();
    boolean hasChanged = byDay.keySet().removeIf(day -> day != today && day != today - 1);
    if (!byDay.containsKey(today)) {
      byte[] secret = new byte[SECRET_BYTES];
      new SecureRandom().nextBytes(secret);
      byDay.put(today, HexFormat.of().formatHex(secret));
      hasChanged = true;
    }
    isSaved &= !hasChanged;
    return hasChanged;
  }

  /** Tries once after each change. It blocks. */
  void save() {
    if (isSaved) {
      return;
    }
    isSaved = true;
    String text =
        byDay.entrySet().stream()
            .map(secret -> secret.getKey() + " " + secret.getValue() + "\n")
            .collect(joining());
    try (DraftFile draft = DraftFile.ofSecret(file, text)) {
      draft.replace();
    } catch (IOException e) {
      LOG.warn(
          "cannot write {}, so clients will make full handshakes after a restart: {}",
          file,
          e.toString());
    }
  }
}
