package io.viewq.admin.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.ClusterException;
import io.viewq.admin.Directories;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.group.NodeId;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, through all its processes, and what can befall it. */
public final class LocalNode {
  private static final int LOG_LINES_SHOWN = 5;

  private final Path home;
  private final NodeConfig config;
  private Launcher launcher;
  private @Nullable Child child;
  private boolean retired;

  LocalNode(Launcher launcher, Path home) {
    this.launcher = launcher;
    this.home = home;
    config = NodeFile.read(home);
  }

  public NodeId id() {
    return config.self();
  }

  public String name() {
    return config.self().toString();
  }

  public Address address() {
    return config.address();
  }

  /** Returns the file that gets all the node's output. */
  public Path log() {
    return home.resolve("node.log");
  }

  public synchronized boolean isRunning() {
    return child != null && child.isAlive();
  }

  synchronized boolean hasRun() {
    return child != null;
  }

  public long pid() {
    return started().pid();
  }

  public synchronized Launcher launcher() {
    return launcher;
  }

  /** Sets the build that its next process runs. */
  public synchronized void install(Launcher build) {
    launcher = build;
  }

  /** Starts a process, without waiting for it to be ready. */
  public synchronized void start() throws IOException {
    requireStopped();
    if (retired) {
      throw new ClusterException("the cluster is shutting down");
    }
    if (!Ports.isFree(address())) {
      throw new ClusterException(
          "%s needs ports %d to %d, and one is in use; is the cluster running already?"
              .formatted(name(), address().port(), address().peerPort()));
    }
    Redirect output = Redirect.appendTo(log().toFile());
    ProcessBuilder command = launcher.viewq("node", home.toString()).redirectOutput(output);
    // A warm-up would disturb what is being tried or measured on this machine.
    command.environment().put("VIEWQ_WARM_UP_AFTER", "never");
    child = new Child(command);
  }

  /** Sends SIGKILL and waits for the process to end. */
  public void kill() {
    started().kill();
  }

  /** Sends SIGKILL and returns at once. */
  public void killWithoutWaiting() {
    started().killWithoutWaiting();
  }

  /** Sends SIGTERM, so that the node hands its work over, and returns at once. */
  public void terminate() {
    started().terminate();
  }

  /** Returns false if the process is still running after the limit. */
  public boolean awaitExit(Duration limit) throws InterruptedException {
    return started().awaitExit(limit);
  }

  /** Freezes the process with its connections open, as if its machine had gone silent. */
  public void pause() throws IOException, InterruptedException {
    started().pause();
  }

  public void pauseFor(Duration length) throws IOException, InterruptedException {
    pause();
    try {
      Thread.sleep(length);
    } finally {
      resume();
    }
  }

  public void resume() throws IOException, InterruptedException {
    started().resume();
  }

  public boolean hasDisk() {
    return Files.exists(data());
  }

  /** Empties a stopped node's disk. */
  public void wipe() throws IOException {
    requireStopped();
    Directories.delete(data());
  }

  /** Copies a stopped node's disk to a new directory. */
  public void copyDisk(Path image) throws IOException {
    requireStopped();
    Directories.copy(data(), image);
  }

  /** Replaces a stopped node's disk with an earlier copy. */
  public void restoreDisk(Path image) throws IOException {
    wipe();
    Directories.copy(image, data());
  }

  /** Deletes a stopped node's witness, as a reboot of its machine would. */
  public void forgetWitness() throws IOException {
    requireStopped();
    MappedWitness.delete(new Owner(config.cluster().name(), config.self()));
  }

  public long residentBytes() throws IOException {
    return Usage.bytesOf(pid(), "VmRSS:");
  }

  /** Returns the size of those of the store's files whose names match a glob. */
  public long storeBytes(String glob) throws IOException {
    long bytes = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(store(), glob)) {
      for (Path file : files) {
        bytes += file.toFile().length(); // 0 if the node has just deleted it.
      }
    } catch (NoSuchFileException _) {
      return 0;
    }
    return bytes;
  }

  public Path store() {
    return data().resolve("store");
  }

  NodeConfig config() {
    return config;
  }

  /** Returns what the current process has used. */
  Usage usage() throws IOException {
    return started().usage();
  }

  /** Refuses further starts, which could otherwise race with the cleaning up after Ctrl-C. */
  synchronized void retire() {
    retired = true;
  }

  public Path data() {
    return home.resolve("data");
  }

  private synchronized Child started() {
    if (child == null) {
      throw new IllegalStateException(name() + " has not been started");
    }
    return child;
  }

  private void requireStopped() {
    if (isRunning()) {
      throw new IllegalStateException(name() + " is running");
    }
  }

  synchronized void requireRunning() throws IOException {
    if (!isRunning()) {
      throw failure(
          child == null ? "has not been started" : "has stopped with status " + child.exitStatus());
    }
  }

  /** Quotes the log, less its stack frames, since a temporary cluster is about to delete it. */
  IOException failure(String what) throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(log()), UTF_8)
            .lines()
            .filter(line -> !line.startsWith("\t"))
            .toList();
    List<String> last = lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size());
    return new ClusterException(
        name() + " " + what + ". Its log ends: " + String.join(" | ", last));
  }
}
