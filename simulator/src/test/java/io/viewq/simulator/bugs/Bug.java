package io.viewq.simulator.bugs;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One file of {@code simulator/bugs}. Its format is described in {@code
 * docs/internals/simulator.md}.
 */
record Bug(String name, int promise, List<Edit> edits) {
  private static final String SUFFIX = ".bug";
  private static final Pattern WHOLE =
      Pattern.compile("(?:.+\n)+Promise: ([1-9][0-9]?)\n((?s:.+))");
  private static final Pattern EDIT =
      Pattern.compile("\n@ (\\w+)/(\\w+\\.java)\n((?:- .*\n)+)((?:\\+ .*\n)*)");

  /** Replaces the one place in a module's file that reads {@code before}, white space aside. */
  record Edit(String module, String file, String before, String after) {
    String applyTo(String source) {
      String anyLayout =
          before
              .replaceAll("\\s", "")
              .chars()
              .mapToObj(character -> Pattern.quote(Character.toString(character)))
              .collect(joining("\\s*"));
      List<MatchResult> places = Pattern.compile(anyLayout).matcher(source).results().toList();
      MatchResult place = only(places, "places in " + file + " that read: " + before.strip());
      return source.substring(0, place.start()) + after + source.substring(place.end());
    }

    Path locate(Path root) throws IOException {
      try (Stream<Path> files = Files.walk(root.resolve(module).resolve("src/main/java"))) {
        return only(files.filter(it -> it.endsWith(file)).toList(), file + " in " + module);
      }
    }
  }

  static List<Bug> readAll(Path root) throws IOException {
    List<Bug> bugs = new ArrayList<>();
    try (Stream<Path> files = Files.list(root.resolve("simulator/bugs"))) {
      for (Path file : files.sorted().toList()) {
        bugs.add(parse(file.getFileName().toString().replace(SUFFIX, ""), Files.readString(file)));
      }
    }
    return bugs;
  }

  static Bug parse(String name, String text) {
    Matcher whole = WHOLE.matcher(text);
    if (!whole.matches() || !EDIT.matcher(whole.group(2)).replaceAll("").isEmpty()) {
      throw new IllegalArgumentException(name + " is not a description, a promise and edits");
    }
    List<Edit> edits =
        EDIT.matcher(whole.group(2))
            .results()
            .map(it -> new Edit(it.group(1), it.group(2), code(it.group(3)), code(it.group(4))))
            .toList();
    return new Bug(name, Integer.parseInt(whole.group(1)), edits);
  }

  /** Returns the files that the bug changes, each with its new text. Nothing is written. */
  Map<Path, String> plant(Path root) throws IOException {
    Map<Path, String> sources = new TreeMap<>();
    try {
      for (Edit edit : edits) {
        Path file = edit.locate(root);
        sources.put(file, edit.applyTo(sources.getOrDefault(file, Files.readString(file))));
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(name + " no longer applies: " + e.getMessage(), e);
    }
    return sources;
  }

  private static String code(String markedLines) {
    return markedLines.lines().map(line -> line.substring(2)).collect(joining("\n"));
  }

  private static <T> T only(List<T> found, String what) {
    if (found.size() != 1) {
      throw new IllegalArgumentException("found %d %s".formatted(found.size(), what));
    }
    return found.getFirst();
  }

  @Override
  public String toString() {
    return name;
  }
}
