package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;
import static java.util.function.Predicate.not;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.dispatch.validation.JsonText;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * The sets of columns that each queue's rows without ids have. A made-up id changes with them, so a
 * queue remembers them under the label, and refuses that label if any of them is new. Queues keep
 * the hashes through upgrades, so those cannot change.
 */
final class Layouts {
  private static final int FIRST_REVISION = 2;
  private static final JsonFactory PAYLOADS = JsonText.parsersFor(Limits.JSON_DEPTH);

  /** A row has these whether or not it has columns for them. */
  private static final Set<Field> UNCOUNTED =
      Set.of(Field.ZONE, Field.QUEUE, Field.ID, Field.PAYLOAD);

  private final String label;
  private final Map<Destination, Set<Long>> byQueue = new HashMap<>();

  Layouts(String label) {
    this.label = label;
  }

  /**
   * A layout is the sum of this and of the hash of the payload's names, so order does not count.
   */
  static long hashOfFields(Collection<Field> fields) {
    return fields.stream()
        .filter(not(UNCOUNTED::contains))
        .mapToLong(field -> hash(field.name()))
        .sum();
  }

  static long hashOfNames(Collection<String> names) {
    return names.stream().mapToLong(name -> hash("." + name)).sum();
  }

  /** Takes valid JSON. Only the outermost names count, since inner ones are often data. */
  static long hashOfNamesIn(ByteString payload) {
    Set<String> names = new HashSet<>();
    try (JsonParser json =
        PAYLOADS.createParser(ObjectReadContext.empty(), payload.toStringUtf8())) {
      if (json.nextToken() == JsonToken.START_OBJECT) {
        for (String name = json.nextName(); name != null; name = json.nextName()) {
          names.add(name);
          json.nextToken();
          json.skipChildren();
        }
      }
    }
    return hashOfNames(names);
  }

  void add(Destination queue, long layout) {
    Set<Long> layouts = byQueue.computeIfAbsent(queue, _ -> new HashSet<>());
    if (layouts.size() <= Limits.LAYOUTS) {
      layouts.add(layout);
    }
  }

  /**
   * Refuses the file if a queue has had the label with other columns.
   *
   * @return false if the cluster's level is too low to tell
   */
  boolean check(ViewqClient client, Duration timeout) {
    // Rows that differ this much have no columns to speak of.
    byQueue.values().removeIf(layouts -> layouts.size() > Limits.LAYOUTS);
    if (!byQueue.isEmpty()
        && client.describeCluster().deadline(timeout).run().getRevision() < FIRST_REVISION) {
      byQueue.clear();
      return false;
    }
    Map<String, Session> sessions = new HashMap<>();
    for (Destination queue : byQueue.keySet()) {
      Session session =
          sessions.computeIfAbsent(
              queue.zone(), zone -> client.zone(zone).openSession().deadline(timeout).run());
      Write question = Write.newBuilder().setEnqueue(enqueueIn(queue)).build();
      if (session.write(question).deadline(timeout).run().getEnqueued().getOtherLayouts()) {
        throw usage("nothing was imported, since " + complaintAbout(queue));
      }
    }
    return true;
  }

  /** Returns an enqueue without tasks. Any thread may call this after {@link #check}. */
  Enqueue.Builder enqueueIn(Destination queue) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(queue.queue());
    Set<Long> layouts = byQueue.get(queue);
    return layouts == null ? enqueue : enqueue.setLabel(hash(label)).addAllLayouts(layouts);
  }

  String complaintAbout(Destination queue) {
    return "the queue '%s' in %s has had the label '%s' with other columns, so rows that are in would be added again. If the rows that differ are new tasks, import only those, with another --label. Otherwise use the earlier columns, as with --columns or --ignore."
        .formatted(queue.queue(), queue.zone(), label);
  }

  private static long hash(String text) {
    return Hashing.komihash5_0().hashCharsToLong(text);
  }
}
