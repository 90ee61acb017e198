package io.viewq.client.engine;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Outlasts a moment in which the token's supplier fails, as while its file is replaced. */
final class LastingToken {
  static final long PATIENCE_MILLIS = 30_000;

  private static final Logger LOG = Logger.getLogger(LastingToken.class.getName());

  private final Supplier<String> source;
  private final LongSupplier clock;
  private String last = "";
  private boolean isFailing;
  private @Nullable Long firstRefusedAt;

  LastingToken(Supplier<String> source, LongSupplier clock) {
    this.source = source;
    this.clock = clock;
  }

  /** Returns the supplier's token, or else its last. */
  synchronized Reading read() {
    try {
      String token = source.get().trim();
      if (token.isEmpty() && !last.isEmpty()) {
        throw new IllegalStateException("it returned no token");
      }
      last = token;
      isFailing = false;
      firstRefusedAt = null;
      return new Reading(token, null);
    } catch (Exception e) { // Kotlin throws checked ones too.
      if (last.isEmpty()) {
        throw e;
      }
      if (!isFailing) {
        LOG.log(Level.WARNING, "The token supplier failed, so its last token is used.", e);
      }
      isFailing = true;
      return new Reading(last, e);
    }
  }

  private synchronized boolean isPatient() {
    long now = clock.getAsLong();
    if (isFailing && firstRefusedAt == null) {
      firstRefusedAt = now;
    }
    return firstRefusedAt == null || now - firstRefusedAt < PATIENCE_MILLIS;
  }

  /** What one connection presents. */
  final class Reading {
    final String token;
    private final @Nullable Exception failure;

    private Reading(String token, @Nullable Exception failure) {
      this.token = token;
      this.failure = failure;
    }

    /**
     * Whether its refusal is no verdict yet, since it is only a former token. The patience ends, or
     * a supplier that has failed for good would never be reported.
     */
    boolean mayHaveSuccessor() {
      return failure != null && isPatient();
    }

    String explain(String refusal) {
      return failure == null ? refusal : refusal + " The token supplier failed: " + failure;
    }
  }
}
