package io.viewq.group;

/**
 * An {@linkplain Epoch#era era} that one replica may begin.
 *
 * @param isGranted whether an authority outside the group has recorded it. Its first view then has
 *     the cause {@link View.Cause#NEW_ERA}
 */
public record Era(long number, boolean isGranted) {
  /**
   * What a replica asks its host for, before a flush that may go on without acknowledged entries.
   *
   * @param least the date, or else one above every era that the replica has heard of
   * @param replaces the era of the lineup among whose seats the flush counts its majority
   * @param nonce drawn at random, so that an era is granted to one request only
   * @param isRecovery false for the first flush of a group that was restored from a backup
   */
  public record Request(long least, long replaces, long nonce, boolean isRecovery) {
    /** Returns the answer of a host that has no authority to ask. */
    public Era ungranted() {
      return new Era(least, /* isGranted= */ false);
    }
  }
}
