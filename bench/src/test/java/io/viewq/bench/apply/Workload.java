package io.viewq.bench.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import java.util.Base64;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** What the devices ask for, as set by system properties. Zones take the groups in turn. */
final class Workload {
  enum Ids {
    /** The server makes them up. */
    NONE,
    /** Each device numbers its own. */
    COUNTED,
    /** UUIDs. */
    RANDOM
  }

  /** What sets the tasks of the backlog apart. */
  enum Shape {
    PLAIN,
    /**
     * Zones are skewed by Zipf's law. Tasks have five priorities, three in ten have a lock, and
     * half of the ids are UUIDs. One operation in fifty cancels or updates a task of the backlog.
     */
    WAREHOUSE,
    /** Each task, the later ones too, has a random priority. */
    PRIORITIES,
    /** Each task, the later ones too, has a lock of its own. */
    LOCKS,
    /** Each also has one aisle's lock, which has room for all the zone's devices and no more. */
    AISLE,
    /** They are delayed for a day. */
    DELAYED,
    /** They are cancelled. */
    CANCELLED,
    /** They wait for one lock, which is held. */
    ONE_LOCK,
    /** One worker in each zone holds them. */
    HELD
  }

  final Shape shape = choice(Shape.class, "shape", Shape.PLAIN);
  private final boolean isWarehouse = shape == Shape.WAREHOUSE;
  final int zones = Integer.getInteger("zones", isWarehouse ? 256 : 64);
  final int groups = Math.min(zones, 64);
  final int devices = Integer.getInteger("devices", isWarehouse ? 40_000 : 4096);
  final long operations = Long.getLong("operations", 9_000_000);
  final long backlog = Long.getLong("backlog", 10_000);

  /** Operations for each second of group time. */
  final int rate = Integer.getInteger("rate", isWarehouse ? 30_000 : 500_000);

  /** How often a holder extends each lease. With any, it also requeues one task in four. */
  final int renewals = Integer.getInteger("renewals", 0);

  /** Whether each completion claims the next task. */
  final boolean claimsNext = Boolean.getBoolean("next");

  /** How many tasks the store's {@link History} has finished. With none, the store is new. */
  final long finished = Long.getLong("finished", 0);

  /** For how long nothing happens after the history. Finished tasks are kept for a day. */
  final long idleSeconds = Long.getLong("idle", 0);

  /** How large the store may grow before the disk would be low. */
  final long diskBytes = Long.getLong("disk", 1L << 40);

  private final int queues = Integer.getInteger("queues", isWarehouse ? 3 : 1);
  private final int payloadBytes = Integer.getInteger("payload", isWarehouse ? 40 : 128);
  private final Ids ids = choice(Ids.class, "ids", Ids.COUNTED);
  private final SplittableRandom random;

  Workload(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns a zone's part of the devices and of the backlog. */
  double shareOf(int zone) {
    double all = IntStream.range(0, zones).mapToDouble(this::weightOf).sum();
    return weightOf(zone) / all;
  }

  double shareOfGroup(int group) {
    return IntStream.iterate(group, zone -> zone < zones, zone -> zone + groups)
        .mapToDouble(this::shareOf)
        .sum();
  }

  long backlogOf(int zone) {
    return Math.round(backlog * shareOf(zone));
  }

  private double weightOf(int zone) {
    return isWarehouse ? 1.0 / (zone + 1) : 1;
  }

  /** Returns a command about any task of the backlog, or null if it is not the turn of one. */
  Write.Builder byId(long backlogOfZone) {
    if (!isWarehouse || backlogOfZone == 0 || random.nextInt(50) > 0) {
      return null;
    }
    String id = idFor("backlog-" + random.nextLong(backlogOfZone));
    return random.nextBoolean()
        ? Write.newBuilder().setCancel(Cancel.newBuilder().setTask(id))
        : Write.newBuilder().setUpdate(Update.newBuilder().setTask(id).setPriority(priority()));
  }

  /** Fills a request, but reaches every queue. */
  int tasksPerBatch() {
    return Math.clamp(Math.min((1 << 20) / payloadBytes, backlog / zones / queues), 1, 1_000);
  }

  String anyQueue() {
    return "pick-" + random.nextInt(queues);
  }

  NewTask.Builder task(String countedId) {
    byte[] noise = new byte[payloadBytes];
    random.nextBytes(noise);
    String text = Base64.getEncoder().encodeToString(noise).substring(0, payloadBytes - 2);
    NewTask.Builder task =
        NewTask.newBuilder().setPayload(ByteString.copyFromUtf8('"' + text + '"'));
    if (shape == Shape.PRIORITIES) {
      task.setPriority(random.nextInt());
    } else if (isWarehouse) {
      task.setPriority(priority());
    }
    if (shape == Shape.AISLE) {
      task.addLocks("pallet-" + random.nextLong(1L << 40)).addLocks("aisle");
    } else if (shape == Shape.LOCKS || (isWarehouse && random.nextInt(10) < 3)) {
      task.setLock("pallet-" + random.nextLong(1L << 40));
    }
    return switch (ids) {
      case NONE -> task;
      case COUNTED -> task.setId(idFor(countedId));
      case RANDOM -> task.setId(new UUID(random.nextLong(), random.nextLong()).toString());
    };
  }

  Enqueue.Builder backlogTasks(long first, int count) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(anyQueue());
    for (long number = first; number < first + count; number++) {
      NewTask.Builder task = task("backlog-" + number);
      enqueue.addTasks(
          switch (shape) {
            case DELAYED -> task.setDelayMs(86_400_000);
            case ONE_LOCK -> task.setLock("pallet");
            default -> task;
          });
    }
    return enqueue;
  }

  static Claim.Builder claim(String queue, int max) {
    return Claim.newBuilder().addQueues(queue).setMax(max).setLeaseMs(3_600_000);
  }

  private int priority() {
    return random.nextInt(5);
  }

  private String idFor(String countedId) {
    return isWarehouse && countedId.hashCode() % 2 == 0
        ? UUID.nameUUIDFromBytes(countedId.getBytes(UTF_8)).toString()
        : countedId;
  }

  private static <E extends Enum<E>> E choice(Class<E> type, String property, E otherwise) {
    return Enum.valueOf(
        type, System.getProperty(property, otherwise.name()).toUpperCase(Locale.ROOT));
  }
}
