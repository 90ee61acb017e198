package io.viewq.state.sessions;

import io.viewq.rows.Key;
import io.viewq.rows.RowFuzzer;
import org.junit.jupiter.api.Test;

class SessionRowFuzzTest {
  @Test
  void aSessionWithItsChain() {
    Key key = Key.of(KeyTags.SESSION, "freezer", "s");
    Session session = new Session(key, "robot", new Chain());
    for (int seq = 1; seq <= 100; seq++) {
      session.chain.add(seq, 1_000L * seq, 300L * seq);
    }
    RowFuzzer.fuzz(Session.CODEC, key, session);
  }
}
