package io.viewq.node.standby;

import static java.util.Comparator.comparingLong;

import io.viewq.group.copy.StableLog;
import io.viewq.group.log.Mark;
import io.viewq.node.standby.SpoolFiles.Extent;
import io.viewq.storage.log.SharedLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the entries that a standby lacks before this node's log drops them, so that it can resume
 * after a long cut. It never holds the log back, and gives the spool up when the disk is needed.
 */
final class Spooler {
  private static final Logger LOG = LoggerFactory.getLogger(Spooler.class);

  /** An entry is spooled once the standby has lacked it for this long. */
  private static final int PATIENCE_MILLIS = 5_000;

  /** Or once the log has grown by this part of its size since, as under a bulk load. */
  private static final int LOG_SHARE = 8;

  private static final int BLOCK_BYTES = 256 << 10;

  /** A group whose spool has been given up or has failed begins no other for this long. */
  private static final int REST_MILLIS = 60_000;

  private static final long UNKNOWN = -1;

  private record Sample(long atMillis, long logBytes, long stableIndex) {}

  private static final class Spooled {
    /** By the sites whose standbys copy the group, the index after which each needs entries. */
    final Map<String, Long> needs = new TreeMap<>();

    final Deque<Sample> samples = new ArrayDeque<>();
    long dueIndex;
    long releasedIndex;
    long restsUntilMillis = Long.MIN_VALUE;

    /** A standby that has nothing yet needs no entries. 0 if none does. */
    long neededAfter() {
      return needs.values().stream().filter(it -> it != 0).min(Long::compare).orElse(0L);
    }
  }

  private final StandbyContext node;
  private final SpoolFiles files;
  private final Map<Integer, Spooled> groups = new TreeMap<>();

  /** The groups that have work on the spool's thread, and so an extent that is about to change. */
  private final Set<Integer> busy = new HashSet<>();

  private boolean isOpening;
  private boolean isOpen;

  Spooler(StandbyContext node) {
    this.node = node;
    this.files = new SpoolFiles(node.means().disk(), node.means().spoolFileBytes());
  }

  /** Takes the sites whose standbys copy each of this node's groups. */
  void follow(Map<Integer, List<String>> sites) {
    groups.keySet().retainAll(sites.keySet());
    sites.forEach(
        (group, names) -> {
          Map<String, Long> needs = groups.computeIfAbsent(group, _ -> new Spooled()).needs;
          needs.keySet().retainAll(names);
          names.forEach(name -> needs.putIfAbsent(name, UNKNOWN));
        });
  }

  void take(StandbyMessage.Needs news) {
    news.indexes()
        .forEach(
            (group, index) -> {
              Spooled spooled = groups.get(group);
              if (spooled != null) {
                spooled.needs.replace(news.site(), index);
              }
            });
  }

  /** Whether the last word of a standby was that it goes on from that index. */
  boolean isNeededAfter(int group, long index) {
    Spooled spooled = groups.get(group);
    return spooled != null && spooled.needs.containsValue(index);
  }

  /** For any thread. */
  long sizeBytes() {
    return files.sizeBytes();
  }

  boolean hasWork() {
    return !groups.isEmpty() || (isOpening && !isOpen) || !files.extents().isEmpty();
  }

  /** Answers from the spool, if that leads up to this log. It gives no entries if it cannot. */
  void read(StandbyMessage.Pull request, StableLog log, Consumer<List<byte[]>> done) {
    Extent extent = files.extents().get(request.group());
    if (extent == null || !leadsTo(extent, log)) {
      done.accept(List.of());
      return;
    }
    node.means()
        .spoolThread()
        .execute(
            () -> {
              List<byte[]> entries =
                  files.read(request.group(), request.after(), request.maxBytes());
              node.ordering().execute(() -> done.accept(entries));
            });
  }

  private static boolean leadsTo(Extent extent, StableLog log) {
    return log.continues(extent.end());
  }

  void tick() {
    long nowMillis = node.clock().monotonicMillis();
    if (!isOpening) {
      isOpening = true;
      inTurn(/* group= */ -1, files::open, () -> isOpen = true);
    }
    if (!isOpen) {
      return;
    }

    files.extents().keySet().stream().filter(it -> !groups.containsKey(it)).forEach(this::discard);
    keepWithinBounds(nowMillis);
    groups.forEach(
        (group, spooled) -> logOf(group).ifPresent(log -> sample(spooled, log, nowMillis)));
    groups.keySet().forEach(this::advance);
  }

  /** It leaves as much space spare as it takes, so it is gone before any enqueue is refused. */
  private void keepWithinBounds(long nowMillis) {
    if (files.sizeBytes() > mostBytes()) {
      files.extents().entrySet().stream()
          .max(comparingLong(it -> it.getValue().bytes()))
          .map(Map.Entry::getKey)
          .filter(group -> !busy.contains(group))
          .ifPresent(group -> giveUp(group, nowMillis));
    }
  }

  private long mostBytes() {
    return node.storage().isDiskLow()
        ? 0
        : Math.min(files.limitBytes(), node.storage().space().spareBytes());
  }

  private void giveUp(int group, long nowMillis) {
    LOG.warn(
        "the disk has no room for all that the standby lacks of group {}, which it may have to copy anew",
        group);
    Optional.ofNullable(groups.get(group))
        .ifPresent(it -> it.restsUntilMillis = nowMillis + REST_MILLIS);
    discard(group);
  }

  private void sample(Spooled spooled, StableLog log, long nowMillis) {
    SharedLog shared = node.storage().directory().log();
    spooled.samples.add(new Sample(nowMillis, shared.bytesWritten(), log.end().index()));
    for (Sample oldest = spooled.samples.peek();
        oldest != null
            && (nowMillis - oldest.atMillis() >= PATIENCE_MILLIS
                || shared.bytesWritten() - oldest.logBytes() > shared.sizeBytes() / LOG_SHARE);
        oldest = spooled.samples.peek()) {
      spooled.dueIndex = spooled.samples.remove().stableIndex();
    }
  }

  private void advance(int group) {
    Spooled spooled = groups.get(group);
    StableLog log = logOf(group).orElse(null);
    if (spooled == null || log == null || busy.contains(group)) {
      return;
    }
    long needed = spooled.neededAfter();
    Extent extent = files.extents().get(group);
    if (extent == null) {
      // Until the standby has spoken, it may lack all that the log has.
      long from = needed == UNKNOWN ? log.floor().index() : needed;
      if (needed != 0 && from >= log.floor().index()) {
        spool(group, spooled, log, from);
      }
    } else if (needed == 0 || needed >= extent.end().index() || !leadsTo(extent, log)) {
      discard(group);
    } else if (needed != spooled.releasedIndex) {
      spooled.releasedIndex = needed;
      inTurn(group, () -> files.release(group, needed), () -> advance(group));
    } else {
      spool(group, spooled, log, extent.end().index());
    }
  }

  private void spool(int group, Spooled spooled, StableLog log, long afterIndex) {
    // An entry without a predecessor is of no use, since a copy begins with a snapshot.
    Mark after = log.markAt(Math.max(1, afterIndex));
    if (after.index() >= Math.min(spooled.dueIndex, log.end().index())
        || node.clock().monotonicMillis() < spooled.restsUntilMillis
        || files.sizeBytes() > mostBytes()
        || node.storage().isDiskLow()) {
      return;
    }
    busy.add(group);
    log.read(
        after,
        BLOCK_BYTES,
        entries -> {
          busy.remove(group);
          if (!entries.isEmpty()) {
            inTurn(
                group, () -> files.append(group, after, entries), () -> appended(group, spooled));
          }
        });
  }

  private void appended(int group, Spooled spooled) {
    if (files.extents().containsKey(group)) {
      advance(group);
    } else {
      spooled.restsUntilMillis = node.clock().monotonicMillis() + REST_MILLIS;
    }
  }

  private void discard(int group) {
    if (!busy.contains(group)) {
      inTurn(group, () -> files.discard(group), () -> {});
    }
  }

  private void inTurn(int group, Runnable work, Runnable then) {
    busy.add(group);
    node.means()
        .spoolThread()
        .execute(
            () -> {
              work.run();
              node.ordering()
                  .execute(
                      () -> {
                        busy.remove(group);
                        then.run();
                      });
            });
  }

  private Optional<StableLog> logOf(int group) {
    return node.replicas().apply(group).map(donor -> donor.source().log());
  }
}
