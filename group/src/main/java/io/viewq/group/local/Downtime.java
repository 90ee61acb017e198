package io.viewq.group.local;

import io.viewq.group.Epoch;
import io.viewq.group.message.ReplicaReport.Reading;
import java.util.List;

/**
 * The time that group time has missed while no replica ran. After a reboot only wall clocks can
 * tell, and they may be wrong either way, so what counts is the elapsed time that a majority have
 * reached.
 */
final class Downtime {
  private Downtime() {}

  /**
   * Returns how far the group's elapsed time is ahead of that group time; 0 if nobody can tell.
   *
   * <p>The adopted epoch may have reached only a minority, so replicas that last followed an
   * earlier one vouch too. But they cannot raise the result above what the others say: their
   * readings still hold whatever time was lost since, and that would cut newer windows short.
   *
   * @param unbroken those of the readings whose replicas have not restarted. No wall clock knows
   *     better than they do
   */
  static long missedBy(
      Reading adopted, List<Reading> elapsed, List<Reading> unbroken, int majority) {
    List<Reading> all = elapsed.stream().filter(it -> !it.epoch().equals(Epoch.NONE)).toList();
    List<Reading> current =
        all.stream().filter(it -> !adopted.epoch().isAfter(it.epoch())).toList();
    if (all.size() < majority || current.isEmpty()) {
      return 0;
    }
    long elapsedMillis =
        Math.min(reachedBy(majority, all), reachedBy(Math.min(majority, current.size()), current));
    if (!unbroken.isEmpty()) {
      elapsedMillis = Math.min(elapsedMillis, reachedBy(1, unbroken));
    }
    return Math.max(0, elapsedMillis - adopted.timeMillis());
  }

  private static long reachedBy(int count, List<Reading> readings) {
    long[] ascending = readings.stream().mapToLong(Reading::timeMillis).sorted().toArray();
    return ascending[ascending.length - count];
  }
}
