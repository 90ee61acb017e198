package io.viewq.node.standby;

import static java.util.Comparator.comparingLong;

import io.viewq.group.copy.CopySource;
import io.viewq.node.standby.StandbyContext.Donor;
import io.viewq.node.standby.StandbyMessage.Nothing;
import io.viewq.node.standby.StandbyMessage.Pull;
import io.viewq.node.standby.StandbyMessage.PullChunks;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Gives other nodes' copies the entries and snapshots of this node's replicas and copies. It holds
 * no log back and changes nothing, so no group ever waits for a standby.
 */
final class StandbySource {
  /** Each holds a few mebibytes, and keeps the store from freeing what has been overwritten. */
  private static final int MOST_DONATIONS = 4;

  /** A replica's snapshot outlasts a cut of this length, unless the disk runs short. */
  private static final long LONGEST_CUT_MILLIS = Duration.ofHours(12).toMillis();

  /** After this long, one is closed that is local, or whose copy is known to have gone on. */
  private static final long IDLE_MILLIS = 15_000;

  private final StandbyContext node;
  private final IntFunction<Optional<Donor>> copies;
  private final Spooler spooler;
  private final Map<Long, Donation> donations = new LinkedHashMap<>();

  StandbySource(StandbyContext node, IntFunction<Optional<Donor>> copies, Spooler spooler) {
    this.node = node;
    this.copies = copies;
    this.spooler = spooler;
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
        .forEach(Donation::close);
    Consumer<List<byte[]>> give =
        entries ->
            answer.accept(
                new StandbyMessage.Entries(
                    entries, source.goal(), source.digests(), donor.isSequencer()));
    if (source.log().continues(request.after())) {
      source.log().read(request.after(), request.maxBytes(), give);
    } else {
      StandbyMessage refusal =
          source.log().end().isAfter(request.after()) && mayDonate(request.group(), donor)
              ? new StandbyMessage.Gone()
              : new Nothing();
      spooler.read(
          request,
          source.log(),
          entries -> {
            if (entries.isEmpty()) {
              answer.accept(refusal);
            } else {
              give.accept(entries);
            }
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
        && makeRoom()) {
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
    return (donor.source().goal().isPresent() || copies.apply(group).isPresent())
        && !node.storage().isDiskLow();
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
    for (Donation donation : donations.values()) {

      boolean isAwaited = spooler.isNeededAfter(donation.group(), donation.index());
      if (donation.idleMillis() > (isAwaited ? LONGEST_CUT_MILLIS : IDLE_MILLIS)
          || find(donation.group()).isEmpty()
          || node.storage().isDiskLow()) {
        donation.close();
      }
    }
    donations.values().removeIf(Donation::isClosed);
  }

  private Optional<Donor> find(int group) {
    return node.replicas().apply(group).or(() -> copies.apply(group));
  }
}
