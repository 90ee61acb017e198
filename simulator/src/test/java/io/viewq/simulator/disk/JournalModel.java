package io.viewq.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Journal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Uses one journal at random, and checks everything that it says against its contract. */
final class JournalModel {
  /** The journal after some write, had nothing been trimmed. */
  private record Version(long firstIndex, List<byte[]> entries, Optional<byte[]> state) {
    long lastIndex() {
      return firstIndex + entries.size() - 1;
    }

    List<byte[]> between(long fromIndex, long toIndex) {
      return entries.subList((int) (fromIndex - firstIndex), (int) (toIndex - firstIndex + 1));
    }
  }

  private final Machine machine;
  private final RandomGenerator random;
  private final int group;

  /** The last version that was reported synced, then all later ones. A crash may leave any. */
  private final List<Version> versions =
      new ArrayList<>(List.of(new Version(1, List.of(), Optional.empty())));

  private long writes;
  private long syncsAsked;
  private long syncsAnswered;
  private int readsUnderWay;

  JournalModel(Machine machine, int group) {
    this.machine = machine;
    this.random = machine.random;
    this.group = group;
  }

  void act() {
    int dice = random.nextInt(100);
    if (dice < 55) {
      append(now().lastIndex() + 1);
    } else if (dice < 60) {
      append(Math.max(savedIndex() + 1, now().lastIndex() - random.nextInt(6)));
    } else if (dice < 61) {
      installSnapshot();
    } else if (dice < 65) {
      saveState();
    } else if (dice < 80) {
      sync();
    } else if (dice < 85) {
      save();
    } else {
      read();
    }
    assertThat(journal().lastIndex()).isEqualTo(now().lastIndex());
    assertThat(journal().firstIndex()).isBetween(now().firstIndex(), savedIndex() + 1);
  }

  private void append(long index) {
    byte[] entry = bytes(random.nextInt(100) == 0 ? 50_000 : 1500);
    List<byte[]> entries = new ArrayList<>(now().between(now().firstIndex(), index - 1));
    entries.add(entry);
    journal().append(index, entry);
    wrote(new Version(now().firstIndex(), entries, now().state()));
  }

  private void installSnapshot() {
    long index = Math.max(savedIndex(), now().lastIndex() + random.nextInt(-3, 10));
    machine.savedIndexes.put(group, index);
    restartAfterSaved();
  }

  private void restartAfterSaved() {
    journal().restartAt(savedIndex() + 1);
    wrote(new Version(savedIndex() + 1, List.of(), now().state()));
  }

  private void saveState() {
    byte[] state = bytes(100);
    journal().saveState(state);
    wrote(new Version(now().firstIndex(), now().entries(), Optional.of(state)));
  }

  /** A replica may deliver, and so save, entries that it has not synced itself. */
  private void save() {
    machine.savedIndexes.put(group, Math.max(savedIndex(), now().lastIndex() - random.nextInt(5)));
    journal().release(savedIndex(), random.nextInt(4) == 0 ? 0 : savedIndex());
  }

  void sync() {
    long number = ++syncsAsked;
    long writesThen = writes;
    journal()
        .sync(
            () -> {
              assertThat(number).isEqualTo(++syncsAnswered);
              versions.subList(0, versions.size() - 1 - (int) (writes - writesThen)).clear();
            });
    assertThat(syncsAnswered).isLessThan(number);
  }

  private void read() {
    long toIndex = Math.min(versions.getFirst().lastIndex(), now().lastIndex());
    long fromIndex =
        random.nextLong(
            Math.max(1, journal().firstIndex() - 2), Math.max(toIndex, journal().firstIndex()) + 1);
    if (fromIndex > toIndex) {
      return;
    }
    Version synced = versions.getFirst();
    int maxBytes = random.nextInt(1, 20_000);
    readsUnderWay++;
    journal()
        .read(
            fromIndex,
            toIndex,
            maxBytes,
            entries -> {
              readsUnderWay--;
              if (entries.isEmpty()) {
                assertThat(fromIndex < journal().firstIndex() || !isUnchanged(synced, fromIndex))
                    .as("entry %d is gone", fromIndex)
                    .isTrue();
              } else {
                long lastIndex = fromIndex + entries.size() - 1;
                assertThat(lastIndex).isLessThanOrEqualTo(toIndex);
                assertThat(same(entries, now().between(fromIndex, lastIndex)))
                    .as("entries from %d", fromIndex)
                    .isTrue();
              }
            });
  }

  /** Compares by identity, since an entry may be replaced by an equal one. */
  @SuppressWarnings({"ArrayEquals", "ReferenceEquality"})
  private boolean isUnchanged(Version then, long index) {
    return index >= now().firstIndex()
        && index <= now().lastIndex()
        && then.between(index, index).getFirst() == now().between(index, index).getFirst();
  }

  void checkAllAnswered() {
    assertThat(syncsAnswered).isEqualTo(syncsAsked);
    assertThat(readsUnderWay).isZero();
  }

  /** Checks that a restart found a prefix of the writes, with all that were synced. */
  void checkRecovered() {
    assertThat(journal().firstIndex()).isLessThanOrEqualTo(savedIndex() + 1);
    List<byte[]> entries = new ArrayList<>();
    journal().replay(journal().firstIndex()).forEachRemaining(entries::add);
    Version found = new Version(journal().firstIndex(), entries, journal().recoveredState());
    assertThat(found.lastIndex()).isEqualTo(journal().lastIndex());
    assertThat(versions.stream().anyMatch(version -> isTrimmedFrom(version, found)))
        .as("group %d holds a prefix of its writes", group)
        .isTrue();
    versions.clear();
    versions.add(found);
    syncsAnswered = syncsAsked;
    readsUnderWay = 0;
    if (found.lastIndex() < savedIndex()) {
      restartAfterSaved();
    }
  }

  private static boolean isTrimmedFrom(Version version, Version found) {
    return version.lastIndex() == found.lastIndex()
        && Arrays.equals(version.state().orElse(null), found.state().orElse(null))
        && (version.firstIndex() <= found.firstIndex()
            ? same(found.entries(), version.between(found.firstIndex(), found.lastIndex()))
            : same(version.entries(), found.between(version.firstIndex(), found.lastIndex())));
  }

  private static boolean same(List<byte[]> some, List<byte[]> others) {
    return Arrays.deepEquals(some.toArray(), others.toArray());
  }

  private void wrote(Version version) {
    versions.add(version);
    writes++;
  }

  private byte[] bytes(int bound) {
    byte[] bytes = new byte[random.nextInt(bound)];
    if (random.nextInt(10) > 0) { // The rest are zeros, like the space that they are written to.
      random.nextBytes(bytes);
    }
    return bytes;
  }

  private Version now() {
    return versions.getLast();
  }

  private long savedIndex() {
    return machine.savedIndex(group);
  }

  private Journal journal() {
    return machine.log().journal(group);
  }
}
