package io.viewq.state.levels;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/**
 * A version of viewq, and the levels at which it can work. A <em>level</em> stands for all the
 * formats and verbs that nodes may send and store. A release uses only those of the cluster's
 * level, so it can run beside any other that has that level too.
 */
public record Program(String version, int lowestLevel, int highestLevel) {
  /** The level of release 0.3.0, and of all stored data that names none. */
  public static final int FIRST_LEVEL = 1;

  /** The one that is running. */
  public static final Program CURRENT = readCurrent();

  public boolean sharesALevelWith(Program other) {
    return Math.max(lowestLevel, other.lowestLevel) <= Math.min(highestLevel, other.highestLevel);
  }

  /** Throws {@link LevelException} if the cluster's level is one that only later releases have. */
  public void requireKnown(int level) {
    if (level > highestLevel) {
      throw new LevelException(whyTooOldFor(level), /* isProgramTooOld= */ true);
    }
  }

  public String whyTooOldFor(int level) {
    return "the cluster's nodes have been upgraded to level %s, and this is viewq %s, whose highest is %s. Use the version that they run; nothing is lost"
        .formatted(level, version, highestLevel);
  }

  /** Like {@link #requireKnown}, but also throws for a level that this release has dropped. */
  public void requireSupported(int level) {
    requireKnown(level);
    if (level < lowestLevel) {
      throw new LevelException(
          "the cluster is at level %s, and this is viewq %s, which needs level %s. Upgrade one release at a time, with 'viewq cluster upgrade' after each; nothing is lost"
              .formatted(level, version, lowestLevel),
          /* isProgramTooOld= */ false);
    }
  }

  private static Program readCurrent() {
    Properties built = new Properties();
    try (InputStream in = Program.class.getResourceAsStream("program.properties")) {
      built.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Program(
        requireNonNull(built.getProperty("version")),
        Integer.parseInt(built.getProperty("lowest_level")),
        Integer.parseInt(built.getProperty("highest_level")));
  }
}
