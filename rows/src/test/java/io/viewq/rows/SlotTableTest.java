package io.viewq.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SlotTableTest {
  @Test
  void itFindsJustTheKeysThatItHasAsItGrowsAndShrinks() {
    Rows<byte[]> rows =
        new RowCache(new CountingStore(), Long.MAX_VALUE).rows(Table.ROWS, new EncodedRows());
    Set<Key> model = new HashSet<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int percentKept : new int[] {90, 1, 50, 0}) {
      for (int step = 0; step < 30_000; step++) {
        Key key = Key.of(1, "zone", "é" + random.nextInt(3_000));
        assertThat(rows.isCached(key)).isEqualTo(model.contains(key));
        if (random.nextInt(100) < percentKept) {
          model.add(key);
          rows.create(key, new byte[0]);
        } else if (model.remove(key)) {
          rows.discard(key);
        }
      }
      assertThat(new HashSet<>(rows.cachedKeys())).isEqualTo(model);
    }
  }
}
