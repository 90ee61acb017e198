package io.viewq.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.security.TokenVerifier;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Search;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RevocationProbeTest {
  private static final List<String> IDS =
      LongStream.range(0, 5_000).mapToObj(HexFormat.of()::toHexDigits).toList();
  private static final List<Long> DIGESTS =
      IDS.stream().map(TokenVerifier::digestOf).sorted().toList();

  private final CompletableFuture<Search> asked = new CompletableFuture<>();

  @Test
  void aLargeRevocationIsConfirmedWithASmallQuestion() {
    assertThat(groupsLacking(DIGESTS)).isEmpty();
    assertThat(asked.join().getSerializedSize()).isLessThan(2_000);
  }

  @Test
  void aGroupThatLacksOneOfManyIsNamed() {
    assertThat(groupsLacking(DIGESTS.subList(0, DIGESTS.size() - 1))).containsExactly(0);
  }

  /** Asks one group that has those digests. */
  private List<Integer> groupsLacking(List<Long> held) {
    long sum = held.stream().mapToLong(it -> it).sum();
    return RevocationProbe.groupsLacking(
            IDS,
            IDS,
            List.of(0),
            (request, caller) -> {
              Search search = request.request().getSearch();
              asked.complete(search);
              boolean differs = search.hasKnownRevocations() && search.getKnownRevocations() != sum;
              Found.Builder found =
                  Found.newBuilder().addAllRevokedTokens(differs ? held : List.of());
              caller.reply(Reply.newBuilder().setFound(found).build());
            })
        .join();
  }
}
