package io.viewq.api.binary;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.viewq.api.connection.Exchange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection's waiting claims, by request id. Its memory shrinks again after a peak. */
final class WaitingClaims {
  private static final int SMALL_PEAK = 8;

  private LongObjectMap<Exchange> byId = new LongObjectHashMap<>();
  private int peak;

  int size() {
    return byId.size();
  }

  List<Exchange> all() {
    return List.copyOf(byId.values());
  }

  @Nullable Exchange get(long id) {
    return byId.get(id);
  }

  void put(long id, Exchange claim) {
    byId.put(id, claim);
    peak = Math.max(peak, byId.size());
  }

  @Nullable Exchange remove(long id) {
    Exchange claim = byId.remove(id);
    if (peak > SMALL_PEAK && byId.size() < peak / 4) {
      LongObjectMap<Exchange> smaller = new LongObjectHashMap<>();
      byId.entries().forEach(entry -> smaller.put(entry.key(), entry.value()));
      byId = smaller;
      peak = byId.size();
    }
    return claim;
  }
}
