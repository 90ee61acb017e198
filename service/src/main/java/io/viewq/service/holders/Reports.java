package io.viewq.service.holders;

import io.viewq.group.detector.Waits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What other nodes have said of their waits. A report grows older until the next replaces it. The
 * last one before a silence or a restart is never replaced, since requests may have been lost then,
 * or given up. It is forgotten after {@link HolderWaits#SILENCE_MILLIS}, which bounds the delay
 * that a node can cause by failing again and again. Any thread may call it.
 */
final class Reports<K> {
  private record Report<K>(K source, long process, Waits waits, long atMillis) {}

  private final Map<K, Report<K>> latest = new HashMap<>();

  /** The latest, and those before a silence or a restart. */
  private final List<Report<K>> counted = new ArrayList<>();

  synchronized void add(K source, long process, Waits waits, long nowMillis) {
    forgetOld(nowMillis);
    Report<K> report = new Report<>(source, process, waits, nowMillis);
    Report<K> last = latest.put(source, report);
    if (last != null
        && last.process == process
        && nowMillis - last.atMillis <= HolderWaits.GAP_MILLIS) {
      counted.remove(last);
    }
    counted.add(report);
  }

  /** Says that the source's latest report was its last, and leaves nothing waiting. */
  synchronized void end(K source) {
    counted.remove(latest.remove(source));
  }

  /** The same, unless that report has grown to a wait that would be taken for a silence. */
  synchronized void endUnlessLate(K source, long nowMillis) {
    Report<K> last = latest.get(source);
    if (last != null
        && last.waits.longestMillis() + (nowMillis - last.atMillis) <= HolderWaits.GAP_MILLIS) {
      end(source);
    }
  }

  /** Returns the longest wait in a group, by the sources that count. */
  synchronized long millisOf(int group, Predicate<K> counts, long nowMillis) {
    forgetOld(nowMillis);
    long longestMillis = 0;
    for (Report<K> report : counted) {
      if (counts.test(report.source)) {
        long waitedMillis = report.waits.millisOf(group) + (nowMillis - report.atMillis);
        longestMillis = Math.max(longestMillis, waitedMillis);
      }
    }
    return longestMillis;
  }

  /** Raises the waits of that group's parts, by their numbers, to what those sources say. */
  synchronized void addPartsOf(
      int group, Predicate<K> counts, long nowMillis, Map<Integer, Long> partMillis) {
    for (Report<K> report : counted) {
      report
          .waits
          .groupMillis()
          .forEach(
              (key, millis) -> {
                if (Waits.isPartOf(group, key) && counts.test(report.source)) {
                  partMillis.merge(
                      Waits.partOf(key), millis + (nowMillis - report.atMillis), Math::max);
                }
              });
    }
  }

  synchronized Waits all(long nowMillis) {
    forgetOld(nowMillis);
    Waits all = Waits.NONE;
    for (Report<K> report : counted) {
      all = all.and(report.waits.after(nowMillis - report.atMillis));
    }
    return all;
  }

  /** They are in order of arrival, but for the moment that a thread took to get here. */
  private void forgetOld(long nowMillis) {
    while (!counted.isEmpty()
        && nowMillis - counted.getFirst().atMillis > HolderWaits.SILENCE_MILLIS) {
      Report<K> old = counted.removeFirst();
      latest.remove(old.source, old);
    }
  }
}
