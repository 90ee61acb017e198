package io.viewq.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrivateSocketTest {
  @Test
  void itsThreadKeepsTheFileFromWhichClassesAreLoaded() throws IOException {
    assumeTrue(PrivateSocket.isSupported());
    Epoll.ensureAvailability();
    var socket = new EpollSocketChannel().fd();
    Path target = Files.readSymbolicLink(Path.of("/proc/self/fd/" + socket.intValue()));
    PrivateSocket held = new PrivateSocket(socket.intValue());
    socket.close();
    try {
      assertThat(tablesOfThreads())
          .filteredOn(files -> files.contains(target))
          .singleElement()
          .matches(files -> files.stream().anyMatch(file -> file.endsWith("lib/modules")));
    } finally {
      held.close();
    }
  }

  private static List<List<Path>> tablesOfThreads() throws IOException {
    List<List<Path>> tables = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          tables.add(filesOf(thread));
        } catch (NoSuchFileException _) {
          // Another test's thread has ended, or the shared table has changed.
        }
      }
    }
    return tables;
  }

  private static List<Path> filesOf(Path thread) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> links = Files.newDirectoryStream(thread.resolve("fd"))) {
      for (Path link : links) {
        files.add(Files.readSymbolicLink(link));
      }
    }
    return files;
  }
}
