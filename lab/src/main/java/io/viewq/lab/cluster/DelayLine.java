package io.viewq.lab.cluster;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.viewq.admin.ClusterException;
import io.viewq.admin.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * A network interface that gives each packet back after a fixed time, for as long as this process
 * lives. It stands in for {@code netem}, which the kernels of many virtual machines lack.
 */
final class DelayLine {
  static final String INTERFACE = "line";

  // From linux/if_tun.h and linux/if.h.
  private static final long TUNSETIFF = 0x400454ca;
  private static final short IFF_TUN_WITHOUT_HEADER = 0x1001;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final int O_RDWR = 2;

  private static final int MAX_PACKET_BYTES = 1 << 16;

  /** Beyond that the interface's own queue fills, and then drops packets. */
  private static final int MAX_PACKETS = 1 << 16;

  private record Packet(long dueNanos, byte[] bytes) {}

  private final BlockingQueue<Packet> packets = new ArrayBlockingQueue<>(MAX_PACKETS);
  private final Duration delay;
  private final int file;

  private DelayLine(Duration delay, int file) {
    this.delay = delay;
    this.file = file;
  }

  static void create(Duration delay) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int file = (int) Libc.OPEN.call(arena.allocateFrom("/dev/net/tun"), O_RDWR);
      MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
      request.setString(0, INTERFACE);
      request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_WITHOUT_HEADER);
      if (file < 0 || Libc.IOCTL.call(file, TUNSETIFF, request) < 0) {
        throw new ClusterException("delaying packets needs access to /dev/net/tun");
      }
      DelayLine line = new DelayLine(delay, file);
      repeat("delay-in", line::takeIn);
      repeat("delay-out", line::giveBack);
    }
  }

  private interface Step {
    void run(MemorySegment buffer) throws InterruptedException;
  }

  private static void repeat(String thread, Step step) {
    Thread.ofPlatform()
        .daemon()
        .name(thread)
        .start(
            () -> {
              try (Arena arena = Arena.ofConfined()) {
                MemorySegment buffer = arena.allocate(MAX_PACKET_BYTES);
                while (true) {
                  step.run(buffer);
                }
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
              }
            });
  }

  private void takeIn(MemorySegment buffer) throws InterruptedException {
    long size = Libc.READ.call(file, buffer, buffer.byteSize());
    if (size > 0) {
      byte[] bytes = buffer.asSlice(0, size).toArray(JAVA_BYTE);
      packets.put(new Packet(System.nanoTime() + delay.toNanos(), bytes));
    }
  }

  private void giveBack(MemorySegment buffer) throws InterruptedException {
    Packet packet = packets.take();
    Thread.sleep(Duration.ofNanos(packet.dueNanos() - System.nanoTime()));
    buffer.copyFrom(MemorySegment.ofArray(packet.bytes()));
    Libc.WRITE.call(file, buffer, (long) packet.bytes().length);
  }
}
