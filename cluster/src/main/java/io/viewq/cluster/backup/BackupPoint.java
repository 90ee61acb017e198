package io.viewq.cluster.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.group.Checkpoint;
import io.viewq.group.Seed;
import io.viewq.rows.Table;
import io.viewq.state.levels.Program;
import io.viewq.state.tasks.EventsRow;
import io.viewq.state.zones.ZonesRow;
import io.viewq.storage.store.SnapshotCheck;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * The point at which a group was backed up. A backup outlives the format of a {@link Checkpoint},
 * so it keeps only these of its fields.
 *
 * @param splits how many the group and its ancestors had been through
 * @param level the group's, or 0 for the first, which earlier releases do not write
 */
public record BackupPoint(
    int group,
    long index,
    long position,
    long timeMillis,
    long digest,
    long era,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) int splits,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) int level) {
  private static final Instant BEFORE_ALL_BACKUPS = Instant.parse("2025-01-01T00:00:00Z");

  public static BackupPoint at(int group, Checkpoint checkpoint, int splits, int level) {
    return new BackupPoint(
        group,
        checkpoint.index(),
        checkpoint.position(),
        checkpoint.timeMillis(),
        checkpoint.digest(),
        checkpoint.view().map(view -> view.epoch().era()).orElse(0L),
        splits,
        level == Program.FIRST_LEVEL ? 0 : level);
  }

  /**
   * Sums the fields up, so that damage on their way to a backup shows. A command that knows no
   * levels thus refuses a group above the first, which its release could not restore.
   */
  public long checksum() {
    ByteBuffer fields = ByteBuffer.allocate(8 * Long.BYTES);
    LongStream.of(group, index, position, timeMillis, digest, era).forEach(fields::putLong);
    if (splits != 0) {
      fields.putLong(splits);
    }
    if (level != 0) {
      fields.putLong(level);
    }
    CRC32C sum = new CRC32C();
    sum.update(fields.flip());
    return sum.getValue();
  }

  /**
   * Returns a check for the chunks that go with this point.
   *
   * @param cededSites hears of each site to which their rows say that the group has given zones
   * @param keptEventsMillis hears for how long at least the group had kept events
   */
  public SnapshotCheck chunkCheck(Consumer<String> cededSites, LongConsumer keptEventsMillis) {
    byte[] eventsKey = EventsRow.KEY.bytes();
    byte[] zonesKey = ZonesRow.KEY.bytes();
    return new SnapshotCheck(
        index,
        digest,
        (table, key, value) -> {
          if (table == Table.ROWS && Arrays.equals(key, zonesKey)) {
            ZonesRow.cededSites(value).forEach(cededSites);
          } else if (table == Table.ROWS && Arrays.equals(key, eventsKey)) {
            keptEventsMillis.accept(EventsRow.keptMillis(value, timeMillis));
          }
        });
  }

  public SnapshotCheck chunkCheck(Consumer<String> cededSites) {
    return chunkCheck(cededSites, _ -> {});
  }

  /** Returns enough of the checkpoint for a store to recognise its chunks. */
  public Checkpoint checkpoint() {
    return new Checkpoint(index, position, timeMillis, digest, List.of());
  }

  /**
   * The backup's date only ranks it among others. In the era, a date that is ahead would give all
   * restores until then the same tokens.
   *
   * <p>Releases before 0.3.0 used the digest as the id, and 0.3.0 its complement. Each made another
   * state of the same backup, so a release that changes what a restore writes needs another id.
   */
  public Seed seed(Instant takenAt) {
    long rank = Duration.between(BEFORE_ALL_BACKUPS, takenAt).toSeconds();
    return new Seed(~digest + 4, era + 1, rank, position + 1, timeMillis);
  }
}
