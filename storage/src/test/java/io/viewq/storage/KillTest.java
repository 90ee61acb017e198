package io.viewq.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.NodeId;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a real process while it logs, writes and flushes, and looks at what is left. */
class KillTest {
  private static final byte[] KEY = {0};
  private static final int GROUPS = 3;

  /** Writes until it is killed. After each sync it prints the synced and the flushed index. */
  static final class Child {
    private Child() {}

    public static void main(String[] args) throws Exception {
      RealNode node = new RealNode(Path.of(args[0]), new Owner(args[1], new NodeId(1)));
      AtomicLong flushed = new AtomicLong();
      CompletableFuture<Void> flush = CompletableFuture.completedFuture(null);
      while (!System.out.checkError()) {
        long index = node.journal(0).lastIndex() + 1;
        node.journal(0).append(index, valueAt(index));
        node.sync();
        for (int group = 0; group < GROUPS; group++) {
          node.storage
              .store(group)
              .write(
                  RealNode.checkpointAt(index),
                  changes ->
                      Stream.of(Table.values())
                          .forEach(table -> changes.put(table, KEY, valueAt(index))));
        }
        if (flush.isDone()) {
          flush = node.storage.flushStores().thenRun(() -> flushed.set(index));
        }
        System.out.println(index + " " + flushed.get());
      }
    }
  }

  private record Reported(long syncedIndex, long flushedIndex) {}

  private final Owner owner = new Owner("test-" + UUID.randomUUID(), new NodeId(1));
  @TempDir Path data;
  @TempDir Path temporaryFiles;

  @AfterEach
  void deleteWitness() throws IOException {
    MappedWitness.delete(owner);
  }

  private static byte[] valueAt(long index) {
    return ByteBuffer.allocate(2000).putLong(index).array();
  }

  @Test
  void whatWasSyncedOrFlushedSurvivesAndTablesStayInStep() throws Exception {
    for (int flushes : List.of(2, 7, 15)) {
      Reported reported = runAndKill(flushes);

      assertThat(temporaryFiles).isEmptyDirectory();
      try (RealNode node = new RealNode(data, owner)) {
        assertThat(node.standing()).isEqualTo(DiskCondition.PROVEN);
        assertThat(node.journal(0).replay(reported.syncedIndex()).next())
            .isEqualTo(valueAt(reported.syncedIndex()));
        for (int group = 0; group < GROUPS; group++) {
          Store store = node.storage.store(group);
          assertThat(store.checkpoint().index()).isGreaterThanOrEqualTo(reported.flushedIndex());
          for (Table table : Table.values()) {
            assertThat(store.get(table, KEY)).isEqualTo(valueAt(store.checkpoint().index()));
          }
        }
      }
    }
  }

  private Reported runAndKill(int flushes) throws Exception {
    Process child =
        new ProcessBuilder(ChildJvm.command(temporaryFiles, Child.class, data, owner))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (BufferedReader lines = child.inputReader(UTF_8)) {
      Reported reported = new Reported(0, 0);
      for (int seen = 0; seen < flushes; ) {
        String[] words = requireNonNull(lines.readLine(), "the child has died").split(" ", 2);
        Reported next = new Reported(Long.parseLong(words[0]), Long.parseLong(words[1]));
        seen += next.flushedIndex() > reported.flushedIndex() ? 1 : 0;
        reported = next;
      }
      assertThatThrownBy(() -> new RealNode(data, owner))
          .hasMessageContaining("in use by another process");
      child.destroyForcibly();
      return reported;
    } finally {
      child.destroyForcibly().waitFor();
    }
  }
}
