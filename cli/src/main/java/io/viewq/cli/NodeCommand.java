package io.viewq.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.FileErrors;
import io.viewq.cli.warmup.BackgroundWarmUp;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Sizing;
import io.viewq.migrate.FrozenRelease;
import io.viewq.node.DiscardedException;
import io.viewq.node.NeedsFrozenRelease;
import io.viewq.node.Node;
import io.viewq.node.NodePlaces;
import io.viewq.node.Removal;
import io.viewq.state.levels.LevelException;
import io.viewq.state.levels.Program;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq node}. */
@Command(
    name = "node",
    description = "Runs one node in the foreground. SIGTERM hands its work over, then exits.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class NodeCommand implements Callable<Integer> {

  @Parameters(paramLabel = "DIR", description = "A node's directory from init, such as cluster/n1.")
  private Path directory;

  @Option(
      names = "--data",
      paramLabel = "PATH",
      description = "Holds the log and the tasks (default: data, in DIR or else in --state).")
  private Optional<Path> data;

  @Option(
      names = "--state",
      paramLabel = "PATH",
      description =
          "Holds the few records that must outlast the data, so that DIR may be read-only (default: DIR).")
  private Optional<Path> state;

  @Override
  public Integer call() throws InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> crash(thrown));

    Preload.awaitLibraries();
    startTimerThread();
    Node node = start();
    Thread stopper =
        new Thread(
            () -> {
              node.stop();
              halt(ExitCode.OK); // The JVM's own status after a signal would say failure.
            },
            "stop");
    Runtime.getRuntime().addShutdownHook(stopper);
    BackgroundWarmUp.beginIfAsked();
    Thread.sleep(Long.MAX_VALUE);
    return ExitCode.OK.number();
  }

  /**
   * The JVM would keep an answer for 30 s and a failure for 10 s, whatever the record's lifetime,
   * and a peer with a new address would be out of reach meanwhile. The node has a cache of its own.
   * The JVM reads these settings at its first look-up, which loading Netty may make.
   */
  static void turnOffNameCache() {
    Security.setProperty("networkaddress.cache.ttl", "0");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
  }

  /**
   * The JDK makes the thread behind every future's timeout at its first use. If the system allowed
   * no more threads by then, the caller would get an error, and that would halt the node.
   */
  private static void startTimerThread() {
    CompletableFuture.delayedExecutor(1, MILLISECONDS, Runnable::run).execute(() -> {});
  }

  private Node start() {
    NodePlaces places = places();
    Path path = places.data();
    try {
      NodeConfig config = NodeFile.read(directory);
      // On loopback, the machine's memory is probably shared with the cluster's other nodes.
      long heapBytes = config.address().isLoopback() ? Heap.deferredBytes() : Long.MAX_VALUE;
      Thread.ofPlatform().daemon().name("heap").start(new HeapKeeper(heapBytes));
      Preload.beginRest(config);
      Preload.groupProtocol();
      return Node.start(config, places, Sizing.ofThisMachine(), NodeCommand::crash);
    } catch (NeedsFrozenRelease e) {
      throw runFrozenRelease(path, String.valueOf(e.getMessage()));
    } catch (ConfigException e) {
      // The systemd unit starts the node again after any status but that for a mistake.
      throw new CommandException(
          e.mayPass() ? ExitCode.FAILED : ExitCode.USAGE, String.valueOf(e.getMessage()));
    } catch (FileSystemException e) {
      throw new CommandException(
          ExitCode.FAILED, "cannot keep data in " + path + ": " + FileErrors.describe(e));
    } catch (IOException e) {
      throw new CommandException(ExitCode.FAILED, String.valueOf(e.getMessage()));
    }
  }

  private NodePlaces places() {
    try {
      return NodePlaces.of(directory, state, data);
    } catch (ConfigException e) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new CommandException(ExitCode.FAILED, FileErrors.describe(e));
    }
  }

  /** Returns only if that fails. */
  private CommandException runFrozenRelease(Path path, String why) {
    try {
      FrozenRelease frozen = FrozenRelease.find();
      LoggerFactory.getLogger(NodeCommand.class)
          .warn("viewq 0.4.0 runs in place of {}, since {}", Program.CURRENT.version(), why);
      Logging.flush();
      throw frozen.replaceThisProcess(
          List.of("node", "--data=" + path, "--", directory.toString()));
    } catch (IOException e) {
      return new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()));
    }
  }

  /** Runs no shutdown hook: a node that has failed must not hand over or save anything. */
  private static void crash(Throwable cause) {
    try {
      Logger log = LoggerFactory.getLogger(NodeCommand.class);
      if (cause instanceof Removal) {
        log.error("halting: {}", cause.getMessage());
        halt(ExitCode.USAGE);
      }
      Optional<LevelException> unfit = LevelException.behind(cause);
      if (unfit.isPresent()) {
        log.error("halting: {}", unfit.get().getMessage());
        // The next start hands old data to 0.4.0, but no restart mends a program that is too old.
        halt(unfit.get().isProgramTooOld() ? ExitCode.USAGE : ExitCode.FAILED);
      }
      if (cause instanceof DiscardedException) {
        log.warn("halting: {}", cause.getMessage());
        halt(ExitCode.FAILED); // So that the systemd unit starts it again.
      }
      log.error("halting: thread {} failed", Thread.currentThread().getName(), cause);
    } finally {
      halt(ExitCode.FAILED);
    }
  }

  private static synchronized void halt(ExitCode code) {
    try {
      Logging.flush();
    } finally {
      Runtime.getRuntime().halt(code.number());
    }
  }
}
