package io.viewq.node.standby;

import static java.util.Comparator.comparingLong;

import io.viewq.group.copy.CopySource;
import io.viewq.node.standby.StandbyContext.Donor;
import io.viewq.node.standby.StandbyMessage.Nothing;
import io.viewq.node.standby.StandbyMessage.Pull;
import io.viewq.node.standby.StandbyMessage.PullChunks;
import io.viewq.storage.DiskSpace;
import io.viewq.storage.disk.CopyRoom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives other nodes' copies the entries and snapshots of this node's replicas and copies. It holds
 * no log back and changes nothing, so no group ever waits for a standby.
 */
final class StandbySource {
  private static final Logger LOG = LoggerFactory.getLogger(StandbySource.class);

  /** Each holds a few mebibytes, and keeps the store from freeing what has been overwritten. */
  private static final int MOST_DONATIONS = 4;

  /** A replica's snapshot outlasts a cut of this length, unless the disk runs short. */
  private static final long LONGEST_CUT_MILLIS = Duration.ofHours(12).toMillis();

  /** After this long, one is closed that is local, or whose copy is known to have gone on. */
  private static final long IDLE_MILLIS = 15_000;

  /** On a disk that is low or nearly so, donations may cost this part of what room it has left. */
  private static final int PINNED_SHARE = 8;

  private final StandbyContext node;
  private final IntFunction<Optional<Donor>> copies;
  private final Spooler spooler;
  private final Map<Long, Donation> donations = new LinkedHashMap<>();
  private final Rest rest;

  /** The disk's room when the oldest of the donations began. */
  private long roomAtFirstBytes;

  StandbySource(StandbyContext node, IntFunction<Optional<Donor>> copies, Spooler spooler) {
    this.node = node;
    this.copies = copies;
    this.spooler = spooler;
    this.rest = new Rest(node.clock());
  }

  void pull(Pull request, Consumer<StandbyMessage> answer) {
    Donor donor = find(request.group()).orElse(null);
    if (donor == null) {
      answer.accept(new Nothing());
      return;
    }
    CopySource source = donor.source();
    donations.values().stream()
        .filter(
            it ->
                it.group() == request.group()
                    && it.isAllSent()
                    && it.index() <= request.after().index())
        .forEach(this::closeWhole);
    Consumer<List<byte[]>> give =
        entries ->
            answer.accept(
                new StandbyMessage.Entries(
                    entries, source.goal(), source.digests(), donor.isSequencer()));
    if (source.log().continues(request.after())) {
      source.log().read(request.after(), request.maxBytes(), give);
    } else {
      boolean isDonor =
          source.log().end().isAfter(request.after()) && mayDonate(request.group(), donor);
      spooler.read(
          request,
          source.log(),
          entries -> {
            if (!entries.isEmpty()) {
              give.accept(entries);
            } else if (isDonor) {
              offerSnapshot(request.group(), answer);
            } else {
              answer.accept(new Nothing());
            }
          });
    }
  }

  private void closeWhole(Donation donation) {
    rest.reset();
    donation.close();
  }

  private void offerSnapshot(int group, Consumer<StandbyMessage> answer) {
    boolean knowsSizes = node.maps().map().level() >= StandbyMessage.SIZES_LEVEL;
    if (!hasRested()) {
      answer.accept(knowsSizes ? new StandbyMessage.Withheld() : new Nothing());
    } else if (!knowsSizes) {
      answer.accept(new StandbyMessage.Gone(0));
    } else {
      // The estimate reads the disk.
      node.means()
          .spoolThread()
          .execute(
              () -> {
                long bytes = node.storage().storedBytes(group);
                node.ordering().execute(() -> answer.accept(new StandbyMessage.Gone(bytes)));
              });
    }
  }

  void pull(PullChunks request, Consumer<StandbyMessage> answer) {
    Donation donation = donations.get(request.transfer());
    Donor donor = find(request.group()).orElse(null);
    if (donation == null
        && request.firstChunk() == 0
        && donor != null
        && mayDonate(request.group(), donor)
        && hasRested()
        && makeRoom()) {
      roomAtFirstBytes = donations.isEmpty() ? space().roomBytes() : roomAtFirstBytes;
      donation = new Donation(request.group(), donor, node.clock(), node.ordering());
      donations.put(request.transfer(), donation);
    }
    if (donation == null) {
      answer.accept(new Nothing());
    } else {
      donation.take(request, answer);
    }
  }

  /** A replica that does not serve may have a history that its group has left behind. */
  private boolean mayDonate(int group, Donor donor) {
    return donor.source().goal().isPresent() || copies.apply(group).isPresent();
  }

  private boolean hasRested() {
    return rest.isOver(/* hasMoreRoom= */ space().roomBytes() / 2 > roomAtFirstBytes);
  }

  /**
   * A snapshot keeps every row that any of the node's groups deletes meanwhile, so it must go well
   * before the disk is low. On a disk that is that full already, it stays while it costs little.
   */
  private boolean areDonationsTooCostly() {
    DiskSpace space = space();
    long leftBytes = space.spareBytes() > 0 ? space.spareBytes() : space.roomBytes();
    return space.copyRoom().roomBytes(CopyRoom.Purpose.STANDBY) <= 0
        && roomAtFirstBytes - space.roomBytes() > leftBytes / PINNED_SHARE;
  }

  private DiskSpace space() {
    return node.storage().space();
  }

  private boolean makeRoom() {
    if (donations.size() >= MOST_DONATIONS) {
      donations.values().stream()
          .max(comparingLong(Donation::idleMillis))
          .filter(it -> it.idleMillis() > IDLE_MILLIS || it.isAllSent())
          .ifPresent(Donation::close);
      donations.values().removeIf(Donation::isClosed);
    }
    return donations.size() < MOST_DONATIONS;
  }

  boolean hasDonations() {
    return !donations.isEmpty();
  }

  void tick() {
    if (!donations.isEmpty() && areDonationsTooCostly()) {
      LOG.warn("this disk has too little room to hold a snapshot for a standby, which must wait");
      donations.values().forEach(Donation::close);
      rest.begin();
    }
    for (Donation donation : donations.values()) {
      boolean isAwaited = spooler.isNeededAfter(donation.group(), donation.index());
      if (donation.idleMillis() > (isAwaited ? LONGEST_CUT_MILLIS : IDLE_MILLIS)
          || find(donation.group()).isEmpty()) {
        donation.close();
      }
    }
    donations.values().removeIf(Donation::isClosed);
  }

  private Optional<Donor> find(int group) {
    return node.replicas().apply(group).or(() -> copies.apply(group));
  }
}
