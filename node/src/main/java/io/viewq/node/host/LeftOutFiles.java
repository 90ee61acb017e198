package io.viewq.node.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.api.backend.LeftOutEvents;
import io.viewq.api.http.GapPages;
import io.viewq.rows.Store;
import io.viewq.state.LeftOutEntries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Writes down, among the files of tasks in {@code set-aside/}, what a recovery leaves out: the
 * events for a person, and the unfinished tasks for {@code viewq import}.
 */
record LeftOutFiles(HostContext node, int group) {
  private static final long CACHE_BYTES = 16 << 20;

  /** It blocks. The store has the state that the entries follow, and is not the replica's own. */
  void write(Store copy, List<byte[]> entries) {
    LeftOutEntries leftOut =
        new LeftOutEntries(
            node.tuning().dispatchers().configOf(group, CACHE_BYTES),
            copy,
            new CopyZones(group, node.directory().map(), (_, _, _, _) -> {}),
            entries);
    leftOut
        .unfinishedTasks()
        .forEach(
            (state, tasks) ->
                save(
                    leftOut,
                    state.name().toLowerCase(Locale.ROOT),
                    out -> tasks.stream().map(ImportLines::of).forEach(out)));
    save(
        leftOut,
        LeftOutEvents.KIND,
        out -> {
          leftOut.settings().forEach(it -> out.accept(line(LeftOutEvents.jsonOf(it))));
          leftOut.forEachEvent(it -> out.accept(line(GapPages.jsonOf(it))));
        });
  }

  private void save(LeftOutEntries leftOut, String kind, Consumer<Consumer<byte[]>> lines) {
    String name = LeftOutEvents.nameOf(group, leftOut.keptPosition(), kind);
    try {
      var _ = node.storage().setTasksAside(name, lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private static byte[] line(String json) {
    return (json + "\n").getBytes(UTF_8);
  }
}
