package io.viewq.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.Version;
import java.lang.module.ModuleDescriptor;
import org.junit.jupiter.api.Test;

class NettyVersionTest {
  /**
   * Before 4.2.22, a buffer that grows can overwrite another on a small heap. The race is too rare
   * to provoke, so this guards against going back.
   */
  @Test
  void theAllocatorIsOneWithoutTheRace() {
    String version = Version.identify().get("netty-buffer").artifactVersion();

    assertThat(ModuleDescriptor.Version.parse(version))
        .isGreaterThanOrEqualTo(ModuleDescriptor.Version.parse("4.2.22"));
  }
}
