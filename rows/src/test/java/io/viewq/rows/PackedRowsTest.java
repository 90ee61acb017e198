package io.viewq.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
  @Test
  void behavesLikeASortedMap() {
    Random random = new Random(1);
    PackedRows rows = new PackedRows();
    Map<Key, byte[]> expected = new TreeMap<>();
    for (int i = 0; i < 20_000; i++) {
      Key key = Key.tagged(1).number(random.nextInt(5_000)).build();
      if (random.nextInt(10) == 0) {
        assertThat(rows.get(key)).isEqualTo(expected.get(key));
      } else {
        expected.put(key, new RowWriter().unsigned(i).finish());
        rows.add(key, new RowWriter().unsigned(i));
      }
    }

    Map<Key, byte[]> written = new TreeMap<>();
    rows.forEachInKeyOrder((key, value) -> written.put(Key.wrap(key), value));
    assertThat(written).containsExactlyEntriesOf(expected);
  }
}
