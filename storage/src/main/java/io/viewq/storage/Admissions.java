package io.viewq.storage;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.identity.DeferredWitness;
import io.viewq.storage.identity.DiskHistory;
import io.viewq.storage.identity.Witness.Testimony;
import io.viewq.storage.log.LogSetup;
import io.viewq.storage.log.SharedLog;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/** The groups that have admitted the node's incarnation. */
public final class Admissions {
  private final DeferredWitness witness;
  private final SharedLog log;
  private final LogSetup setup;
  private final Set<Integer> groups = new HashSet<>();
  private final Set<Integer> exempt = new HashSet<>();
  private final boolean hasServed;
  private long groupChanges;
  private long digest;
  private boolean isComplete;
  private volatile boolean hasAny;
  private volatile long completeGroups;

  Admissions(DeferredWitness witness, SharedLog log, LogSetup setup, DiskHistory history) {
    // A witness outlasts the node's directory if only its files were installed anew.
    hasServed =
        !history.entries().isEmpty()
            || witness.testimony().filter(seen -> seen.groups() != 0).isPresent();
    this.witness = witness;
    this.log = log;
    this.setup = setup;
    hasAny = !setup.disk().exists(Layout.UNADMITTED_MARK);
  }

  /**
   * Call it on the ordering thread, before the group's replica notes in its journal that it has
   * been admitted.
   */
  public void add(int group) {
    if (groups.isEmpty()) {
      setup.host().janitor().execute(this::deleteMark);
    }
    // Each view admits the node again, and a failover brings hundreds at once.
    if (groups.add(group) || log.groupChanges() != groupChanges) {
      groupChanges = log.groupChanges();
      isComplete = log.groups().stream().allMatch(it -> groups.contains(it) || exempt.contains(it));
      digest = Testimony.digestOf(log.groups());
    }
    witness.admit(digest, isComplete, setup.host().clock().wallMillis());
    hasAny = true;
    if (isComplete) {
      completeGroups = digest;
    }
  }

  /** Says, on the ordering thread, that the group's journal is a copy's, which has no vote. */
  public void exempt(int group) {
    exempt.add(group);
  }

  /** Call it once that journal has been dropped. */
  public void endExemption(int group) {
    exempt.remove(group);
  }

  /**
   * Whether groups have admitted some disk of this node, but none this one. It is then a new disk
   * or a wrong path, and nothing tells which. For any thread.
   */
  public boolean isSubstitute() {
    return hasServed && !hasAny;
  }

  /** Whether any group has ever admitted the disk. For any thread. */
  public boolean hasAny() {
    return hasAny;
  }

  /** Returns the groups' digest once all have admitted it, and 0 until then. For any thread. */
  long completeGroups() {
    return completeGroups;
  }

  /**
   * A mark that outlives a crash is safe. The disk may then start unproven where it would have been
   * set aside, as it may after any reboot. But one that came back after the last replica had left
   * would stay, and the node would pass for one on a wrong path. So the deletion is synced.
   */
  private void deleteMark() {
    try {
      setup.disk().delete(Layout.UNADMITTED_MARK);
      setup.disk().syncDirectory(Disk.ROOT);
    } catch (IOException e) {
      setup.host().failed().accept(e);
    }
  }
}
