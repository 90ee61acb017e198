package io.viewq.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class EncodingTest {
  private static final List<String> TEXTS =
      List.of("", "\0", "\0\0", "\u0001", "a", "a\0", "ab", "a".repeat(99) + "z", "b", "é", "📦");

  private static Set<Long> numbersAroundEveryPowerOfTwo() {
    TreeSet<Long> numbers = new TreeSet<>();
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (int step = -1; step <= 1; step++) {
        numbers.add((1L << bit) + step);
        numbers.add(-(1L << bit) + step);
      }
    }
    return numbers;
  }

  @Test
  void keysSortAsTheirNumbersAndGiveTheirFieldsBack() {
    for (String text : TEXTS) {
      List<Key> keys = new ArrayList<>();
      for (long number : numbersAroundEveryPowerOfTwo()) {
        Key key = Key.tagged(0x90).text(text).number(number).text(text).build();
        Key.Reader fields = Key.wrap(key.bytes().clone()).fields();
        assertThat(fields.text()).isEqualTo(text);
        assertThat(fields.number()).isEqualTo(number);
        assertThat(fields.text()).isEqualTo(text);
        keys.add(key);
      }
      assertThat(keys).isSorted().doesNotHaveDuplicates();
    }
  }

  @Test
  void rowsGiveBackTheirFields() {
    RowWriter out = new RowWriter();
    ByteString large = ByteString.copyFromUtf8("x".repeat(1_000));
    for (long number : numbersAroundEveryPowerOfTwo()) {
      out.unsigned(number).signed(number).flag(number > 0).text("é").optionalText(null);
      out.optionalText("").optionalBytes(null).bytes(large);
      RowReader in = new RowReader(out.finish());
      assertThat(in.unsigned()).isEqualTo(number);
      assertThat(in.signed()).isEqualTo(number);
      assertThat(in.flag()).isEqualTo(number > 0);
      assertThat(in.text()).isEqualTo("é");
      assertThat(in.optionalText()).isNull();
      assertThat(in.optionalText()).isEmpty();
      assertThat(in.optionalBytes()).isNull();
      assertThat(in.bytes().toStringUtf8()).isEqualTo(large.toStringUtf8());
      assertThat(in.hasMore()).isFalse();
    }
  }
}
