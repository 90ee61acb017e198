package io.viewq.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import java.lang.reflect.Field;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Level2RefusalsTest {
  @ParameterizedTest
  @CsvSource({
    "ZONE_GIVEN_TO_SITE, Refusals, FOREIGN_ZONE",
    "ZONE_SPLIT_OFF, Refusals, SPLIT_OFF_ZONE",
    "LEASES_KEPT, holders.Intake, REFUSED_WITH_LEASES_KEPT",
    "NO_CLAIM_CONCERNED, holders.Intake, REFUSED_WITHOUT_A_CLAIM"
  })
  void bothReleasesKnowEachOthersRefusalHoweverThisOneWordsIt(
      FailureCause cause, String type, String constant) throws Exception {
    Reply released = released(type, constant);
    Reply reworded = Replies.because(cause, Replies.failure(ErrorCode.NO_QUORUM, "Other words."));

    assertThat(Level2Refusals.encode(reworded, 2)).isEqualTo(released);
    assertThat(Level2Refusals.decode(released).getFailure().getCause()).isEqualTo(cause);
  }

  private static Reply released(String type, String constant) throws Exception {
    List<URL> jars = new ArrayList<>();
    try (Stream<Path> files = Files.list(Path.of("../frozen/target/lib"))) {
      for (Path file : files.toList()) {
        jars.add(file.toUri().toURL());
      }
    }
    try (URLClassLoader loader =
        new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Field field = loader.loadClass("io.viewq.dispatch." + type).getDeclaredField(constant);
      field.setAccessible(true);
      Object reply = field.get(null);
      return Reply.parseFrom((byte[]) reply.getClass().getMethod("toByteArray").invoke(reply));
    }
  }
}
