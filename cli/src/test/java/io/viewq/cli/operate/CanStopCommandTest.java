package io.viewq.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.config.Address;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CanStopCommandTest {
  @ParameterizedTest
  @CsvSource({
    "[fd00::1]:7400, [fd00::1]:7400, true",
    "[fd00::1]:7400, [FD00:0::1], true",
    "[fd00::1]:7400, fd00::1, true",
    "[fd00::1]:7400, [fd00::1]:7410, false",
    "[fd00::1]:7400, fd00::1:7400, false",
    "[fd00::1:7400]:7400, fd00::1:7400, true",
    "Host-1:7400, host-1, true",
    "10.0.0.1:7400, 10.0.0.1:7400, true",
    "10.0.0.1:7400, 10.0.0.1:7410, false",
  })
  void aNodeIsFoundByAnySpellingOfItsAddress(String address, String name, boolean isFound) {
    assertThat(CanStopCommand.isAt(name, Address.parse(address))).isEqualTo(isFound);
  }
}
