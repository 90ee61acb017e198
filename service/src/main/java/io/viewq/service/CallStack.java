package io.viewq.service;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls from any threads to one, in their order, linked through their own fields. The taker
 * pays for one atomic step, however many have gathered.
 */
public final class CallStack {
  private final AtomicReference<@Nullable Call> newest = new AtomicReference<>();
  private final boolean isOfAnswered;

  /** The oldest of those that the taker has gathered, and not yet polled. */
  private @Nullable Call gathered;

  private CallStack(boolean isOfAnswered) {
    this.isOfAnswered = isOfAnswered;
  }

  /** Makes one for the way to a dispatcher. */
  public static CallStack ofArrivals() {
    return new CallStack(false);
  }

  /** Makes one for the way back. */
  public static CallStack ofAnswered() {
    return new CallStack(true);
  }

  /** Returns whether it is the first since the taker last gathered. For any thread. */
  public boolean add(Call call) {
    Call older;
    do {
      older = newest.get();
      link(call, older);
    } while (!newest.compareAndSet(older, call));
    return older == null;
  }

  /** Whether any have been added since the taker last gathered. For any thread. */
  public boolean hasNew() {
    return newest.get() != null;
  }

  /**
   * Has {@link #poll} return those that were added so far, unless it has earlier ones left. Returns
   * whether it has any.
   */
  public boolean gather() {
    if (gathered == null && hasNew()) {
      Call oldest = null;
      for (Call call = newest.getAndSet(null); call != null; ) {
        Call older = linkOf(call);

        link(call, oldest);
        oldest = call;
        call = older;
      }
      gathered = oldest;
    }
    return gathered != null;
  }

  public @Nullable Call poll() {
    Call call = gathered;
    if (call != null) {
      gathered = linkOf(call);
      link(call, null);
    }
    return call;
  }

  private @Nullable Call linkOf(Call call) {
    return isOfAnswered ? call.nextAnswered : call.nextArrival;
  }

  private void link(Call call, @Nullable Call next) {
    if (isOfAnswered) {
      call.nextAnswered = next;
    } else {
      call.nextArrival = next;
    }
  }
}
