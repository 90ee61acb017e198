package io.viewq.dispatch.sessions;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowFuzzer;
import org.junit.jupiter.api.Test;

class SessionRowFuzzTest {
  @Test
  void aSessionWithItsChain() {
    Key key = Key.of(Tags.SESSION, "freezer", "s");
    Session session = new Session(key, "robot", new Chain());
    for (int seq = 1; seq <= 100; seq++) {
      session.chain.add(seq, 1_000L * seq, 300L * seq);
    }
    RowFuzzer.fuzz(Session.CODEC, key, session);
  }
}
