package io.viewq.storage.identity;

import java.util.Optional;

/**
 * Keeps a new disk's testimony from the node's witness until a group admits that disk. The disk may
 * be a mistake, such as a mistyped path or an empty mount point, and until then the witness can
 * still vouch for the real one. Any thread may call it.
 */
public final class DeferredWitness implements Witness {
  private final Witness witness;
  private Optional<Testimony> own = Optional.empty();
  private boolean isDeferred;

  public DeferredWitness(Witness witness) {
    this.witness = witness;
  }

  /** Returns what the node's witness holds, which may be about another disk. */
  @Override
  public synchronized Optional<Testimony> testimony() {
    return witness.testimony();
  }

  @Override
  public synchronized void swear(Testimony testimony) {
    own = Optional.of(testimony);
    long disk = testimony.incarnation().disk();
    isDeferred = testimony().filter(seen -> seen.incarnation().disk() != disk).isPresent();
    if (!isDeferred) {
      witness.swear(testimony);
    }
  }

  @Override
  public synchronized void advance(long syncs) {
    own = own.map(last -> last.withSyncs(syncs));
    if (!isDeferred) {
      witness.advance(syncs);
    }
  }

  /** Makes the witness speak for this disk, which some or all of those groups have admitted. */
  public synchronized void admit(long groupsDigest, boolean byEveryGroup, long wallMillis) {
    Testimony last = own.orElseThrow();
    Admission admission =
        byEveryGroup && last.admission() == Admission.PARTIAL
            ? Admission.COMPLETE
            : last.admission();
    Testimony next =
        new Testimony(last.incarnation(), last.syncs(), admission, groupsDigest, wallMillis);
    own = Optional.of(next);
    isDeferred = false;
    witness.swear(next);
  }
}
