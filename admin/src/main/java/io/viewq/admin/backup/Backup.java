package io.viewq.admin.backup;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Terminal;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Durations;
import io.viewq.cluster.config.FirstSites;
import io.viewq.node.backup.BackupSource;
import io.viewq.node.backup.Parallel;
import io.viewq.state.levels.Program;
import io.viewq.storage.store.SnapshotCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;

/**
 * A backup on disk. Nothing of it is used before its checksum has been checked.
 *
 * @param keepEvents its cluster's setting. If the manifest lacks that, it is zero, unless {@link
 *     #check} has found events that the default would delete
 */
public record Backup(Path directory, Sums sums, Manifest manifest, Duration keepEvents)
    implements BackupSource {
  /**
   * What commands say of a backup.
   *
   * @param site the only one that was asked for, or empty
   * @param missing what it lacks of that which was asked for
   * @param olderSites see {@link Manifest#olderSites}
   */
  public record Summary(
      String clusterId,
      Instant takenAt,
      int groups,
      long bytes,
      String initOptions,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String site,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Gap> missing,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Instant> olderSites) {
    /** A keeper that cannot know the age of its copy gives one of decades. */
    private static final Instant UNKNOWN_BEFORE = Instant.parse("2020-01-01T00:00:00Z");

    public String inWords() {
      return Terminal.escape(
          String.format(
              Locale.ROOT,
              "%scluster %s as of %s, %d groups, %,.1f MiB%s%s",
              site.isEmpty() ? "" : "only the site " + site + " of ",
              clusterId,
              takenAt,
              groups,
              bytes / 1_048_576.0,
              missing.isEmpty() ? "" : ", WITHOUT " + Gap.describe(missing),
              olderSites.isEmpty() ? "" : ", BUT " + describe(olderSites) + ", from a standby"));
    }

    /** Returns the sites that were older than that when the backup began. */
    public Map<String, Instant> sitesOlderThan(Duration age) {
      Map<String, Instant> old = new TreeMap<>(olderSites);
      old.values().removeIf(date -> Duration.between(date, takenAt).compareTo(age) <= 0);
      return old;
    }

    public static String describe(Map<String, Instant> dates) {
      return dates.entrySet().stream()
          .map(
              it ->
                  (it.getKey().equals(FirstSites.NO_SITE) ? "some shared zones" : it.getKey())
                      + (it.getValue().isBefore(UNKNOWN_BEFORE)
                          ? " of unknown age"
                          : " as of " + it.getValue()))
          .collect(joining(" and "));
    }
  }

  public static Backup open(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw CommandException.usage(
          directory + " is not a directory; name one that 'viewq backup' wrote");
    }
    Sums sums = new Sums(directory);
    sums.check(Manifest.FILE);
    Manifest manifest = Manifest.read(directory);
    return new Backup(directory, sums, manifest, Duration.ofMillis(manifest.keepEventsMs()));
  }

  /**
   * Throws unless the backup has all that is wanted, but for what the operator does without.
   *
   * @param site empty for the whole cluster
   * @param code for a backup that has gaps in it
   */
  public void requireWhole(String site, List<String> waivedSites, ExitCode code) {
    List<Gap> gaps = manifest.gapsIn(site);
    // A site's backup by 0.5.0 also has any guest that served there.
    boolean hasAllOfSite = !site.isEmpty() && manifest.knows(site) && gaps.isEmpty();
    if (!manifest.site().isEmpty() && !manifest.site().equals(site) && !hasAllOfSite) {
      throw CommandException.usage(
          "the backup in %s is only of the site %s. To restore that, give '--site %2$s'"
              .formatted(directory, manifest.site()));
    } else if (!site.isEmpty()
        && (!manifest.knows(site) || manifest.removedSites().contains(site))) {
      throw CommandException.usage("the backup in %s has no site %s".formatted(directory, site));
    }
    if (!gaps.stream().map(Gap::word).allMatch(waivedSites::contains)) {
      throw new CommandException(
          code,
          "the backup in %s is not whole: it lacks %s. Use another, or give '--without-sites=%s' to do without what it lacks"
              .formatted(
                  directory,
                  Gap.describe(gaps),
                  gaps.stream().map(Gap::word).collect(joining(","))));
    }
  }

  /** Finds damage in those groups' files, before anything is written. */
  public void checkFilesOf(List<Integer> groups) throws IOException, InterruptedException {
    Program.CURRENT.requireKnown(manifest.level());
    Parallel.map(groups, group -> checkedInside(group, frozen(group).chunkCheck(_ -> {})));
  }

  /**
   * Finds damage anywhere, and any site that is missing unnoted, before anything is written.
   *
   * @param waivedSites those that the operator does without
   * @return the backup, with what its rows have told
   */
  public Backup check(List<String> waivedSites) throws IOException, InterruptedException {
    Program.CURRENT.requireKnown(manifest.level());
    LongAccumulator keptMillis = new LongAccumulator(Math::max, 0);
    Set<String> missing = new ConcurrentSkipListSet<>();
    Parallel.map(
        manifest.groups().stream().map(BackupPoint::group).toList(),
        group ->
            checkedInside(group, frozen(group).chunkCheck(missing::add, keptMillis::accumulate)));
    missing.removeIf(site -> manifest.accountsFor(site) || waivedSites.contains(site));
    if (!missing.isEmpty() && manifest.site().isEmpty()) {
      throw new IOException(
          "the backup in %s lacks the site %s, to which its groups had given zones. Unless the site was still being added at %s, its tasks are missing. Use another backup, or give '--without-sites %s' to do without them"
              .formatted(
                  directory,
                  String.join(" and ", missing),
                  manifest.takenAt(),
                  String.join(",", missing)));
    }
    // Events may outlast their time by a moment, so only whole hours count.
    Duration kept = Duration.ofMillis(keptMillis.get()).truncatedTo(ChronoUnit.HOURS);
    return keepEvents.isZero()
            && kept.compareTo(Durations.parse(ClusterConfig.DEFAULT_KEEP_EVENTS)) > 0
        ? new Backup(directory, sums, manifest, kept.plusHours(1))
        : this;
  }

  /** Asks for the settings that the manifest lacks, if any. */
  public Optional<String> question() {
    return manifest.keepEventsMs() > 0
        ? Optional.empty()
        : Optional.of(
            "This backup does not record --keep-events or --retry-window. If its cluster had its own, give them to 'viewq init' too.");
  }

  @Override
  public Instant dateOf(int group) {
    return manifest.olderGroups().getOrDefault(group, manifest.takenAt());
  }

  @Override
  public int tokenKey() {
    return manifest.tokenKey();
  }

  @Override
  public List<BackupPoint> groups() {
    return manifest.groups();
  }

  @Override
  public BackupPoint frozen(int group) {
    return manifest.group(group).orElseThrow();
  }

  @Override
  public void read(int group, Consumer<byte[]> chunks) throws IOException {
    GroupFile.read(checked(group), chunks);
  }

  /** Speaks of the only site that it is of, or else of the whole cluster. */
  public Summary summary() throws IOException {
    return summaryOf("");
  }

  /** Leaves out other sites' dates, unless the name is empty. */
  public Summary summaryOf(String site) throws IOException {
    Map<String, Instant> olderSites = new TreeMap<>(manifest.olderSites());
    olderSites.keySet().removeIf(name -> !site.isEmpty() && !name.equals(site));
    return new Summary(
        manifest.clusterId(),
        manifest.takenAt(),
        manifest.groups().size(),
        sums.bytes(),
        initOptions(),
        manifest.site(),
        manifest.gapsIn(site.isEmpty() || manifest.site().isEmpty() ? manifest.site() : site),
        olderSites);
  }

  public String initOptions() {
    return manifest.initOptions(directory, keepEvents);
  }

  /** An earlier release summed up whatever it had been sent, damaged or not. */
  private Path checkedInside(int group, SnapshotCheck chunks) throws IOException {
    Path file = checked(group);

    try {
      GroupFile.read(file, chunks::add);
      chunks.end();
    } catch (IllegalArgumentException e) {
      throw new IOException("%s is damaged: %s".formatted(file, e.getMessage()), e);
    }
    return file;
  }

  private Path checked(int group) throws IOException {
    return sums.check(GroupFile.nameOf(group));
  }
}
