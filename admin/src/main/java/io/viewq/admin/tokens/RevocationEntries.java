package io.viewq.admin.tokens;

import static java.util.stream.Collectors.toMap;

import io.viewq.admin.tokens.IssuedTokens.Entry;
import io.viewq.cluster.security.RevocationText;
import io.viewq.cluster.topology.Revocations;
import io.viewq.cluster.topology.Topology;
import io.viewq.state.access.Revocation;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Words revocations so that the map's list need never stay full. Only the operator's record says
 * when a token expires, which key signed it, and which keys came before the present one.
 */
public record RevocationEntries(Topology map, List<Entry> issued, Instant now) {
  /** A list up to this length has only ids, as the programs that read the map know it. */
  private static final int PLAIN_IDS = 10_000;

  public List<String> forIds(List<String> ids) {
    if (map.revoked().size() + ids.size() <= PLAIN_IDS) {
      return ids;
    }
    Map<String, Long> scopes =
        issued.stream().collect(toMap(Entry::id, Entry::scope, (first, _) -> first));
    List<String> entries =
        ids.stream().map(id -> RevocationText.of(id, scopes.getOrDefault(id, 0L))).toList();
    return Revocations.needRoom(map.revoked(), entries)
        ? Stream.concat(entries.stream(), blankets().map(RevocationText::of)).toList()
        : entries;
  }

  private Stream<Revocation> blankets() {
    List<Revocation> tokens =
        issued.stream()
            .map(it -> new Revocation(0, it.scope()))
            .filter(Revocation::hasScope)
            .toList();
    Stream<Revocation> ofFormerKeys =
        tokens.stream()
            .map(Revocation::key)
            .distinct()
            .filter(key -> key != tokens.getLast().key())
            .map(Revocation::ofKey);
    Stream<Revocation> ofExpired =
        tokens.stream()
            .map(Revocation::expirySecond)
            .filter(second -> second != 0 && second < now.getEpochSecond())
            .max(Long::compare)
            .map(Revocation::ofExpiredBy)
            .stream();
    return Stream.concat(ofFormerKeys, ofExpired);
  }
}
