package io.viewq.node.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import io.netty.channel.Channel;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.Locator;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.PastSplit;
import io.viewq.cluster.security.Tls;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.NodeNumbers;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Who this node is to its peers, and whom it accepts as one.
 *
 * @param process drawn at random at each start
 * @param tls null if the cluster is not secure
 * @param map the newest that this node knows
 * @param locator finds the peers whose hosts are names
 */
public record PeerIdentity(
    NodeConfig config,
    long process,
    @Nullable Tls tls,
    Supplier<Topology> map,
    Locator locator,
    PeerProcesses processes,
    RemovalNotices removals) {
  public PeerIdentity(
      NodeConfig config, long process, @Nullable Tls tls, Supplier<Topology> map, Locator locator) {
    this(config, process, tls, map, locator, new PeerProcesses(), new RemovalNotices());
  }

  public PeerIdentity(NodeConfig config, long process, @Nullable Tls tls, Supplier<Topology> map) {
    this(config, process, tls, map, Locator.SHARED);
  }

  public NodeId self() {
    return config.self();
  }

  /** Returns a node's address, if the map lists the node. */
  Optional<Address> addressOf(NodeId node) {
    return map.get().find(node).map(Member::address);
  }

  public Hello hello(NodeId to, Purpose purpose) {
    return hello(to, purpose, Integer.MAX_VALUE);
  }

  private Hello hello(NodeId to, Purpose purpose, int highestLevelToTell) {
    Topology known = map.get();
    Optional<Address> address = addressOf(self()).filter(_ -> known.isPublished());
    return new Hello(
        config.cluster().id(),
        settings(),
        founders(),
        self(),
        to,
        process,
        config.program(),
        Math.min(known.level(), highestLevelToTell),
        purpose,
        Optional.of(new Hello.Place(known.directoryEra(), address)));
  }

  /** A node that was dead when it was removed gets no map again, so only this can tell it. */
  public Hello answerTo(Hello hello) {
    if (isTooOldAndMustHear(hello)) {
      return hello(hello.from(), hello.purpose(), hello.program().highestLevel());
    }
    boolean isOutcast = isRemoved(hello.from()) && !isFromBeforeARecovery(hello);
    return hello(isOutcast ? Hello.OUTCAST : hello.from(), hello.purpose());
  }

  /** The result means nothing unless the hello is admitted. */
  public Introduction introductionOf(Hello hello) {
    boolean isGuest = standingOf(hello).isGuest || isTooOldAndMustHear(hello);
    boolean isUnlisted = addressOf(hello.from()).isEmpty() && isFromBeforeARecovery(hello);
    return new Introduction(
        isGuest ? Introduction.GUEST : hello.from(),
        hello.place().stream()
            .filter(_ -> !isRemoved(hello.from()))
            .mapToLong(Hello.Place::directoryEra)
            .findAny(),
        claimedAddress(hello).filter(_ -> isUnlisted || isNamesake(hello)));
  }

  void secureDialled(Channel channel) {
    if (tls != null) {
      channel.pipeline().addFirst(tls.dialPeer(channel.alloc()));
    }
  }

  void secureAccepted(Channel channel) {
    if (tls != null) {
      channel.pipeline().addFirst(tls.acceptPeer(channel.alloc()));
    }
  }

  /** Throws unless the hello is acceptable, and the channel's certificate is its sender's. */
  void check(Channel channel, Hello hello) {
    boolean isGuest = introductionOf(hello).name().equals(Introduction.GUEST);
    Optional<Address> address = addressOf(hello.from());
    String objection = objectionToCertificate(channel, hello);
    if (objection == null && !isGuest && tellsOfRemoval(hello)) {
      removals.heard(hello.from(), map.get().find(self()), NANOSECONDS.toMillis(System.nanoTime()));
    }
    admit(hello);
    if (objection != null) {
      throw new BadFrameException(objection);
    }
    if (!isGuest
        && processes.isRival(hello)
        && !processes.yieldsTo(
            hello,
            channel.remoteAddress(),
            place -> address.filter(node -> locator.leadsTo(node, place)).isPresent())) {
      throw new BadFrameException(
          "another process is running as %s; if this one is a copy of it, stop the copy"
              .formatted(hello.from()));
    }
  }

  /** An address that the sender claims proves nothing, but is not believed without proof either. */
  private @Nullable String objectionToCertificate(Channel channel, Hello hello) {
    if (tls == null) {
      return null;
    }
    if (!standingOf(hello).needsNameInCertificate()) {
      return tls.objectionTo(channel, hello.from(), addressOf(hello.from()).orElse(null));
    }
    String toName = tls.objectionTo(channel, hello.from(), /* address= */ null);
    return toName != null
        ? toName
        : claimedAddress(hello).map(it -> tls.objectionTo(channel, hello.from(), it)).orElse(null);
  }

  Standing standingOf(Hello hello) {
    if (isRemoved(hello.from())) {
      return Standing.REMOVED;
    } else if (isNamesake(hello)) {
      return Standing.NAMESAKE;
    }
    return addressOf(hello.from()).isPresent() ? Standing.LISTED : Standing.UNLISTED;
  }

  /** A removal that the directory has since forgotten is void, so the sender must be up to date. */
  private boolean tellsOfRemoval(Hello hello) {
    return hello.to().equals(Hello.OUTCAST)
        && hello.cluster() == config.cluster().id()
        && !isFromBeforeARecovery(hello)
        && hello.program().highestLevel() >= map.get().level();
  }

  /** Makes those checks that need no socket. */
  public void admit(Hello hello) {
    check(hello);
    if (isTooOldAndMustHear(hello)) {
      return;
    }
    if (isRemoved(hello.from()) && !isFromBeforeARecovery(hello)) {
      throw new BadFrameException(whyRefused(Standing.REMOVED, hello));
    }
    requireRightToLink(hello);
    checkLevels(hello);
    if (hello.purpose() != Purpose.DIRECTORY) {
      requireSameHistory(hello);
    }
  }

  /** Throws unless the present map lets the sender have a link of that purpose. */
  public void requireRightToLink(Hello hello) {
    Standing standing = standingOf(hello);
    if (!standing.mayUse(hello.purpose())) {
      throw new BadFrameException(whyRefused(standing, hello));
    }
  }

  /**
   * The same for a link that is open. A directory link goes by what its peer was at the hello, so
   * it also ends once that has become a guest.
   */
  void requireRightToKeepLink(Hello hello, Standing atHello) {
    requireRightToLink(hello);
    Standing standing = standingOf(hello);
    if (standing.isGuest && standing != atHello) {
      throw new BadFrameException(whyRefused(standing, hello));
    }
  }

  private static String whyRefused(Standing standing, Hello hello) {
    return switch (standing) {
      case REMOVED -> hello.from() + " has been removed from the cluster";
      case NAMESAKE ->
          "it calls itself %s, which is another node's name since the directory was recovered; see 'viewq status'"
              .formatted(hello.from());
      case LISTED, UNLISTED -> "it calls itself " + hello.from();
    };
  }

  /** Two histories may mean other groups and nodes by the same numbers. */
  private void requireSameHistory(Hello hello) {
    if (hello.place().filter(it -> it.directoryEra() != map.get().directoryEra()).isPresent()) {
      throw new BadFrameException(
          "the directory has been recovered, and only one of %s and %s goes by its new map. If that lasts, see 'viewq status'"
              .formatted(hello.from(), self()));
    }
  }

  /**
   * A program that is too old may be serving groups that have been recovered without it, and knows
   * no fence. But it stops when it gets a map of a level that it lacks, so it is let in for that.
   */
  private boolean isTooOldAndMustHear(Hello hello) {
    return hello.purpose() == Purpose.DIRECTORY
        && hello.program().highestLevel() < map.get().level();
  }

  private boolean isFromBeforeARecovery(Hello hello) {
    return hello.place().filter(it -> it.directoryEra() < map.get().directoryEra()).isPresent();
  }

  private boolean isNamesake(Hello hello) {
    Optional<Address> listed = addressOf(hello.from()).filter(_ -> map.get().isPublished());
    return listed.isPresent()
        && claimedAddress(hello).filter(it -> !it.equals(listed.get())).isPresent();
  }

  private static Optional<Address> claimedAddress(Hello hello) {
    return hello.place().flatMap(Hello.Place::address);
  }

  /** Throws unless the hello is from another node of this cluster, and meant for this one. */
  void check(Hello hello) {
    if (hello.cluster() != config.cluster().id()) {
      throw new BadFrameException(
          "it belongs to cluster %016x, and this node to %s"
              .formatted(hello.cluster(), config.cluster().name()));
    }
    if (hello.settings() != settings()) {
      throw new BadFrameException(
          "the settings of %s differ from this node's, which are: %s"
              .formatted(hello.from(), config.cluster().replicatedSettings()));
    }
    if (hello.founders() != founders() && hello.founders() != 0 && founders() != 0) {
      throw new BadFrameException(
          "the nodes, racks or sites that %s lists differ from this node's, or its first_level does"
              .formatted(hello.from()));
    }
    if (hello.to().equals(Hello.OUTCAST)) {
      throw new BadFrameException(
          "it says that this node has been removed from the cluster. " + Member.ADVICE_IF_REMOVED);
    }
    if (!hello.to().equals(self())) {
      throw new BadFrameException("it takes %s for %s".formatted(self(), hello.to()));
    }
    if (hello.from().equals(self()) || hello.from().number() < 1) {
      throw new BadFrameException("it calls itself " + hello.from());
    }
  }

  /** A node that finds itself too old goes on running, since one hello may not stop a node. */
  private void checkLevels(Hello hello) {
    Program own = config.program();
    Program theirs = hello.program();
    if (own.highestLevel() < hello.level()) {
      throw new BadFrameException(own.whyTooOldFor(hello.level()));
    }
    int level = map.get().level();
    if (theirs.highestLevel() < level) {
      throw new BadFrameException(
          "%s runs viewq %s, which is too old for the cluster's level, %s; upgrade it"
              .formatted(hello.from(), theirs.version(), level));
    }
    if (!own.sharesALevelWith(theirs)) {
      throw new BadFrameException(
          "%s runs viewq %s, which shares no level with this node's %s; upgrade one release at a time"
              .formatted(hello.from(), theirs.version(), own.version()));
    }
  }

  /** Only the directory can say so. A new node's own list is only of some nodes to ask. */
  private boolean isRemoved(NodeId node) {
    Topology known = map.get();
    return known.isPublished() && node.number() >= 1 && NodeNumbers.isRemoved(known, node);
  }

  private long settings() {
    return hash(config.cluster().replicatedSettings());
  }

  private long founders() {
    return config.cluster().origin() instanceof Origin.Founding founding
        ? hash(
            config.cluster().nodes().size()
                + " "
                + founding.racks()
                + founding.sites().ofNodes()
                + String.join(" ", founding.past().siteOrder())
                + founding.past().splits().stream().map(PeerIdentity::describe).collect(joining())
                + (founding.level() == Program.FIRST_LEVEL ? "" : " level " + founding.level()))
        : 0;
  }

  private static String describe(PastSplit split) {
    return " %s %s %s %s %s"
        .formatted(split.parent(), split.child(), split.zones(), split.salt(), split.site());
  }

  private static long hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getMostSignificantBits();
  }
}
