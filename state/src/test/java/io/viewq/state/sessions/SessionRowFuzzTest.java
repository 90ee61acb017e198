package io.viewq.state.sessions;

import io.viewq.rows.Key;
import io.viewq.rows.RowFuzzer;
import io.viewq.rows.SharedNames;
import org.junit.jupiter.api.Test;

class SessionRowFuzzTest {
  @Test
  void aSessionWithItsChain() {
    Key key = Key.of(KeyTags.SESSION, "freezer", "s1");
    Session.Codec codec = new Session.Codec(new SharedNames(), new CachedSessions());
    Session session = codec.create(key, "robot");
    for (int seq = 1; seq <= 100; seq++) {
      session.chain.add(seq, 1_000L * seq, 300L * seq);
    }
    RowFuzzer.fuzz(codec, key, session);
  }
}
