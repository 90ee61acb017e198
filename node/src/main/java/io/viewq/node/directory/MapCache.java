package io.viewq.node.directory;

import static java.util.Comparator.comparingLong;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Adoption;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.NodeNumbers;
import io.viewq.cluster.topology.Revocations;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.cluster.topology.UnheardNodes;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import io.viewq.storage.WholeFile;
import io.viewq.storage.disk.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest map that this node has heard of, and its copy in the data directory, from which the
 * node starts whether or not the directory group is up. Any thread may {@link #get} it.
 *
 * <p>A recovered directory may have forgotten what can never be undone. {@link MapStanding} says
 * what the node then does. It keeps each such map until that is adopted or discarded.
 */
public final class MapCache implements Supplier<Topology> {
  /** How often to call {@link #renewSeed}, which tries a write that has failed again. */
  static final int RETRY_MILLIS = 1_000;

  private static final int SERVED_LEVEL = 2;

  /** Each recovery of the directory can leave one. */
  private static final int MAX_FORGOTTEN = 4;

  private static final Logger LOG = LoggerFactory.getLogger(MapCache.class);

  private final NodeId self;
  private final Optional<Address> addedAt;
  private final Program program;
  private final SeedFile seed;
  private final WholeFile file;
  private final WholeFile discardMark;
  private final OtherMaps otherMaps;

  /** The maps that it has left or been given, and of which the newest lacks something. */
  private final List<Topology> forgotten = new ArrayList<>();

  /** What an older map had revoked and the newest has not, since a recovery lost it. */
  private List<String> lostRevocations = List.of();

  private Topology seeded;
  private volatile Topology map;
  private Topology newest;

  /** The newest map, packed. */
  private Register.Content packed;

  private volatile MapStanding standing = MapStanding.FOLLOWS;
  private volatile boolean mayBeIncomplete;
  private Optional<Topology> reminder = Optional.empty();
  private boolean isDiscarded;
  private long savedVersion;
  private boolean hasComplained;
  private boolean hasSeedFailed;
  private volatile boolean isFromData;

  /** Begins with the newest of the saved maps, the seed, and what the configuration implies. */
  public MapCache(NodeConfig node, SeedFile seed, Disk data) throws IOException {
    this.self = node.self();
    this.addedAt =
        Optional.of(node.address()).filter(_ -> node.cluster().origin() instanceof Origin.Added);
    this.program = node.program();
    this.seed = seed;
    this.file = WholeFile.map(data);
    this.discardMark = WholeFile.discarded(data);
    this.otherMaps = new OtherMaps(WholeFile.otherMaps(data));
    // An added node's own list says nothing of the level, and its hellos must not claim one.
    Topology listed = Topology.of(node.cluster());
    Topology implied = listed.groups().isEmpty() ? listed : lifted(listed);
    this.seeded = seed.read().map(MapCache::lifted).filter(this::isRecentEnough).orElse(implied);
    Optional<Topology> saved = read(file).map(MapCache::lifted);
    Topology copy = saved.orElse(seeded);
    this.map = copy;
    List<Topology> others = Stream.concat(Stream.of(seeded), otherMaps.saved().stream()).toList();
    this.newest =
        others.stream().reduce(copy, BinaryOperator.maxBy(comparingLong(Topology::version)));
    others.forEach(this::remember);
    this.packed = new Register.Content(newest.version(), TopologyJson.pack(newest));
    followNewest();

    requireSettingsOf(node.cluster());
    keepRevocationsOf(copy);
    others.forEach(this::keepRevocationsOf);
    this.savedVersion = saved.map(Topology::version).orElse(map.isPublished() ? 0 : map.version());
    this.isFromData = saved.isPresent();
  }

  @Override
  public Topology get() {
    return map;
  }

  /**
   * Whether the map is as new as one in a data directory, here or at a node that this one has met.
   * Any other comes from files that may have been copied at any time. Such a map is never saved
   * here, and the directory never begins again from it. For any thread.
   */
  boolean isFromData() {
    return isFromData;
  }

  /**
   * Notes that the data directory holds a group's own history, and so vouches for the map though it
   * may have none. An earlier release let restored groups serve without one. Call it at the start.
   */
  public void noteHistory() {
    foundInData(map.version());
  }

  /** Notes that some data directory has the map of that version. */
  void foundInData(long version) {
    if (version > 0 && version <= newest.version()) {
      isFromData = true;
    }
  }

  /** Returns the directory's latest map, which the node passes on even if it keeps to its own. */
  Topology newest() {
    return newest;
  }

  Register.Content packed() {
    return packed;
  }

  /** Takes a map if it is newer, and returns whether it did. */
  boolean offer(Register.Content content) throws IOException {
    if (content.version() <= newest.version() || isDiscarded) {
      return false;
    }
    Topology offered = unpack(content.map());
    program.requireKnown(offered.level());
    // A node that knows no map cannot tell an old version from a cluster that is still at level 1.
    if (!map.isPublished() && (!isRecentEnough(offered) || offered.level() < SERVED_LEVEL)) {
      return false;
    }
    Topology before = newest;
    newest = lifted(offered);
    packed = content;
    keepRevocationsOf(before);
    followNewest();
    return true;
  }

  /** For any thread. */
  MapStanding standing() {
    return standing;
  }

  /** See {@link MapSource#mayBeIncomplete}. For any thread. */
  boolean mayBeIncomplete() {
    return mayBeIncomplete;
  }

  /** Returns what the directory lacks, and may be shown without an operator's word. */
  Optional<Topology> reminder() {
    return reminder;
  }

  /** Returns the maps of which the newest lacks something, with any that the node goes by first. */
  List<Topology> forgottenMaps() {
    return Stream.concat(
            Stream.of(map).filter(_ -> standing != MapStanding.FOLLOWS), forgotten.stream())
        .distinct()
        .toList();
  }

  /** Gives up the forgotten maps that the node does not go by. */
  void dropForgottenMaps() {
    forgotten.clear();
    followNewest();
  }

  /**
   * Has a fenced node's next start set its data aside, and take the directory's map. It blocks. The
   * node stays fenced until then.
   */
  void discard() throws IOException {
    Topology next = newest.lists(self, map) ? newest : newest.without(self);
    isDiscarded = true;
    reminder = Optional.empty();
    // In this order, no crash leaves the old data with a map that lets it serve.
    discardMark.write(new byte[0]);
    seed.write(next);
    file.write(TopologyJson.pack(next));
    otherMaps.save(List.of());
  }

  /** Whether the newest map has all that this node knows. */
  boolean isAllKnown() {
    return forgotten.isEmpty() && !mustKeepOlderMaps();
  }

  /** Returns the revocations that this node knows of, and that the directory must be told again. */
  List<String> lostRevocations() {
    return lostRevocations;
  }

  /** Gives them up, since the directory has no room for them. */
  void forgetLostRevocations() {
    lostRevocations = List.of();
  }

  /**
   * Makes the map durable, blocking, and returns whether that is news. An error only delays it,
   * since the node serves as well with the map that it saved before.
   */
  boolean save() {
    if (isDiscarded) {
      return false;
    }
    try {
      otherMaps.save(otherMapsToKeep());
      if (savedVersion == map.version() || !isFromData || mustKeepOlderMaps()) {
        return false;
      }
      renewSeed();
      file.write(packed.map());
    } catch (IOException e) {
      if (!hasComplained) {
        LOG.warn(
            "no replica can move here or away: cannot save the cluster's map ({})", e.toString());
      }
      hasComplained = true;
      return false;
    }

    savedVersion = map.version();
    hasComplained = false;
    return true;
  }

  /** Brings the seed up to date if it can, blocking. */
  void renewSeed() {
    if (!mustKeepOlderMaps() && otherMaps.saved().containsAll(forgotten) && isSeedBehind()) {
      writeSeed(map);
    }
  }

  /** The cluster has passed level 1, or this release would not run. Old maps may still say so. */
  private static Topology lifted(Topology any) {
    return any.level() < SERVED_LEVEL ? any.withLevel(SERVED_LEVEL) : any;
  }

  private Topology unpack(byte[] bytes) throws IOException {
    try {
      return TopologyJson.unpack(bytes, Topology.class);
    } catch (IOException e) {
      levelOf(bytes).ifPresent(program::requireKnown);
      throw e;
    }
  }

  private static Optional<Integer> levelOf(byte[] packedMap) {
    return TopologyJson.unpackAnyFormat(packedMap).map(TopologyJson::levelOf);
  }

  private void writeSeed(Topology newer) {
    try {
      seed.write(newer);
      seeded = newer;
      hasSeedFailed = false;
    } catch (IOException e) {
      if (!hasSeedFailed) {
        LOG.warn(
            "cannot write {} ({}); allow that, since the node needs it if it loses its data",
            seed,
            e.toString());
      }
      hasSeedFailed = true;
    }
  }

  private void followNewest() {
    MapStanding before = standing;
    standing = MapStanding.of(self, map, newest);
    if (standing == MapStanding.FOLLOWS) {
      remember(map);
    }
    forgotten.removeIf(older -> !hasNews(older));
    mayBeIncomplete =
        standing != MapStanding.FOLLOWS
            || !forgotten.isEmpty()
            || !UnheardNodes.in(newest).isEmpty();
    if (standing == MapStanding.FOLLOWS) {
      map = newest;
    }
    reminder =
        forgottenMaps().stream()
            .map(this::partNeedingNoWord)
            .filter(part -> new Adoption(newest, part).isDue())
            .findFirst();
    if (standing != before) {
      MapLog.standingChanged(standing, new Adoption(newest, map));
    }
  }

  private void remember(Topology older) {
    if (hasNews(older) && !forgotten.contains(older)) {
      forgotten.add(older);
      if (forgotten.size() > MAX_FORGOTTEN) {
        forgotten.removeFirst();
      }
    }
  }

  private boolean hasNews(Topology older) {
    Adoption adoption = new Adoption(newest, older);
    return !adoption.unknown().isEmpty() || adoption.isDue();
  }

  private Topology partNeedingNoWord(Topology older) {
    Adoption adoption = new Adoption(newest, older);
    return adoption.isUncontested() ? older : adoption.undisputedPart();
  }

  /** A fenced node must stay so if it starts again while it is cut off. */
  private List<Topology> otherMapsToKeep() {
    return Stream.concat(
            forgotten.stream(), Stream.of(newest).filter(_ -> standing == MapStanding.FENCED))
        .toList();
  }

  /** They may be the only record of what the directory has forgotten. */
  private boolean mustKeepOlderMaps() {
    return map.version() < newest.version()
        || (!lostRevocations.isEmpty() && map.find(self).isPresent());
  }

  private void keepRevocationsOf(Topology older) {
    lostRevocations =
        Revocations.missingFrom(
            newest.revoked(),
            Stream.concat(lostRevocations.stream(), older.revoked().stream()).toList());
  }

  private void requireSettingsOf(ClusterConfig cluster) {
    if (map.isPublished()) {
      requireUnchanged("groups", cluster.groups(), map.directory());
      requireUnchanged(
          "site_groups",
          cluster.siteGroups(),
          map.sites().stream()
              .filter(it -> it.added() == 0)
              .mapToInt(Site::groups)
              .findFirst()
              .orElse(0));
      requireUnchanged("replicas", cluster.replicas(), map.groups().getFirst().target().size());
      checkAddressesOf(cluster);
    }
  }

  /**
   * A node's address never changes in the map. One that differs may be forwarded to, but if all do,
   * the cluster has been renumbered and its nodes would never meet.
   */
  private void checkAddressesOf(ClusterConfig cluster) {
    List<Member> listed =
        cluster.names().stream().flatMap(node -> map.find(node).stream()).toList();
    List<Member> edited =
        listed.stream().filter(it -> !it.address().equals(cluster.addressOf(it.node()))).toList();
    if (edited.isEmpty()) {
      return;
    }
    Member first = edited.getFirst();
    String problem =
        "node.toml has %s at %s, but nodes and clients go by the cluster's map, which has it at %s; set 'nodes' back, and change an address with 'viewq cluster replace'"
            .formatted(first.node(), cluster.addressOf(first.node()), first.address());
    if (edited.size() == listed.size() && listed.size() > 1) {
      throw new ConfigException(problem);
    }
    LOG.warn(problem);
  }

  private static void requireUnchanged(String setting, int given, int created) {
    if (given != created) {
      throw new ConfigException(
          "%s is %s in node.toml, but the cluster was created with %s; set it back"
              .formatted(setting, given, created));
    }
  }

  /**
   * From a map from before it was added, the node would take itself for removed. And after a
   * recovery, a map may have its name for a node that was added elsewhere.
   */
  private boolean isRecentEnough(Topology candidate) {
    boolean isNamesake =
        candidate.directoryEra() > 0
            && addedAt.isPresent()
            && candidate.find(self).filter(it -> !it.address().equals(addedAt.get())).isPresent();
    return NodeNumbers.isUsed(candidate, self) && !isNamesake;
  }

  /**
   * Whether the seed would mislead the node if that lost its data: it might look for the cluster
   * among nodes that have left, take a revoked token, or run a release that they refuse. A cluster
   * that has never been changed needs no seed.
   */
  private boolean isSeedBehind() {
    return seeded.level() != map.level()
        || !seeded.revoked().equals(map.revoked())
        || ((seeded.isPublished() || map.differsFromFirst())
            && !(SaveDelay.differOnlyInRoles(seeded, map) && seeded.nodes().equals(map.nodes())));
  }

  private static Optional<Topology> read(WholeFile file) throws IOException {
    Optional<byte[]> packed = file.read();
    try {
      return packed.isEmpty()
          ? Optional.empty()
          : Optional.of(TopologyJson.unpack(packed.get(), Topology.class));
    } catch (IOException e) {
      LOG.warn(
          "will ask other nodes for the cluster's map, since the copy here is unreadable: {}",
          e.getMessage());
      return Optional.empty();
    }
  }
}
