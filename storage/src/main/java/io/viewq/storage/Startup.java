package io.viewq.storage;

import io.viewq.group.Incarnation;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.identity.DeferredWitness;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.DiskHistory;
import io.viewq.storage.identity.DiskIdentity;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.SyncMark;
import io.viewq.storage.identity.Witness.Admission;
import io.viewq.storage.identity.Witness.Testimony;
import io.viewq.storage.log.LogHost;
import io.viewq.storage.log.LogRecovery;
import io.viewq.storage.log.LogSetup;
import io.viewq.storage.log.SharedLog;
import io.viewq.storage.store.LogStarts;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * Judges a data directory and brings it into use. The process may die at any step: the next start
 * then earns the same standing or a lower one, or else finds this one complete.
 */
final class Startup {
  private final Owner owner;
  private final Disk disk;
  private final DeferredWitness witness;
  private final SyncMark mark;
  private final DiskHistory history;
  private final SavedState state;
  private final LogSetup logSetup;
  private final Executor readers;

  Startup(DataDirectory.Setup setup, Executor readers, DiskHistory history) {
    this.readers = readers;
    this.history = history;
    owner = setup.owner();
    disk = setup.disk();
    witness = new DeferredWitness(setup.witness());
    mark = new SyncMark(disk);
    state = setup.state();
    LogHost host = setup.host();
    logSetup =
        new LogSetup(
            disk,
            this::noteSynced,
            setup.random(),
            setup.limits(),
            new LogHost(
                host.ordering(),
                host.writer(),
                host.reader(),
                host.janitor(),
                host.clock(),
                Layout.markingDamage(disk, host.failed())));
  }

  DataDirectory run() throws IOException {
    Optional<DiskIdentity> identity = Layout.identify(disk, owner);
    disk.syncDirectory(Disk.ROOT); // A process that died may have left names that are not durable.
    if (identity.isEmpty()) {
      return Layout.hasContents(disk)
          ? distrust("the identity file is missing or damaged")
          : startBlank("the data directory is empty");
    }
    if (identity.get().incarnation().equals(Incarnation.NONE)) {
      return startBlank("the last start was blank, and did not finish");
    }
    if (disk.exists(WholeFile.DISCARDED)) {
      return distrust("an operator has discarded the data");
    }
    LogRecovery recovery = new LogRecovery(logSetup);
    long notedSince;
    try {
      notedSince = verifyLog(identity.get().incarnation(), recovery);
      openState(recovery);
    } catch (DamageException e) {
      recovery.abandon();
      state.close();
      return distrust(String.valueOf(e.getMessage()));
    }
    return resume(identity.get().incarnation(), recovery, notedSince);
  }

  /** Returns what {@link Evidence#check} does. */
  private long verifyLog(Incarnation incarnation, LogRecovery recovery) throws IOException {
    if (disk.exists(Layout.DAMAGE_MARK)) {
      throw new DamageException("the last run found damage");
    }
    recovery.scan(readers);
    return new Evidence(witness.testimony(), mark.read(), history)
        .check(
            new Evidence.Found(
                incarnation.disk(),
                recovery.lastBatch(),
                recovery.firstIndexes().keySet(),
                !disk.exists(Layout.UNADMITTED_MARK),
                recovery.isOfEarlierRelease(),
                disk.exists(SetAside.DIRECTORY)));
  }

  private void openState(LogRecovery recovery) throws IOException {
    if (Headroom.isExhausted(disk)) {
      recovery.freeUnusedSpace();
    }
    state.open(new LogStarts(recovery.firstIndexes()));
  }

  private DataDirectory resume(Incarnation found, LogRecovery recovery, long notedSince)
      throws IOException {
    Optional<Testimony> seen = witness.testimony();
    Optional<Testimony> proof = seen.filter(testimony -> testimony.incarnation().equals(found));
    boolean proven = proof.isPresent();
    Incarnation incarnation = proven ? found : new Incarnation(found.disk(), newId());
    if (!proven) {
      new DiskIdentity(owner, incarnation).write(disk); // Before the witness can vouch for it.
    }
    SharedLog log = recovery.resume();
    Admission admission = proof.map(Testimony::admission).orElse(Admission.PARTIAL);
    beginMark(incarnation, log, notedSince);
    swear(incarnation, log, admission, proof.map(Testimony::groups).orElse(0L));
    if (proven) {
      return judged(incarnation, DiskCondition.PROVEN, "the witness vouches for the disk", log);
    }
    String lack =
        seen.isPresent()
            ? "the witness speaks for another start or data directory"
            : "there is no witness, as after a reboot";
    return judged(incarnation, DiskCondition.UNPROVEN, "the disk is intact, but " + lack, log);
  }

  private DataDirectory distrust(String why) throws IOException {
    return startBlank(why + "; the old contents are in " + SetAside.moveContents(disk));
  }

  private DataDirectory startBlank(String reason) throws IOException {
    // From here on, what is found in the directory is half made, and not worth setting aside.
    new DiskIdentity(owner, Incarnation.NONE).write(disk);
    Layout.clear(disk);
    SharedLog log = LogRecovery.create(logSetup);
    state.create();
    disk.create(Layout.UNADMITTED_MARK).close();
    disk.syncDirectory(Disk.ROOT);
    Incarnation incarnation = new Incarnation(newId(), newId());
    beginMark(incarnation, log, 0);
    swear(incarnation, log, Admission.PARTIAL, 0);
    new DiskIdentity(owner, incarnation).write(disk);
    return judged(incarnation, DiskCondition.BLANK, reason, log);
  }

  private void beginMark(Incarnation incarnation, SharedLog log, long since) throws IOException {
    mark.write(new SyncMark.Note(incarnation.disk(), since, log.syncs(), wallMillis()));
  }

  private void swear(Incarnation incarnation, SharedLog log, Admission admission, long groups) {
    witness.swear(new Testimony(incarnation, log.syncs(), admission, groups, wallMillis()));
  }

  private void noteSynced(long batch) throws IOException {
    witness.advance(batch);
    mark.write(mark.latest().orElseThrow().advanced(batch, wallMillis()));
  }

  private long wallMillis() {
    return logSetup.host().clock().wallMillis();
  }

  private DataDirectory judged(
      Incarnation incarnation, DiskCondition standing, String reason, SharedLog log) {
    return new DataDirectory(
        incarnation, standing, reason, log, new Admissions(witness, log, logSetup, history), mark);
  }

  private long newId() {
    return logSetup.random().nextLong(1, Long.MAX_VALUE);
  }
}
