package io.viewq.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.storage.identity.Witness.Admission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MappedWitnessTest {
  private static final Incarnation INCARNATION = new Incarnation(5, 6);

  private final Owner owner = new Owner("test/" + UUID.randomUUID(), new NodeId(1));

  @BeforeEach
  void swear() throws IOException {
    try (MappedWitness witness = MappedWitness.open(owner)) {
      assertThat(witness.testimony()).isEmpty();
      witness.swear(new Witness.Testimony(new Incarnation(1, 2), 100, Admission.PARTIAL, 3, 7));
      witness.swear(new Witness.Testimony(INCARNATION, 1, Admission.COMPLETE, 4, 8));
      witness.advance(9);
    }
  }

  @AfterEach
  void delete() throws IOException {
    MappedWitness.delete(owner);
  }

  @Test
  void theLastTestimonyOutlivesItsWriter() throws IOException {
    try (MappedWitness witness = MappedWitness.open(owner)) {
      assertThat(witness.testimony())
          .contains(new Witness.Testimony(INCARNATION, 9, Admission.COMPLETE, 4, 8));
    }
  }

  @Test
  void theShorterFileOfTheFirstReleaseKeepsItsTestimony() throws IOException {
    Path file = MappedWitness.pathOf(owner);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 80));

    try (MappedWitness witness = MappedWitness.open(owner)) {
      assertThat(witness.testimony())
          .contains(new Witness.Testimony(INCARNATION, 9, Admission.UNKNOWN, 0, 0));
    }
  }

  @Test
  void aTestimonyFromAnotherBootIsIgnored() throws IOException {
    try (MappedWitness witness = MappedWitness.open(owner, new UUID(1, 1))) {
      assertThat(witness.testimony()).isEmpty();
    }
  }

  @Test
  void aFileThatOthersCouldWriteIsRefused() throws IOException {
    Files.setPosixFilePermissions(
        MappedWitness.pathOf(owner), PosixFilePermissions.fromString("rw-rw----"));

    assertThatThrownBy(() -> MappedWitness.open(owner)).isInstanceOf(RefusedException.class);
  }
}
