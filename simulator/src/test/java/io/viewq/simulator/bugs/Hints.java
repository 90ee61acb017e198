package io.viewq.simulator.bugs;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The seed or scenario that last caught each bug. A hint may be missing or outdated. */
final class Hints {
  private static final String HEADER =
      "# What to try first for each planted bug. `scripts/plant-bugs --record` rewrites this.\n";

  private final Path file;
  private final Map<String, String> places = new TreeMap<>();

  Hints(Path file) throws IOException {
    this.file = file;
    for (String line : Files.readAllLines(file)) {
      String[] nameAndPlace = line.strip().split("\\s+", 2);
      if (!line.startsWith("#") && nameAndPlace.length == 2) {
        places.put(nameAndPlace[0], nameAndPlace[1]);
      }
    }
  }

  String of(Bug bug) {
    return places.getOrDefault(bug.name(), "");
  }

  /** Takes a {@link Catch} as it is printed. */
  void put(Bug bug, String caught) {
    places.put(bug.name(), caught.split(" +", 2)[1].split(":", 2)[0]);
  }

  /** Writes the hints of just these bugs, so that those of deleted ones go. */
  void save(List<Bug> bugs) throws IOException {
    Files.writeString(
        file,
        bugs.stream()
            .filter(bug -> places.containsKey(bug.name()))
            .map(bug -> bug.name() + " " + of(bug) + "\n")
            .collect(joining("", HEADER, "")));
  }
}
