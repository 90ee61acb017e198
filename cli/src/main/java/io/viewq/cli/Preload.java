package io.viewq.cli;

import io.viewq.cluster.config.NodeConfig;
import io.viewq.group.rehearsal.Rehearsal;
import io.viewq.group.replica.Replica;
import io.viewq.node.Libraries;
import io.viewq.node.Node;
import io.viewq.service.Dispatcher;
import io.viewq.storage.NodeStorage;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;

/**
 * Loads a node's code before it is needed, on cores that would be idle. One thread alone would take
 * about two seconds of each start for that (journal/decisions/restarts.md).
 */
final class Preload {
  private static final String SUFFIX = ".class";

  /** With fewer, the threads would only take turns. */
  private static final int LEAST_CORES = 3;

  /** The first links the flush's code, and so many have it compiled, which is six times as fast. */
  private static final int REHEARSALS = 24;

  /** The later ones should not compete with the node's start. */
  private static final Duration REHEARSAL_GAP = Duration.ofSeconds(1);

  private static volatile CompletableFuture<?> libraries = CompletableFuture.completedFuture(null);

  private Preload() {}

  /** Begins with the libraries that a node needs first, while the command line is being read. */
  static void beginLibraries() {
    libraries =
        CompletableFuture.allOf(
            inBackground(Libraries::loadToml), inBackground(Libraries::loadNetty));
    var _ = inBackground(Libraries::loadCryptography);
    var _ = inBackground(() -> Stream.of(Replica.class, NodeStorage.class).forEach(Preload::link));
  }

  /**
   * Call it before using those libraries. Two threads that initialise one library's classes in
   * different orders can deadlock, and SLF4J complains of any use while it starts.
   */
  static void awaitLibraries() {
    libraries.join();
  }

  /** Begins with what a node needs once it has read its log. */
  static void beginRest(NodeConfig config) {
    var _ = inBackground(() -> Libraries.loadMapCodec(config.cluster()));
    var _ = inBackground(() -> Stream.of(Dispatcher.class, Node.class).forEach(Preload::link));
  }

  /**
   * Initialises the group protocol's classes, and begins a {@link Rehearsal}. Compiled code that
   * meets a class for the first time is thrown away, so a node's first failover would otherwise run
   * in the interpreter.
   */
  static void groupProtocol() throws IOException {
    try {
      for (String name : classesBeside(Replica.class)) {
        Class.forName(name);
      }
    } catch (ClassNotFoundException e) {
      throw damaged(e);
    }
    var _ = inBackground(Preload::rehearse);
  }

  private static void rehearse() {
    for (int round = 0; round < REHEARSALS; round++) {
      var _ = Rehearsal.play(new SplittableRandom(1));
      LockSupport.parkNanos(REHEARSAL_GAP.toNanos());
    }
  }

  /** A failure is left for the thread that needs the code, which meets it too and reports it. */
  private static CompletableFuture<?> inBackground(Runnable load) {
    return Runtime.getRuntime().availableProcessors() < LEAST_CORES
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(load, Thread.ofPlatform().daemon().name("preload")::start)
            .exceptionally(_ -> null);
  }

  /** Loads and verifies a module's classes, but runs none of their code. */
  private static void link(Class<?> member) {
    try {
      for (String name : classesBeside(member)) {
        var _ = Class.forName(name, false, member.getClassLoader()).getConstructors();
      }
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns none unless the class is in a jar, as it is outside the build's own tests. */
  private static List<String> classesBeside(Class<?> member) throws IOException {
    File source;
    try {
      source = new File(member.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw damaged(e);
    }
    if (!source.isFile()) {
      return List.of();
    }
    try (JarFile jar = new JarFile(source)) {
      return jar.stream()
          .map(ZipEntry::getName)
          .filter(name -> name.startsWith("io/") && name.endsWith(SUFFIX))
          .map(name -> name.substring(0, name.length() - SUFFIX.length()).replace('/', '.'))
          .toList();
    }
  }

  private static IOException damaged(Exception cause) {
    return new IOException("the installation is damaged: " + cause, cause);
  }
}
