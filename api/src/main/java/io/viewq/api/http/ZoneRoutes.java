package io.viewq.api.http;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import io.viewq.cluster.security.Gate;
import io.viewq.cluster.security.Permission;
import io.viewq.protocol.WireWriter;
import io.viewq.protocol.wire.GetHistory;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.ListOrder;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.InvalidRequestException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The paths that become a {@link Request}: those below a zone, and the searches across zones. */
final class ZoneRoutes {
  private static final List<String> LISTING_PARAMETERS =
      List.of("state", "order", "limit", "after");

  /** A header and not a parameter, since an earlier release would refuse that. */
  private static final AsciiString EPISODES_HEADER = AsciiString.cached("viewq-episodes");

  private static final AsciiString PAYLOADS_HEADER = AsciiString.cached("viewq-payloads");
  private static final String REPLACES_HEADER = "Viewq-Replaces";

  private static final int USUAL_ENVELOPE_BYTES = 64;

  /** Fills in a request's kind. */
  private interface Kind {
    Request.Builder addTo(Request.Builder request, Received received, Target target)
        throws InvalidRequestException;
  }

  private ZoneRoutes() {}

  /** Returns what the path leads to, or null if it leads nowhere. */
  static @Nullable Endpoint find(String zone, List<String> path) {
    if (path.size() == 1) {
      return findVerb(zone, path.getFirst());
    }
    String name = path.get(1);
    boolean isOfTag = path.getFirst().equals("tags");
    if (path.size() == 3
        && (isOfTag || path.getFirst().equals("queues"))
        && path.getLast().equals("tasks")) {
      return call(
          HttpMethod.GET,
          LISTING_PARAMETERS,
          zone,
          (to, _, target) -> {
            ListTasks.Builder listing = listing(target.query());
            return to.setListTasks(isOfTag ? listing.setTag(name) : listing.setQueue(name));
          });
    }
    if (path.size() == 3 && path.getFirst().equals("tasks") && path.getLast().equals("history")) {
      return get(zone, (to, _, _) -> to.setGetHistory(GetHistory.newBuilder().setTask(name)));
    }
    if (path.size() > 2) {
      return null;
    }
    return switch (path.getFirst()) {
      case "tasks" -> get(zone, (to, _, _) -> to.setGetTask(GetTask.newBuilder().setTask(name)));
      case "queues" ->
          get(zone, (to, _, _) -> to.setGetQueue(GetQueue.newBuilder().setQueue(name)));
      case "workers" ->
          get(zone, (to, _, _) -> to.setGetWorker(GetWorker.newBuilder().setWorker(name)));
      case "operations" -> get(zone, (to, _, _) -> to.setGetOperation(operation(name)));
      case "tags" -> get(zone, (to, _, _) -> to.setGetTag(GetTag.newBuilder().setTag(name)));
      case "locks" -> get(zone, (to, _, _) -> to.setGetLock(GetLock.newBuilder().setLock(name)));
      default -> null;
    };
  }

  static Endpoint allQueues() {
    return call(
        HttpMethod.GET,
        List.of("zone_prefix", "limit", "after"),
        "",
        (to, _, target) -> to.setSearch(search(Sought.ALL_QUEUES, target.query())));
  }

  static Endpoint allTasks() {
    return call(
        HttpMethod.GET,
        List.of("state", "name", "zone_prefix", "limit", "after"),
        "",
        (to, _, target) -> to.setSearch(search(tasksIn(target.query()), target.query())));
  }

  static Endpoint quarantines() {
    return call(
        HttpMethod.GET,
        List.of("zone_prefix", "limit", "after"),
        "",
        (to, _, target) -> to.setSearch(search(Sought.QUARANTINES, target.query())));
  }

  static Endpoint resume() {
    return post(
        "",
        (to, received, _) ->
            to.setResume(JsonBody.read(received.body(), Commands.RESUME, Resume.newBuilder())));
  }

  static Endpoint allEvents() {
    Endpoint inQuery = events("", List.of("zone_prefix", "after", "limit", "wait_ms"));
    Endpoint inBody =
        post(
            "",
            (to, received, _) ->
                to.setReadEvents(
                    JsonBody.read(received.body(), Commands.READ_EVENTS, ReadEvents.newBuilder())));
    return new Endpoint(inQuery.needed(), HttpMethod.GET, inQuery.handler(), inBody.handler());
  }

  private static Endpoint events(String zone, List<String> parameters) {
    return call(
        HttpMethod.GET,
        parameters,
        zone,
        (to, _, target) -> to.setReadEvents(feed(target.query())));
  }

  private static @Nullable Endpoint findVerb(String zone, String verb) {
    Commands.Decoder command = Commands.decoderOf(verb);
    if (command != null) {
      return new Endpoint(
          Permission.READ,
          HttpMethod.POST,
          (received, target) -> write(zone, verb, command, received, target));
    }
    return switch (verb) {
      case "sessions" -> post(zone, (to, received, _) -> to.setOpenSession(opening(received)));
      case "resolve" -> post(zone, (to, received, _) -> to.setResolve(resolve(received)));
      // Without a zone it would be a read of all zones.
      case "events" -> zone.isEmpty() ? null : events(zone, List.of("after", "limit", "wait_ms"));
      case "queues" -> get(zone, (to, _, _) -> to.setListQueues(ListQueues.getDefaultInstance()));
      default -> null;
    };
  }

  private static HttpRoute write(
      String zone, String verb, Commands.Decoder command, Received received, Target target)
      throws InvalidRequestException {
    target.allowOnly(List.of());
    boolean isSessionless = verb.equals("enqueue") && OperationId.keyOf(received.head()) == null;
    WireWriter frame = new WireWriter(received.body().length + USUAL_ENVELOPE_BYTES);
    int write = frame.text(Request.ZONE_FIELD_NUMBER, zone).begin(Request.WRITE_FIELD_NUMBER);
    if (!isSessionless) {
      OperationId id = OperationId.of(received.head());
      frame.text(Write.SESSION_FIELD_NUMBER, id.session()).number(Write.SEQ_FIELD_NUMBER, id.seq());
    }
    command.decode(received.body(), frame);
    frame.end(write);
    frame.flagIfSet(Request.WITHOUT_PAYLOADS_FIELD_NUMBER, omitsPayloads(received));
    return new HttpRoute.Write(frame.toByteArray());
  }

  private static boolean omitsPayloads(Received received) {
    return received.head().headers().contains(PAYLOADS_HEADER, "omit", /* ignoreCase= */ true);
  }

  private static OpenSession.Builder opening(Received received) throws InvalidRequestException {
    OpenSession.Builder opening = OpenSession.newBuilder();
    String key = OperationId.keyOf(received.head());
    if (key != null) {
      opening.setKey(key);
    }
    List<String> replaced = received.head().headers().getAll(REPLACES_HEADER);
    if (!replaced.isEmpty()) {
      opening.setReplaces(generation(String.join(",", replaced)));
    }
    return JsonBody.read(received.body(), Commands.OPEN_SESSION, opening);
  }

  private static long generation(String header) throws InvalidRequestException {
    if (!header.matches("[0-9]{1,18}")) {
      throw invalid(
          "The %s header must be given once, as the worker's `generation`, or as 0 for none."
              .formatted(REPLACES_HEADER));
    }
    return Long.parseLong(header);
  }

  private static Resolve.Builder resolve(Received received) throws InvalidRequestException {
    OperationId id = OperationId.of(received.head());
    Resolve.Builder resolve = Resolve.newBuilder().setSession(id.session()).setSeq(id.seq());
    return JsonBody.read(received.body(), Shape.empty(), resolve);
  }

  private static GetOperation.Builder operation(String name) throws InvalidRequestException {
    OperationId id = OperationId.parse(name);
    return GetOperation.newBuilder().setSession(id.session()).setSeq(id.seq());
  }

  private static ListTasks.Builder listing(Map<String, String> query)
      throws InvalidRequestException {
    ListTasks.Builder listing =
        ListTasks.newBuilder().setState(state(query.getOrDefault("state", "")));
    if (query.containsKey("order")) {
      if (!"due".equals(query.get("order"))) {
        throw invalid("`order` can only be due. Leave it out for the usual order.");
      }
      listing.setOrder(ListOrder.DUE);
    }
    limit(query).ifPresent(listing::setLimit);
    Optional.ofNullable(query.get("after")).ifPresent(listing::setAfter);
    return listing;
  }

  private static Search.Builder search(Sought sought, Map<String, String> query)
      throws InvalidRequestException {
    Search.Builder search =
        Search.newBuilder().setSought(sought).setZonePrefix(query.getOrDefault("zone_prefix", ""));
    limit(query).ifPresent(search::setLimit);
    Optional.ofNullable(query.get("after")).ifPresent(search::setAfter);
    Optional.ofNullable(query.get("name")).ifPresent(search::setName);
    return search;
  }

  private static ReadEvents.Builder feed(Map<String, String> query) throws InvalidRequestException {
    ReadEvents.Builder read =
        ReadEvents.newBuilder().setZonePrefix(query.getOrDefault("zone_prefix", ""));
    limit(query).ifPresent(read::setLimit);
    number(query, "wait_ms").ifPresent(read::setWaitMs);
    Optional.ofNullable(query.get("after")).ifPresent(read::setAfter);
    return read;
  }

  private static Optional<Integer> limit(Map<String, String> query) throws InvalidRequestException {
    return number(query, "limit");
  }

  private static Optional<Integer> number(Map<String, String> query, String name)
      throws InvalidRequestException {
    try {
      return Optional.ofNullable(query.get(name)).map(Integer::parseInt);
    } catch (NumberFormatException e) {
      throw invalid("`" + name + "` must be a number, such as 100.");
    }
  }

  private static Sought tasksIn(Map<String, String> query) {
    if (query.containsKey("name") && !query.containsKey("state")) {
      return Sought.NAMED_TASKS;
    }
    return switch (query.getOrDefault("state", "")) {
      case "overdue" -> Sought.OVERDUE_TASKS;
      case "dead" -> Sought.DEAD_TASKS;
      case "crash_looping" -> Sought.CRASH_LOOPING_TASKS;
      default -> Sought.SOUGHT_UNSPECIFIED;
    };
  }

  static TaskState state(String word) {
    return switch (word) {
      case "ready" -> TaskState.READY;
      case "delayed" -> TaskState.DELAYED;
      case "blocked" -> TaskState.BLOCKED;
      case "claimed" -> TaskState.CLAIMED;
      case "overdue" -> TaskState.OVERDUE;
      case "dead" -> TaskState.DEAD;
      default -> TaskState.TASK_STATE_UNSPECIFIED;
    };
  }

  private static Endpoint get(String zone, Kind kind) {
    return call(HttpMethod.GET, List.of(), zone, kind);
  }

  private static Endpoint post(String zone, Kind kind) {
    return call(HttpMethod.POST, List.of(), zone, kind);
  }

  /** {@link Gate#permit} judges the request itself, as it does at the native port. */
  private static Endpoint call(HttpMethod method, List<String> parameters, String zone, Kind kind) {
    return new Endpoint(
        Permission.READ,
        method,
        (received, target) -> {
          target.allowOnly(parameters);
          Request.Builder request = Request.newBuilder().setZone(zone);
          request.setWithEpisodes(
              received.head().headers().contains(EPISODES_HEADER, "true", /* ignoreCase= */ true));
          request.setWithoutPayloads(omitsPayloads(received));
          return new HttpRoute.Call(kind.addTo(request, received, target).build());
        });
  }
}
