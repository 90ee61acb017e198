package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.state.Device;
import io.viewq.state.validation.ValidRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallTableTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100_000})
  void agreesWithAMapAsItGrowsAndShrinks(int hashes) throws Exception {
    CallTable table = new CallTable((a, b) -> a.session().equals(b.session()));
    Map<String, Call> model = new HashMap<>();
    Random random = new Random(hashes);
    for (int step = 0; step < 60_000; step++) {
      boolean isLull = step / 10_000 % 2 == 1;
      String session = "s" + random.nextInt(isLull ? 3 : 300);
      int hash = session.hashCode() % hashes;
      Call call = Call.of(ValidRequest.of(new Device(session).enqueue("x")), new Client());
      if (step % 20_000 == 10_000) {
        model.values().forEach(it -> table.remove(it, it.session().hashCode() % hashes));
        model.clear();
      }
      table.remove(call, hash); // One that is only alike stays.
      assertThat(table.find(call, hash)).isSameAs(model.get(session));
      if (random.nextBoolean()) {
        assertThat(table.addIfAbsent(call, hash)).isSameAs(model.putIfAbsent(session, call));
      } else if (model.containsKey(session)) {
        table.remove(model.remove(session), hash);
      }
    }
  }
}
