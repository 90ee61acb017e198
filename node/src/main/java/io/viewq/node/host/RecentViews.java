package io.viewq.node.host;

import io.viewq.api.backend.Backend.SeenView;
import io.viewq.group.Clock;
import io.viewq.group.Status;
import io.viewq.group.View;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;

/**
 * A group's last views, and when they were installed.
 *
 * <p>A node that has been away delivers old views when it returns, so a view's age comes from the
 * group's {@linkplain io.viewq.group.Checkpoint#elapsedMillis elapsed time}. It is worked out at
 * each listing, because a node that has just woken first hears times that are as old as the views.
 */
final class RecentViews {
  private static final int VIEWS_KEPT = 16;

  private record Entry(View view, long elapsedMillis, long deliveredMonotonicMillis) {}

  private final Clock clock;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private Status status = Status.STARTING;
  private long downtimeMillis;

  /** Elapsed time minus the monotonic clock, as of when the replica last served. */
  private OptionalLong elapsedOffsetMillis = OptionalLong.empty();

  RecentViews(Clock clock) {
    this.clock = clock;
  }

  void statusChanged(Status status) {
    this.status = status;
    updateOffset();
  }

  /** Takes every view that is delivered, whether or not it is added. */
  void followDowntime(View view) {
    downtimeMillis = view.downtimeMillis();
    updateOffset();
  }

  /** The steps that prepare a move change no member, and would crowd out the views that do. */
  void add(View view, long elapsedMillis) {
    if (view.cause() == View.Cause.WISHED || view.cause() == View.Cause.ENLISTED) {
      return;
    }
    if (entries.size() == VIEWS_KEPT) {
      entries.removeFirst();
    }
    entries.add(new Entry(view, elapsedMillis, clock.monotonicMillis()));
  }

  /** Lists the oldest first. A replica that has yet to serve cannot date any, and lists none. */
  List<SeenView> list() {
    return elapsedOffsetMillis.isEmpty() ? List.of() : entries.stream().map(this::dated).toList();
  }

  private SeenView dated(Entry entry) {
    long installedMillis =
        Math.min(
            entry.deliveredMonotonicMillis(),
            entry.elapsedMillis() - elapsedOffsetMillis.orElseThrow());
    long ageMillis = clock.monotonicMillis() - installedMillis;
    return new SeenView(entry.view(), clock.wallMillis() - ageMillis);
  }

  private void updateOffset() {
    if (status.serving()) {
      elapsedOffsetMillis = OptionalLong.of(status.clockOffsetMillis() + downtimeMillis);
    }
  }
}
