package io.viewq.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TicketSecretsTest {
  @TempDir private Path home;
  private Instant now = Instant.parse("2030-01-01T12:00:00Z");

  @Test
  void aSecretOutlivesARestartAndIsErasedAfterTwoDays() throws IOException {
    Path file = home.resolve(TicketSecrets.FILE);
    String first = start().current().getFirst();
    TicketSecrets secrets = start();
    assertThat(secrets.current()).containsExactly(first);
    assertThat(secrets.rotate()).isFalse();

    passADay(secrets);
    assertThat(secrets.current()).hasSize(2).last().isEqualTo(first);
    assertThat(start().current()).isEqualTo(secrets.current());

    passADay(secrets);
    assertThat(secrets.current()).hasSize(2).doesNotContain(first);
    assertThat(Files.readString(file)).doesNotContain(first);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void aSecretFromAClockThatWasAheadIsDropped() {
    String early = start().current().getFirst();
    now = now.minus(Duration.ofDays(400));

    assertThat(start().current()).hasSize(1).doesNotContain(early);
  }

  @Test
  void aDamagedOrUnwritableFileCostsOnlyTheOldTickets() throws IOException {
    Files.write(home.resolve(TicketSecrets.FILE), new byte[] {0, 0, -1, '\n', '7'});
    assertThat(start().current()).hasSize(1).isEqualTo(start().current());

    home = home.resolve("missing");
    assertThat(start().current()).hasSize(1).isNotEqualTo(start().current());
  }

  private TicketSecrets start() {
    TicketSecrets secrets = new TicketSecrets(home, () -> now);
    secrets.save();
    return secrets;
  }

  private void passADay(TicketSecrets secrets) {
    now = now.plus(Duration.ofDays(1));
    assertThat(secrets.rotate()).isTrue();
    secrets.save();
  }
}
