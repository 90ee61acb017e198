package io.viewq.state.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.rows.CountingStore;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.Table;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IndexesTest {

  /** Enough for three levels. */
  private static final int ENTRIES = 3 * Indexes.PAGE_ENTRIES * Indexes.PAGE_ENTRIES;

  enum Arrival {
    ASCENDING,
    DESCENDING,
    RANDOM
  }

  private final Key index = Keys.offered(1);
  private final Random random = new Random(1);
  private final CountingStore store = new CountingStore();
  private final RowCache cache = new RowCache(store, 200_000);
  private final Indexes indexes = new Indexes(cache, new Ledger(store, 0));
  private final TreeMap<Rank, IndexEntry> expected = new TreeMap<>();
  private long ticket;

  @ParameterizedTest
  @EnumSource
  void behavesLikeASortedMapAndLeavesNoPageBehind(Arrival arrival) {
    while (expected.size() < ENTRIES) {
      step(arrival, 80);
    }
    assertThat(indexes.list(index, Rank.LOWEST, Integer.MAX_VALUE))
        .isEqualTo(expected.values().stream().toList());
    while (!expected.isEmpty()) {
      step(arrival, 20);
    }
    store.write(Checkpoint.ORIGIN, cache::writeBack);
    assertThat(store.contents(Table.INDEXES)).isEmpty();
  }

  private void step(Arrival arrival, int percentAdditions) {
    if (expected.isEmpty() || random.nextInt(100) < percentAdditions) {
      add(arrival);
    } else {
      Rank near = expected.ceilingKey(probe(arrival));
      Rank victim = near == null || random.nextBoolean() ? expected.firstKey() : near;
      indexes.remove(index, victim);
      expected.remove(victim);
    }
    Rank probe = probe(arrival);
    assertThat(indexes.first(index)).isEqualTo(valueOf(expected.firstEntry()));
    assertThat(indexes.ceiling(index, probe)).isEqualTo(valueOf(expected.ceilingEntry(probe)));
    assertThat(indexes.floor(index, probe)).isEqualTo(valueOf(expected.floorEntry(probe)));
    if (random.nextInt(500) == 0) {
      checkSummaries(probe, probe(arrival));
      store.write(Checkpoint.ORIGIN, cache::writeBack);
    }
  }

  private void checkSummaries(Rank from, Rank to) {
    assertThat(indexes.countBelow(index, from)).isEqualTo(expected.headMap(from).size());
    long millis = random.nextInt(200);
    assertThat(indexes.list(index, from, millis, ENTRIES))
        .isEqualTo(
            expected.tailMap(from).values().stream()
                .filter(entry -> entry.rank().readyMillis() <= millis)
                .toList());
    if (from.isBefore(to)) {
      expected.subMap(from, to).keySet().stream()
          .mapToLong(Rank::readyMillis)
          .min()
          .ifPresent(min -> assertThat(indexes.earliestMillis(index, from, to)).isEqualTo(min));
    }
  }

  private void add(Arrival arrival) {
    Rank rank = Rank.of(value(arrival, ++ticket), ticket).readyAt(random.nextInt(ENTRIES));
    Key target = Keys.task("zone", "task-" + random.nextInt(1_000));
    indexes.add(index, rank, target);
    expected.put(rank, new IndexEntry(rank, target));
  }

  private Rank probe(Arrival arrival) {
    return Rank.of(value(arrival, random.nextLong(ticket + 1)), 0);
  }

  private long value(Arrival arrival, long turn) {
    return switch (arrival) {
      case ASCENDING -> turn;
      case DESCENDING -> -turn;
      case RANDOM -> random.nextLong();
    };
  }

  private static IndexEntry valueOf(Map.Entry<Rank, IndexEntry> entry) {
    return entry == null ? null : entry.getValue();
  }
}
