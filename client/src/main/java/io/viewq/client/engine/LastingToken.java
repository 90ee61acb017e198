package io.viewq.client.engine;

import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Outlasts a failover at a moment when the application's token file is being replaced. */
final class LastingToken implements Supplier<String> {
  private static final Logger LOG = Logger.getLogger(LastingToken.class.getName());

  private final Supplier<String> source;
  private String last = "";
  private boolean isFailing;

  LastingToken(Supplier<String> source) {
    this.source = source;
  }

  @Override
  public synchronized String get() {
    try {
      String token = source.get().trim();
      last = token.isEmpty() ? last : token;
      isFailing = false;
    } catch (Exception e) { // Kotlin throws checked ones too.
      if (last.isEmpty()) {
        throw e;
      }
      if (!isFailing) {
        LOG.log(Level.WARNING, "The token supplier failed, so its last token is used.", e);
      }
      isFailing = true;
    }
    return last;
  }
}
