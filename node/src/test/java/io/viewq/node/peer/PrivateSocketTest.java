package io.viewq.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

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
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = SEPARATE_THREAD)
class PrivateSocketTest {
  @Test
  void oneThreadHoldsTheSocketAndNothingElseUntilItIsClosed() throws Exception {
    assumeTrue(PrivateSocket.isSupported());
    Epoll.ensureAvailability();
    var socket = new EpollSocketChannel().fd();
    Path target = Files.readSymbolicLink(Path.of("/proc/self/fd/" + socket.intValue()));

    PrivateSocket held = new PrivateSocket(socket.intValue());
    socket.close();
    assertThat(tablesOfThreads())
        .filteredOn(files -> files.contains(target))
        .containsExactly(List.of(target));

    held.close();
    while (tablesOfThreads().contains(List.of(target))) {
      Thread.sleep(1); // The kernel closes a thread's files just after it can be joined.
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
