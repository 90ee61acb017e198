package io.viewq.node.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.log.Bundle;
import io.viewq.group.log.Entry;
import io.viewq.group.log.Mark;
import io.viewq.storage.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpoolFilesTest {
  private static final int GROUP = 7;
  private static final Epoch EPOCH = new Epoch(3, 99);

  @TempDir private Path directory;
  private RealDisk disk;
  private SpoolFiles files;

  /** Ten blocks have the entries 11 to 40, two blocks to a file. */
  @BeforeEach
  void fill() throws IOException {
    disk = new RealDisk(directory);
    reopen();
    for (int after = 10; after < 40; after += 3) {
      files.append(GROUP, mark(after), entries(after, after + 3));
    }
  }

  @AfterEach
  void close() throws IOException {
    disk.close();
  }

  @Test
  void itGoesOnFromAnyEntryAlsoAfterARestart() {
    reopen();
    for (int after = 10; after <= 40; after++) {
      assertThat(files.read(GROUP, mark(after), 1 << 20))
          .containsExactlyElementsOf(entries(after, 40));
    }
    assertThat(files.read(GROUP, mark(14), /* maxBytes= */ 1))
        .containsExactlyElementsOf(entries(14, 15));
  }

  @Test
  void itGivesNothingForAnotherHistoryOrAnEntryThatItLacks() {
    assertThat(files.read(GROUP, new Mark(new Epoch(3, 98), 20), 1 << 20)).isEmpty();
    assertThat(files.read(GROUP, mark(9), 1 << 20)).isEmpty();
    assertThat(files.read(GROUP + 1, mark(20), 1 << 20)).isEmpty();
    assertThat(files.extents()).containsOnlyKeys(GROUP);
  }

  @Test
  void aTornBlockIsWrittenAgain() throws IOException {
    Path last = directory.resolve("spool/7-34");
    byte[] whole = Files.readAllBytes(last);
    Files.write(last, Arrays.copyOf(whole, whole.length - 5));

    reopen();
    assertThat(files.extents().get(GROUP).end()).isEqualTo(mark(37));
    files.append(GROUP, mark(37), entries(37, 45));

    assertThat(files.read(GROUP, mark(10), 1 << 20)).containsExactlyElementsOf(entries(10, 45));
  }

  @Test
  void damageAnywhereGivesNoWrongEntry() throws IOException {
    Path middle = directory.resolve("spool/7-22");
    byte[] whole = Files.readAllBytes(middle);
    for (int at = 0; at < whole.length; at += 7) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      Files.write(middle, damaged);

      List<byte[]> read = files.read(GROUP, mark(10), 1 << 20);

      assertThat(read).containsExactlyElementsOf(entries(10, 10 + read.size()));
      assertThat(files.extents().isEmpty()).isEqualTo(read.size() < 30);
      files.discard(GROUP);
      close();
      fill();
    }
  }

  @Test
  void whatTheStandbyHasIsReleasedButForOneFile() {
    long before = files.sizeBytes();

    files.release(GROUP, 29);

    assertThat(files.extents().get(GROUP).floorIndex()).isEqualTo(22);
    assertThat(files.sizeBytes()).isLessThan(before * 2 / 3);
    assertThat(directory.resolve("spool/7-16")).doesNotExist();
  }

  @Test
  void entriesThatDoNotFollowBeginItAnew() {
    files.append(GROUP, mark(50), entries(50, 52));

    assertThat(files.read(GROUP, mark(20), 1 << 20)).isEmpty();
    assertThat(files.read(GROUP, mark(50), 1 << 20)).hasSize(2);
  }

  private void reopen() {
    files = new SpoolFiles(disk, /* fileBytes= */ 500);
    files.open();
  }

  private static Mark mark(long index) {
    return new Mark(EPOCH, index);
  }

  private static List<byte[]> entries(int after, int last) {
    return IntStream.rangeClosed(after + 1, last).mapToObj(SpoolFilesTest::entry).toList();
  }

  private static byte[] entry(int index) {
    byte[] noise = new byte[100];
    new Random(index).nextBytes(noise);
    Bundle bundle = Bundle.of(new NodeId(1), 1, index, List.of(noise), noise.length);
    return new Entry.Stamp(EPOCH, index, 0).on(bundle).bytes();
  }
}
