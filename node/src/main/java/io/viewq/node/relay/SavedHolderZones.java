package io.viewq.node.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.storage.WholeFile;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on disk what {@link OtherSites} knows of this node's holders, whose leases outlast a
 * restart. Each line is a zone, or a group's number behind a mark that no zone's name has. For one
 * thread.
 */
public final class SavedHolderZones {
  public static final int PERIOD_MILLIS = 200;

  private static final Logger LOG = LoggerFactory.getLogger(SavedHolderZones.class);
  private static final String GROUP_MARK = "group ";

  private final OtherSites sites;
  private final WholeFile file;
  private int savedCount;
  private boolean isFailing;

  SavedHolderZones(OtherSites sites, WholeFile file) {
    this.sites = sites;
    this.file = file;
    try {
      file.read().ifPresent(bytes -> new String(bytes, UTF_8).lines().forEach(this::restore));
    } catch (IOException e) {
      LOG.warn("cannot read in which zones this node's clients hold tasks: {}", e.toString());
    }
    savedCount = count();
  }

  /** Writes the file if a zone has been added, which blocks. */
  public void update() {
    int count = count();
    if (count == savedCount) {
      return;
    }
    List<String> lines =
        Stream.concat(
                sites.usedZones().stream(),
                sites.groupsOfFurtherZones().stream().map(group -> GROUP_MARK + group))
            .toList();
    try {
      file.write(String.join("\n", lines).getBytes(UTF_8));
      savedCount = count;
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.warn("cannot save in which zones this node's clients hold tasks: {}", e.toString());
      }
      isFailing = true;
    }
  }

  private int count() {
    return sites.usedZones().size() + sites.groupsOfFurtherZones().size();
  }

  private void restore(String line) {
    if (line.matches(GROUP_MARK + "[0-9]{1,9}")) {
      sites.noteGroup(Integer.parseInt(line.substring(GROUP_MARK.length())));
    } else {
      sites.noteZone(line);
    }
  }
}
