package io.viewq.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.dispatch.store.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeadRunsTest {
  private static final int RUNS = 100;
  private static final int RUN_BYTES = 8 << 10;

  @TempDir Path directory;

  @Test
  void theFewRunsThatAreLeftDoNotKeepTheirFilesOnceSpaceIsNeeded() throws IOException {
    try (Database database = new Database(directory, true, 64 << 20, Throwable::printStackTrace)) {
      database.write(
          batch -> {
            Catalog.putFormat(batch);
            IntStream.range(0, RUNS).forEach(run -> batch.put(Table.RUNS, key(run), value(run)));
          });
      database.flush();
      database.write(
          batch -> {
            Catalog.putFormat(batch);
            IntStream.range(1, RUNS).forEach(run -> batch.delete(Table.RUNS, key(run)));
          });
      database.flush();
      database.files().compact(Table.RUNS);
      assertThat(database.files().fileBytes(Table.RUNS)).isGreaterThan((long) RUNS * RUN_BYTES);

      new Reclaimer(database.files(), Runnable::run).reclaim(Reclaimer.Need.SOME);

      assertThat(database.files().fileBytes(Table.RUNS)).isLessThan(2L * RUN_BYTES);
      assertThat(database.get(Table.RUNS, key(0))).isEqualTo(value(0));
    }
  }

  private static byte[] key(int run) {
    return new byte[] {(byte) run};
  }

  private static byte[] value(int run) {
    byte[] noise = new byte[RUN_BYTES];
    new SplittableRandom(run).nextBytes(noise);
    return noise;
  }
}
