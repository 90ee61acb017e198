package io.viewq.state.tasks;

import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.QuarantineInfo;
import io.viewq.rows.Changes;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * The zones in which no robot may move. A group that begins a new era may have lost claims and
 * completions, so its locks no longer say which pallets are in use. Until a person has checked a
 * zone and resumed it, no claim succeeds there, no lease ends, and no holder goes on.
 *
 * <p>It lists the zones that are let out, since the lost entries may have made any zone or queue.
 * It is a row of the group, so snapshots, backups and groups that are split off have it too.
 */
public final class Quarantine {
  /** Every claim in a quarantined group looks through them. */
  public static final int MOST_PREFIXES = 1_000;

  /** That in which it began, or 0 while there is none. */
  private long era;

  private long keptPosition;
  private final List<ZonePrefix> resumedPrefixes = new ArrayList<>();
  private boolean isRenewingTokens;
  private boolean isWritten = true;

  Quarantine(Store store) {
    byte[] row = store.get(Table.ROWS, Keys.QUARANTINE.bytes());
    if (row != null) {
      RowReader in = new RowReader(row);
      era = in.unsigned();
      keptPosition = in.unsigned();
      isRenewingTokens = in.flag();
      resumedPrefixes.addAll(in.list(each -> ZonePrefix.of(each.text(), each.flag())));
    }
  }

  public long era() {
    return era;
  }

  /** Whether it holds for that zone. */
  public boolean covers(String zone) {
    return era != 0 && resumedPrefixes.stream().noneMatch(it -> it.covers(zone));
  }

  public boolean mayCoverSomeOf(ZonePrefix zones) {
    return era != 0 && resumedPrefixes.stream().noneMatch(it -> it.includes(zones));
  }

  /** Whether a {@link TokenRenewal} is under way. No token counts meanwhile. */
  public boolean isRenewingTokens() {
    return isRenewingTokens;
  }

  /** Whether resuming that prefix would keep within {@link #MOST_PREFIXES}. */
  public boolean hasRoomFor(ZonePrefix prefix) {
    return resumedPrefixes.stream().filter(it -> !prefix.includes(it)).count() < MOST_PREFIXES;
  }

  /** Names no resumed prefix apart from those zones, which may be all that a token can see. */
  public QuarantineInfo.Builder describe(ZonePrefix zones) {
    return QuarantineInfo.newBuilder()
        .setEra(era)
        .setKeptPosition(keptPosition)
        .addAllResumedPrefixes(
            resumedPrefixes.stream().filter(zones::overlaps).map(ZonePrefix::text).toList());
  }

  /** Replaces any earlier one, so zones that had been resumed must be checked again. */
  void begin(long newEra, long newKeptPosition) {
    era = newEra;
    keptPosition = newKeptPosition;
    resumedPrefixes.clear();
    isRenewingTokens = true;
    isWritten = false;
  }

  void noteTokensRenewed() {
    isRenewingTokens = false;
    isWritten = false;
  }

  void resume(ZonePrefix prefix) {
    resumedPrefixes.removeIf(prefix::includes);
    if (prefix.text().isEmpty()) {
      era = 0;
    } else {
      resumedPrefixes.add(prefix);
    }
    isWritten = false;
  }

  void writeBack(Changes changes) {
    if (isWritten) {
      return;
    }
    isWritten = true;
    if (era == 0) {
      changes.delete(Table.ROWS, Keys.QUARANTINE.bytes());
      return;
    }
    RowWriter out = new RowWriter().unsigned(era).unsigned(keptPosition).flag(isRenewingTokens);
    out.unsigned(resumedPrefixes.size());
    resumedPrefixes.forEach(it -> out.text(it.text()).flag(it.hasSiteZone()));
    changes.put(Table.ROWS, Keys.QUARANTINE.bytes(), out.finish());
  }
}
