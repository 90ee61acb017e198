package io.viewq.cli;

import java.util.List;

/** The commands that the lab adds. The product finds them as a service, if that is installed. */
public interface LabCommands {
  /** The names that they have, by which a product without them knows what is missing. */
  List<String> NAMES = List.of("demo", "bench", "faults", "drive");

  /** Returns their classes, which have picocli's annotations. */
  List<Class<?>> all();
}
