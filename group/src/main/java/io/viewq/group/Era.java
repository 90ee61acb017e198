package io.viewq.group;

/**
 * An {@linkplain Epoch#era era} that one replica may begin.
 *
 * @param isGranted whether an authority outside the group has recorded it. Unless it is {@link
 *     Purpose#ORDINARY}, its first view then has the cause {@link View.Cause#NEW_ERA}
 */
public record Era(long number, boolean isGranted) {
  /** Why a flush needs one. */
  public enum Purpose {
    /** It goes on by an operator's word, perhaps without acknowledged entries. */
    RECOVERY,
    /** It is the first after a restore, or the host requires an era. */
    REQUIRED,
    /**
     * It loses nothing, but must pass a promise that was made to a recovery. That recovery may yet
     * begin its own era, so this flush cannot share it. Its view has its usual cause.
     */
    ORDINARY
  }

  /**
   * What a replica asks its host for, before a flush that leaves the era of its log.
   *
   * @param least the date, or else one above every era that the replica has heard of
   * @param replaces the era of the lineup among whose seats the flush counts its majority
   * @param nonce drawn at random, so that an era is granted to one request only
   */
  public record Request(long least, long replaces, long nonce, Purpose purpose) {
    /** Returns the answer of a host that has no authority to ask. */
    public Era ungranted() {
      return new Era(least, /* isGranted= */ false);
    }
  }
}
