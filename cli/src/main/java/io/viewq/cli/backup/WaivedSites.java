package io.viewq.cli.backup;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option with which an operator accepts a backup that lacks some sites. */
final class WaivedSites {
  @Option(
      names = "--without-sites",
      split = ",",
      paramLabel = "SITE",
      description =
          "Accept a backup that lacks these sites' tasks, or some. '-' means the shared groups.")
  private List<String> names = new ArrayList<>();

  List<String> names() {
    return names;
  }
}
