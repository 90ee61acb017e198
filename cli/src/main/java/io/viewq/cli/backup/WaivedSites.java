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
      description = "Accept a backup of 0.3.0 that lacks these sites, and any tasks that they had.")
  private List<String> names = new ArrayList<>();

  List<String> names() {
    return names;
  }
}
