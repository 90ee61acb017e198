package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import io.viewq.state.tasks.Prerequisites.Awaited;
import java.util.List;

/**
 * The tasks of a {@linkplain StepSurveys wide enqueue} that know what they wait for, but are not
 * yet in those tasks' indexes of {@link Dependants}. Timers add them, oldest first. Meanwhile no
 * {@link Cascade} of the zone ends, so each outcome reaches them later.
 *
 * <p>This is no {@link Job}, or it would take turns with all the cascades that wait for it.
 */
final class PendingLinks {
  private static final int MOST_ZONES = 16;
  private static final int MOST_LINKS_PER_RUN = 1_024;

  private record Unlinked(Name zone, List<String> ids) {}

  private final Key inTurn = Keys.pendingLinksInTurn();
  private final Rows<Unlinked> rows;
  private final Indexes indexes;

  PendingLinks(RowCache cache, Indexes indexes) {
    this.rows = cache.countedRows(Table.ROWS, new Codec(), Keys.PENDING_LINKS_CENSUS);
    this.indexes = indexes;
  }

  boolean isEmpty() {
    return rows.count() == 0;
  }

  boolean hasAnyIn(String zone) {
    return !isEmpty() && rows.get(Keys.pendingLinks(Name.of(zone))) != null;
  }

  boolean hasRoomIn(Name zone) {
    return rows.count() < MOST_ZONES && !hasAnyIn(zone.text());
  }

  /** Takes the ids of blocked tasks, in a zone that has room. */
  void add(Name zone, List<String> ids) {
    Key key = Keys.pendingLinks(zone);
    IndexEntry last = indexes.floor(inTurn, Rank.ofTicket(Long.MAX_VALUE));
    rows.create(key, new Unlinked(zone, ids));
    indexes.add(inTurn, Rank.ofTicket(last == null ? 0 : last.rank().ticket() + 1), key);
  }

  /** Links some of one zone's tasks, which then goes behind the other zones. */
  void linkSome(Tables tables) {
    if (isEmpty()) {
      return;
    }
    IndexEntry first = Linked.row(indexes.first(inTurn), inTurn);
    Unlinked unlinked = Linked.row(rows.get(first.target()), first.target());
    rows.delete(first.target());
    indexes.remove(inTurn, first.rank());
    List<String> ids = unlinked.ids();
    int most = Math.min(MOST_LINKS_PER_RUN, tables.budget().workPerSearch());
    int done = 0;
    for (int links = 0; done < ids.size() && links < most; done++) {
      links += 1 + link(tables, Keys.task(unlinked.zone(), ids.get(done)));
    }
    if (done < ids.size()) {
      add(unlinked.zone(), List.copyOf(ids.subList(done, ids.size())));
    }
  }

  /** The task may have finished since, or its id be another's. Returns how many it waits for. */
  private int link(Tables tables, Key key) {
    tables.room().make();
    Task task = tables.live().peek(key);
    if (task == null || task.prerequisites == null) {
      return 0;
    }
    Rank rank = Rank.ofTicket(task.ticket);
    for (Awaited awaited : task.prerequisites.tasks()) {
      tables.budget().spendOnTask();
      Key index = Keys.dependants(awaited.dependants());
      if (!indexes.contains(index, rank)) {
        indexes.add(index, rank, key);
      }
    }
    return task.prerequisites.tasks().size();
  }

  private static final class Codec implements RowCodec<Unlinked> {
    @Override
    public void write(Unlinked unlinked, RowWriter out) {
      out.name(unlinked.zone()).unsigned(unlinked.ids().size());
      unlinked.ids().forEach(out::text);
    }

    @Override
    public Unlinked read(Key key, RowReader in) {
      return new Unlinked(in.name(), in.list(RowReader::text));
    }

    @Override
    public int heapBytes(Unlinked unlinked) {
      return 96 + unlinked.ids().stream().mapToInt(id -> 48 + id.length()).sum();
    }
  }
}
