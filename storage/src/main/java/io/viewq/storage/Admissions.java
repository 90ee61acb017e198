package io.viewq.storage;

import io.viewq.storage.identity.DeferredWitness;
import io.viewq.storage.log.LogSetup;
import io.viewq.storage.log.SharedLog;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/** The groups that have admitted the node's incarnation. For the ordering thread. */
public final class Admissions {
  private final DeferredWitness witness;
  private final SharedLog log;
  private final LogSetup setup;
  private final Set<Integer> groups = new HashSet<>();

  Admissions(DeferredWitness witness, SharedLog log, LogSetup setup) {
    this.witness = witness;
    this.log = log;
    this.setup = setup;
  }

  /** Call it before the group's replica notes in its journal that it has been admitted. */
  public void add(int group) {
    if (groups.isEmpty()) {
      setup.host().janitor().execute(this::deleteMark);
    }
    groups.add(group);
    witness.admit(
        log.groups(), groups.containsAll(log.groups()), setup.host().clock().wallMillis());
  }

  /**
   * A mark that outlives a crash is safe. The disk may then start unproven where it would have been
   * set aside, as it may after any reboot.
   */
  private void deleteMark() {
    try {
      setup.disk().delete(Layout.UNADMITTED_MARK);
    } catch (IOException e) {
      setup.host().failed().accept(e);
    }
  }
}
