package io.viewq.state.events;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The reason or the result that a change was given. Most have neither.
 *
 * @param result one that is small enough to be kept in the event
 * @param resultPlace where {@link LargeResults} has a larger one, or 0
 */
public record EventDetails(@Nullable String reason, @Nullable ByteString result, long resultPlace) {
  public static final EventDetails NONE = new EventDetails(null, null, 0);
}
