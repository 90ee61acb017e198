package io.viewq.state.compatibility;

import java.util.List;
import java.util.Map;

/**
 * A state machine as other replicas, clients and disks see it. Only bytes and the JDK's types cross
 * this border, so it fits a release in another class loader, and any way of keeping the state.
 * Checkpoints are in the format of {@code Checkpoint.encode}, and requests and replies are those of
 * the native protocol.
 */
public interface Machine {
  long CLUSTER_ID = 42;

  /** What all replicas of a group must agree on. */
  record Settings(
      long retryWindowMillis,
      long keepFinishedMillis,
      int lanesPerLock,
      int lanesPerEntry,
      int workPerZone) {}

  /** What each replica may choose for itself. */
  record Tuning(long cacheBytes, long overrunBytes, long hashSalt) {}

  record Row(byte[] key, byte[] value) {}

  /** All that a replica has stored, by the names of the tables. */
  record Image(int group, byte[] checkpoint, Map<String, List<Row>> tables) {}

  /** What the sender of a request logs with it. Times are the group's elapsed time. */
  record Timing(long askedMillis, long expiresMillis, long follows, long wallOffsetMillis) {}

  enum Verdict {
    DONE,
    MALFORMED,
    DEFERRED,
    EXPIRED,
    BEGUN,
    RUNNING,
    REQUEUES_USED_UP
  }

  /** What one message came to. The reply is empty if it has none. */
  record Answer(Verdict verdict, byte[] reply) {}

  /** The result of an operation that took several entries. */
  record Ended(String session, long seq, byte[] reply) {}

  /**
   * What one entry came to.
   *
   * @param surrendered the tasks that it saved for a person, each as a {@code TaskInfo}
   * @param children the groups that it split off
   */
  record Effects(
      List<Answer> answers, List<Ended> ended, List<byte[]> surrendered, List<Image> children) {}

  /** Starts on a store that holds just that. */
  void open(Settings settings, Tuning tuning, Image image);

  /** Checks a request, and returns the message that this replica would log for it. */
  byte[] messageFor(byte[] request, boolean isProbe, Timing timing);

  Effects deliver(List<byte[]> messages, byte[] checkpointAfter);

  /** Delivers the checkpoint's last view. */
  void deliverView(byte[] checkpointAfter);

  byte[] read(byte[] request, long nowMillis);

  /** Returns the hash of results, events and zones that replicas compare. */
  long digest();

  /** Writes back, and returns what a snapshot would carry. */
  Image image();

  /** What only release 0.4.0 does, which alone knows the earlier versions. */
  interface Release extends Machine {
    /** Delivers requests and timers as if an earlier release had logged them in that version. */
    Effects deliverAs(int version, List<byte[]> messages, byte[] checkpointAfter);

    /** Counts those of split-off zones too, which no read shows. */
    long unfinishedTasks();

    /** Returns what restoring a backup of a group without sites or splits would store. */
    Image restore(byte[] seedCheckpoint);
  }
}
