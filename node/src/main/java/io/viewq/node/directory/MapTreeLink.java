package io.viewq.node.directory;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.group.NodeId;
import io.viewq.node.peer.BadFrameException;
import io.viewq.node.peer.Introduction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One link of the {@link Tree}, at either end. Whichever end has the newer map gives it to the
 * other, and proposals pass along it to the directory.
 */
final class MapTreeLink implements DirectoryLinks.Listener {
  /** The node at this end. */
  interface End {
    /** Returns the newest map here. */
    Register.Content newest();

    /** Notes that the other end has no newer map than the newest here. */
    void heard(NodeId peer);

    /** Takes a map, which may be no newer than the newest. */
    void learn(Register.Content map) throws IOException;

    /** Returns the verdict, which is completed on this thread. */
    CompletableFuture<ProposalResult> pass(Proposal proposal, int hops);

    /** Returns the directory's era in the newest map here. */
    long directoryEra();

    /** See {@link MapCache#isFromData}. */
    boolean isMapFromData();

    /**
     * Notes that the map of that version comes from the other end's data directory, or a peer's.
     */
    void foundInData(long version);

    FoundingPermit permit();

    /** Returns the data groups of which this node has anything. It is completed on this thread. */
    CompletableFuture<List<Integer>> held();

    /** Passes on the answer to {@link #askHeld}. */
    void heardHeld(long id, NodeId peer, BitSet groups);

    void closed(MapTreeLink branch);
  }

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final End end;
  private final DirectoryLinks.Link link;

  // Bounded by the directory, which gives up on each after a few seconds.
  private final Map<Long, CompletableFuture<ProposalResult>> asked = new HashMap<>();
  private long theirVersion = UNKNOWN;
  private long lastId;
  private long toldPermitMillis;
  private boolean hasToldOfData;
  private boolean isCompared;
  private boolean isClosed;

  MapTreeLink(DirectoryLinks.Link link, End end) {
    this.end = end;

    this.link = link;
    link.open(this);
    new DirectoryFrame.Has(end.newest().version()).sendOn(link);
  }

  NodeId peer() {
    return link.peer();
  }

  Optional<Address> stranger() {
    return link.introduction().stranger();
  }

  /** Whether the other end has shown that it has no newer map. It would send one that it got. */
  boolean isCompared() {
    return isCompared;
  }

  /**
   * Whether the other end's newer map is on its way. A link that was closed now would have to begin
   * again, and a slow one would never be done.
   */
  boolean isBringingMap() {
    return !isClosed
        && !isCompared
        && theirVersion != UNKNOWN
        && theirVersion > end.newest().version();
  }

  /** Sends the newest map if the other end lacks it. A slow link skips versions. */
  void update() {
    Register.Content newest = end.newest();
    if (theirVersion < newest.version() && link.hasRoom()) {
      theirVersion = newest.version();
      new DirectoryFrame.Gives(newest.version(), newest.map()).sendOn(link);
    }
    if (!hasToldOfData
        && end.isMapFromData()
        && theirVersion != UNKNOWN
        && theirVersion >= newest.version()) {
      hasToldOfData = true;
      new DirectoryFrame.FromData(newest.version()).sendOn(link);
    }
  }

  /** Passes this node's permit on, unless that has been done. */
  void sharePermit() {
    FoundingPermit permit = end.permit();
    if (permit.isValid() && permit.grantedMillis() != toldPermitMillis) {
      toldPermitMillis = permit.grantedMillis();
      new DirectoryFrame.Permits(toldPermitMillis).sendOn(link);
    }
  }

  void askHeld(long id) {
    new DirectoryFrame.AsksHeld(id).sendOn(link);
  }

  void ask(Proposal proposal, int hops, CompletableFuture<ProposalResult> verdict) {
    long id = ++lastId;
    asked.put(id, verdict);
    var _ = verdict.whenComplete((_, _) -> asked.remove(id));
    new DirectoryFrame.Asks(id, hops, proposal).sendOn(link);
  }

  void close() {
    link.close();
  }

  @Override
  public void received(ByteBuffer frame) {
    switch (DirectoryFrame.decode(frame)) {
      case DirectoryFrame.Has(long version) -> {
        theirVersion = version;
        update();
        if (version > 0 && version <= end.newest().version() && !isOnlyToListen()) {
          compared();
        }
      }
      case DirectoryFrame.Gives _, DirectoryFrame.FromData _, DirectoryFrame.Permits _
          when isOnlyToListen() -> {}
      case DirectoryFrame.AsksHeld _, DirectoryFrame.Holds _, DirectoryFrame.Answers _
          when isGuest() -> {}
      case DirectoryFrame.Gives(long version, byte[] map) ->
          take(new Register.Content(version, map));
      case DirectoryFrame.Asks(long id, int _, Proposal proposal) when !mayPass(proposal) ->
          new DirectoryFrame.Answers(id, new ProposalResult.Unavailable()).sendOn(link);
      case DirectoryFrame.Asks(long id, int hops, Proposal proposal) -> {
        var _ =
            end.pass(proposal, hops + 1)
                .thenAccept(verdict -> new DirectoryFrame.Answers(id, verdict).sendOn(link));
      }
      case DirectoryFrame.FromData(long version) -> end.foundInData(version);
      case DirectoryFrame.Permits(long grantedMillis) -> end.permit().take(grantedMillis);
      case DirectoryFrame.AsksHeld(long id) -> {
        var _ = end.held().thenAccept(groups -> tellHeld(id, groups));
      }
      case DirectoryFrame.Holds(long id, BitSet groups) -> end.heardHeld(id, peer(), groups);
      case DirectoryFrame.Answers(long id, ProposalResult verdict) ->
          Optional.ofNullable(asked.get(id)).ifPresent(waiting -> waiting.complete(verdict));
    }
  }

  @Override
  public void hasRoomAgain() {
    update();
  }

  @Override
  public void closed() {
    isClosed = true;
    end.closed(this);
    List.copyOf(asked.values())
        .forEach(verdict -> verdict.complete(new ProposalResult.Unavailable()));
  }

  /**
   * A report names groups and nodes by numbers, which may mean others in its sender's history. A
   * sender that has taken the present map dials again, with another hello.
   */
  private boolean mayPass(Proposal proposal) {
    if (isGuest()) {
      // It is given the map anyway, and must know the present one to judge an order to discard.
      return proposal.equals(Proposal.FOR_PRESENT_MAP);
    }
    return !(proposal.change() instanceof MapChange.Report)
        || link.introduction().directoryEra().orElse(Long.MAX_VALUE) >= end.directoryEra();
  }

  /**
   * A guest's key may be a removed node's. Only one from a later history has news for this node.
   */
  private boolean isOnlyToListen() {
    return isGuest() && link.introduction().directoryEra().orElse(0) <= end.directoryEra();
  }

  private boolean isGuest() {
    return peer().equals(Introduction.GUEST);
  }

  private void tellHeld(long id, List<Integer> groups) {
    BitSet held = new BitSet();
    groups.forEach(held::set);
    new DirectoryFrame.Holds(id, held).sendOn(link);
  }

  private void take(Register.Content map) {
    theirVersion = Math.max(theirVersion, map.version());
    try {
      end.learn(map);
    } catch (IOException e) {
      throw new BadFrameException("it sent a malformed map: " + e.getMessage(), e);
    }
    compared();
  }

  private void compared() {
    isCompared = true;
    end.heard(peer());
  }
}
