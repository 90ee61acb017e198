package io.viewq.dispatch.sessions;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowFuzzer;
import org.junit.jupiter.api.Test;

class SessionRowFuzzTest {
  @Test
  void aSessionWithItsChain() {
    Key key = Key.tagged(Tags.SESSION).text("s").build();
    Session session = new Session(key, "freezer", "robot", new Chain());
    for (int seq = 1; seq <= 12; seq++) {
      session.chain.add(seq, 1_000L * seq, 300L * seq);
    }
    RowFuzzer.fuzz(Session.CODEC, key, session);
  }
}
