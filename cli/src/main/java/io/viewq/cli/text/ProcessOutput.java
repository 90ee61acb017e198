package io.viewq.cli.text;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.viewq.node.peer.CLibrary;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Text that goes to the process's standard output. A write to a pipe succeeds whether or not anyone
 * reads it, so this asks the kernel what became of it.
 */
public final class ProcessOutput extends PrintWriter {
  /** What has become of all that was written. */
  public enum Fate {
    /** It is in a file or on a terminal, or a program has read it and waits for more. */
    TAKEN,
    /** Some is still in the pipe, and the reader is still there. */
    UNREAD,
    /** The reader has quit, or is part of someone's command line and may be a pager. */
    MAYBE_UNSEEN
  }

  private static final int OUTPUT = 1;
  private static final int ERRORS = 2;
  private static final int FIONREAD = 0x541B;
  private static final int S_IFMT = 0xF000;
  private static final int S_IFIFO = 0x1000;
  private static final int POLL_MILLIS = 10;

  /** A reader such as {@code head} empties the pipe first, and quits a moment later. */
  private static final int QUITTING_MILLIS = 500;

  public ProcessOutput(Writer standardOutput) {
    super(standardOutput, true);
  }

  /** Waits for a pipe's reader, but not for ever: it may read only once this process has ended. */
  public Fate awaitFate(Duration patience) {
    flush();
    if (!isPipe()) {
      return Fate.TAKEN;
    }
    if (CLibrary.call("isatty", ERRORS) == 1) {
      return Fate.MAYBE_UNSEEN;
    }
    long startNanos = System.nanoTime();
    while (unreadBytes() > 0 && !readerQuitsWithin(POLL_MILLIS)) {
      if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(patience) > 0) {
        return Fate.UNREAD;
      }
    }
    return readerQuitsWithin(QUITTING_MILLIS) ? Fate.MAYBE_UNSEEN : Fate.TAKEN;
  }

  private static boolean isPipe() {
    try {
      return ((int) Files.getAttribute(Path.of("/proc/self/fd/1"), "unix:mode") & S_IFMT)
          == S_IFIFO;
    } catch (IOException closed) {
      return false;
    }
  }

  private static int unreadBytes() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment count = arena.allocate(JAVA_INT);
      CLibrary.call("ioctl", OUTPUT, FIONREAD, count.address());
      return count.get(JAVA_INT, 0);
    }
  }

  /** A {@code pollfd} that asks for no events still reports that the reader has gone. */
  private static boolean readerQuitsWithin(int millis) {
    try (Arena arena = Arena.ofConfined()) {
      return CLibrary.call("poll", arena.allocateFrom(JAVA_INT, OUTPUT, 0).address(), 1, millis)
          > 0;
    }
  }
}
