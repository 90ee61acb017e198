package io.viewq.storage;

import io.viewq.group.Incarnation;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.identity.Identity;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.Standing;
import io.viewq.storage.identity.Witness;
import io.viewq.storage.log.LogHost;
import io.viewq.storage.log.LogRecovery;
import io.viewq.storage.log.LogSetup;
import io.viewq.storage.log.SharedLog;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/**
 * Judges a data directory and brings it into use. The process may die at any step: the next start
 * then earns the same standing or a lower one, or else finds this one complete.
 */
final class Startup {
  private final Owner owner;
  private final Disk disk;
  private final Witness witness;
  private final SavedState state;
  private final LogSetup logSetup;

  Startup(DataDirectory.Setup setup) {
    owner = setup.owner();
    disk = setup.disk();
    witness = setup.witness();
    state = setup.state();
    LogHost host = setup.host();
    logSetup =
        new LogSetup(
            disk,
            witness,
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
    Optional<Identity> identity = Layout.identify(disk, owner);
    disk.syncDirectory(Disk.ROOT); // A process that died may have left names that are not durable.
    if (identity.isEmpty()) {
      return Layout.hasContents(disk)
          ? distrust("the identity file is missing or damaged")
          : startBlank("the data directory is empty");
    }
    if (identity.get().incarnation().equals(Incarnation.NONE)) {
      return startBlank("the last start was blank, and did not finish");
    }
    LogRecovery recovery = new LogRecovery(logSetup);
    try {
      verify(identity.get().incarnation(), recovery);
    } catch (DamageException e) {
      recovery.abandon();
      state.close();
      return distrust(String.valueOf(e.getMessage()));
    }
    return resume(identity.get().incarnation(), recovery);
  }

  private void verify(Incarnation incarnation, LogRecovery recovery) throws IOException {
    if (disk.exists(Layout.DAMAGE_MARK)) {
      throw new DamageException("the last run found damage");
    }
    recovery.scan();
    Witness.Testimony seen = witness.testimony().orElse(new Witness.Testimony(incarnation, 0));
    if (!seen.incarnation().equals(incarnation)) {
      throw new DamageException("the disk is old: the node has since run as another incarnation");
    }
    if (seen.syncs() > recovery.lastBatch()) {
      throw new DamageException(
          "the disk is old or damaged: its log ends at batch %d, but batch %d was synced"
              .formatted(recovery.lastBatch(), seen.syncs()));
    }
    state.open();
    for (Map.Entry<Integer, Long> first : recovery.firstIndexes().entrySet()) {
      long savedIndex = state.savedIndex(first.getKey());
      if (first.getValue() > savedIndex + 1) {
        throw new DamageException(
            "the store is old: it has group %d up to entry %d, but the log begins at %d"
                .formatted(first.getKey(), savedIndex, first.getValue()));
      }
    }
  }

  private DataDirectory resume(Incarnation found, LogRecovery recovery) throws IOException {
    boolean proven = witness.testimony().isPresent();
    Incarnation incarnation = proven ? found : new Incarnation(found.disk(), newId());
    if (!proven) {
      new Identity(owner, incarnation).write(disk); // Before the witness can vouch for it.
    }
    SharedLog log = recovery.resume();
    witness.swear(new Witness.Testimony(incarnation, log.syncs()));
    return proven
        ? new DataDirectory(incarnation, Standing.PROVEN, "the witness vouches for the disk", log)
        : new DataDirectory(
            incarnation,
            Standing.UNPROVEN,
            "the disk is intact, but there is no witness, as after a reboot",
            log);
  }

  private DataDirectory distrust(String why) throws IOException {
    Layout.setAside(disk);
    return startBlank(why + "; the old contents are in " + Layout.SET_ASIDE);
  }

  private DataDirectory startBlank(String reason) throws IOException {
    // From here on, what is found in the directory is half made, and not worth setting aside.
    new Identity(owner, Incarnation.NONE).write(disk);
    Layout.clear(disk);
    SharedLog log = LogRecovery.create(logSetup);
    state.create();
    disk.syncDirectory(Disk.ROOT);
    Incarnation incarnation = new Incarnation(newId(), newId());
    witness.swear(new Witness.Testimony(incarnation, log.syncs()));
    new Identity(owner, incarnation).write(disk);
    return new DataDirectory(incarnation, Standing.BLANK, reason, log);
  }

  private long newId() {
    return logSetup.random().nextLong(1, Long.MAX_VALUE);
  }
}
