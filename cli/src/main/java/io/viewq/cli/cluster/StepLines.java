package io.viewq.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.viewq.admin.text.Json;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.InOrderOfSteps;
import io.viewq.state.zones.SurrenderedTask;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Orders a file of blocked tasks as {@code viewq import} needs them: each after its earlier steps.
 */
final class StepLines {
  /** It orders so many lines. Further ones keep their order. */
  private static final int MOST_LINES = 200_000;

  /** Stands for an earlier step that is not in the file. */
  private static final SurrenderedTask ELSEWHERE =
      new SurrenderedTask("", TaskInfo.getDefaultInstance(), NewTask.getDefaultInstance());

  private record Step(String zone, String id, List<String> after) {}

  private record Place(Step step, long offset, long bytes) {
    SurrenderedTask task() {
      TaskInfo.Builder info =
          TaskInfo.newBuilder()
              .setId(step.id())
              .setState(TaskState.BLOCKED)
              .addAllWaitingFor(step.after());
      return new SurrenderedTask(step.zone(), info.build(), NewTask.getDefaultInstance());
    }
  }

  private StepLines() {}

  /** Each line must end with one line feed, and {@code to} must be an empty file. */
  static void sort(Path from, Path to) throws IOException {
    Map<List<String>, Place> places = new LinkedHashMap<>();
    long end = 0;
    try (BufferedReader lines = Files.newBufferedReader(from)) {
      for (String line; places.size() < MOST_LINES && (line = lines.readLine()) != null; ) {
        Step step = Json.MAPPER.readValue(line, Step.class);
        long bytes = line.getBytes(UTF_8).length + 1L;
        places.put(List.of(step.zone(), step.id()), new Place(step, end, bytes));
        end += bytes;
      }
    }
    List<Place> sorted = new ArrayList<>();
    InOrderOfSteps order =
        new InOrderOfSteps(
            (zone, id) ->
                Optional.ofNullable(places.get(List.of(zone, id)))
                    .map(Place::task)
                    .orElse(ELSEWHERE),
            task ->
                sorted.add(requireNonNull(places.get(List.of(task.zone(), task.info().getId())))));
    places.values().forEach(it -> order.accept(it.task()));
    try (FileChannel in = FileChannel.open(from);
        FileChannel out = FileChannel.open(to, WRITE)) {
      for (Place place : sorted) {
        copy(in, place.offset(), place.bytes(), out);
      }
      copy(in, end, in.size() - end, out);
    }
  }

  private static void copy(FileChannel in, long offset, long bytes, FileChannel out)
      throws IOException {
    for (long done = 0; done < bytes; ) {
      done += in.transferTo(offset + done, bytes - done, out);
    }
  }
}
