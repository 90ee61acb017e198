package io.viewq.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DialerTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "ECONNREFUSED, 111, true",
    "EPERM, 1, false",
    "EMFILE, 24, false",
    "EADDRNOTAVAIL, 99, false",
    "ENETUNREACH, 101, false",
    "ENOBUFS, 105, false",
    "ETIMEDOUT, 110, false",
    "EHOSTUNREACH, 113, false"
  })
  void onlyARefusalIsEvidenceOfDeath(String name, int errno, boolean isRefusal) {
    Epoll.ensureAvailability();
    Throwable failure = catchIOException(() -> Errors.handleConnectErrno("connect", -errno));
    assertThat(failure).isNotNull();
    assertThat(Dialer.isRefusal(failure)).as(name).isEqualTo(isRefusal);
  }
}
