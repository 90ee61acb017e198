package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.topology.Topology;
import io.viewq.state.levels.Program;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code init} only writes files, so none of these hosts is looked up or dialled. */
class InitTest {
  @TempDir private Path scratch;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a:7400,b:7400 | only one copy
          192.0.2.1:7400,[2001:db8::2]:7400,c:7400 | 192.0.2.1:7400 is IPv4 and [2001:db8::2]:7400 is IPv6
          localhost:7400,[::1]:7410,[::1]:7420 | localhost:7400 is IPv4
          192.0.2.1:7400,192.0.2.2:7400,127.0.0.1:7400 | 127.0.0.1:7400 is a loopback address
          localhost:7400,b:7400,c:7400 | localhost:7400 is a loopback address
          a:7400 --groups=4096 | 4096 replicas
          a:7400,b:7400,c:7400,d:7400 --groups=1366 | give at most 1365 groups
          viewq_1:7400 | underscore
          a.example.:7400 | final dot
          a..example:7400 | not a host's name
          a-.example:7400 | not a host's name
          rack.1b:7400 | not a host's name
          0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef.example:7400 | not a host's name
          192.0.2.256:7400 | not an IP address
          192.0.2:7400 | not an IP address
          7400:7400 | not an IP address
          192.0.2.010:7400 | leading zero
          0.0.0.0:7400 | names no host
          [::]:7400 | names no host
          224.0.0.1:7400 | multicast
          255.255.255.255:7400 | broadcast
          [fe80::1]:7400 | link-local
          a:7400,A:7402,b:7400 | overlap
          a:7400,a:7400 | overlap
          [2001:db8::1]:7400,[2001:db8:0::1]:7401,c:7400 | overlap
          """)
  void whatCannotWorkIsRefusedBeforeAnythingIsWritten(String nodes, String cause) {
    Outcome refused = init(nodes);

    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.err()).contains(cause);
    assertThat(scratch).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "viewq-0.viewq.default.svc.cluster.local:7400,3rd:7400,xn--bcher-kva.example:7400",
        "a.example:7400,192.0.2.2:7400,192.0.2.30:7400",
        "a.example:7400,[2001:db8::2]:7400,[2001:db8::3]:7400",
        "localhost:7400,127.0.0.1:7410,127.0.0.2:7400",
        "a.example.:7400",
        "a:7400,b:7400,c:7400,d:7400 --groups=1365",
        "a:7400 --groups=4096 --for-restore"
      })
  void whatCanWorkIsAccepted(String nodes) {
    assertThat(init(nodes + " --insecure").exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"localhost:7400", "localhost:7400 --for-restore"})
  void aClusterBeginsAtTheHighestLevel(String nodes) {
    assertThat(init(nodes).exitCode()).isZero();

    assertThat(Topology.of(NodeFile.read(scratch.resolve("site").resolve("n1")).cluster()).level())
        .isEqualTo(Program.CURRENT.highestLevel());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a:7400 | only one copy | false
          a:7400,b:7400 --replicas=1 | only one copy | false
          a:7400,b:7400,c:7400,d:7400 | 3 copies, so any one node may fail, but not two | false
          a:7400,b:7400,c:7400,d:7400,e:7400,f:7400 | 5 copies | false
          a:7400,a:7410,b:7400 | 3 copies | true
          a:7400,a:7410,b:7400,b:7410,c:7400,c:7410 --replicas=3 --racks=a,a,b,b,c,c | 3 copies | false
          """)
  void itSaysWhatMayFail(String arguments, String copies, boolean shareAHost) {
    String report = init(arguments + " --insecure").out();

    assertThat(report).contains(copies);
    assertThat(report.contains("share a host")).isEqualTo(shareAHost);
  }

  private Outcome init(String arguments) {
    Stream<String> command = Stream.of("init", scratch.resolve("site").toString(), "--nodes");
    return CommandTest.run(
        Stream.concat(command, Stream.of(arguments.split(" ", -1))).toArray(String[]::new));
  }
}
