package io.viewq.storage.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.storage.disk.Checksums;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file that says whose a data directory is. It is text, for operators. Every format keeps the
 * first line and the closing checksum, so that an unknown format is never mistaken for damage.
 *
 * @param incarnation {@link Incarnation#NONE} while the directory's contents are being created
 */
public record DiskIdentity(Owner owner, Incarnation incarnation) {
  public static final String FILE = "identity";
  public static final String DRAFT_FILE = "identity.new";

  private static final int VERSION = 1;
  private static final Pattern ENVELOPE =
      Pattern.compile(
          "(viewq data format (\\d{1,9})\n(.*))checksum (\\p{XDigit}{8})\n", Pattern.DOTALL);
  private static final Pattern FIELDS =
      Pattern.compile(
          "cluster (.*)\nnode (\\d+)\ndisk (\\p{XDigit}{16})\nstart (\\p{XDigit}{16})\n",
          Pattern.DOTALL);

  /**
   * Returns nothing if the file is missing or damaged.
   *
   * @throws RefusedException if it is in an unknown format
   */
  public static Optional<DiskIdentity> read(Disk disk) throws IOException {
    if (!disk.exists(FILE)) {
      return Optional.empty();
    }
    try (DiskFile file = disk.open(FILE)) {
      return parse(new String(file.readAll(), UTF_8));
    }
  }

  private static Optional<DiskIdentity> parse(String text) throws RefusedException {
    Matcher envelope = ENVELOPE.matcher(text);
    if (!envelope.matches() || !checksum(envelope.group(1)).equals(envelope.group(4))) {
      return Optional.empty();
    }
    int version = Integer.parseInt(envelope.group(2));
    if (version != VERSION) {
      throw RefusedException.unknownFormat("the data directory", version, VERSION);
    }
    Matcher fields = FIELDS.matcher(envelope.group(3));
    if (!fields.matches()) {
      throw RefusedException.newerFormat("the data directory's identity has unknown fields");
    }
    Owner owner = new Owner(fields.group(1), new NodeId(Integer.parseInt(fields.group(2))));
    return Optional.of(
        new DiskIdentity(
            owner,
            new Incarnation(
                HexFormat.fromHexDigitsToLong(fields.group(3)),
                HexFormat.fromHexDigitsToLong(fields.group(4)))));
  }

  /** Replaces the file, atomically and durably. */
  public void write(Disk disk) throws IOException {
    String text =
        String.format(
            Locale.ROOT,
            "viewq data format %d\ncluster %s\nnode %d\ndisk %016x\nstart %016x\n",
            VERSION,
            owner.clusterId(),
            owner.node().number(),
            incarnation.disk(),
            incarnation.start());
    disk.replace(FILE, DRAFT_FILE, UTF_8.encode(text + "checksum " + checksum(text) + "\n"));
  }

  private static String checksum(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return HexFormat.of().toHexDigits(Checksums.crc(bytes, 0, bytes.length));
  }
}
