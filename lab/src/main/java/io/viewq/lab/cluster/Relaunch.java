package io.viewq.lab.cluster;

import io.viewq.admin.local.Launcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;

/** Runs the present command line again, since a running JVM cannot enter a new namespace. */
public final class Relaunch {
  private Relaunch() {}

  /** Returns the exit code. */
  public static int inPrivateNetwork(CommandSpec spec) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(PrivateNetwork.UNSHARE);
    command.addAll(Launcher.current().command());
    command.addAll(spec.root().commandLine().getParseResult().originalArgs());
    Process process = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    return process.waitFor();
  }
}
