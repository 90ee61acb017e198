package io.viewq.rows;

/** A setting on which the stored keys depend is not the one that they were made with. */
public final class ChangedSettingException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private ChangedSettingException(String message) {
    super(message);
  }

  /** Throws unless the two are equal. {@code key} is the setting's name in {@code node.toml}. */
  public static void check(String meaning, String key, long givenMillis, long storedMillis) {
    if (givenMillis != storedMillis) {
      throw new ChangedSettingException(
          "the %s is %s ms, but the cluster was created with %s ms; set %s back in node.toml"
              .formatted(meaning, givenMillis, storedMillis, key));
    }
  }
}
