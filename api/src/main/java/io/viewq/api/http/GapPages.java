package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.MessageLite;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.LogEnds;
import io.viewq.api.backend.OldReplica;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.state.validation.InvalidRequestException;
import java.time.Duration;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** Hands out what a replica did before a promotion fenced it. */
public record GapPages(Backend backend) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final class Asked {
    int group;
    long after;
    long from;
    boolean wantsTasks;
    boolean isForServing;
    boolean wantsCapacities;
    Optional<OldReplica.Question> listing = Optional.empty();

    OldReplica.Question question() {
      return wantsCapacities
          ? new OldReplica.Capacities(isForServing)
          : listing.orElse(new OldReplica.Events(after, from, isForServing));
    }
  }

  private static final Shape<Asked> BODY =
      Shape.<Asked>empty()
          .required("group", (asked, json) -> asked.group = json.int32())
          .required("after", (asked, json) -> asked.after = json.int64())
          .optional("from", (asked, json) -> asked.from = json.int64())
          .optional("tasks", (asked, json) -> asked.wantsTasks = json.bool())
          .optional("capacities", (asked, json) -> asked.wantsCapacities = json.bool())
          .optional("serving", (asked, json) -> asked.isForServing = json.bool())
          .optional(
              "unfinished_from",
              (asked, json) ->
                  asked.listing = Optional.of(new OldReplica.UnfinishedTasks(json.string())))
          .optional(
              "queues_from",
              (asked, json) -> asked.listing = Optional.of(new OldReplica.Queues(json.string())));

  /** Returns an event as the HTTP API gives it, on one line. */
  public static String jsonOf(Event event) {
    // In JSON, a line can end only between tokens.
    return new String(JsonWriter.encode(json -> EventJson.write(json, event)), UTF_8)
        .strip()
        .replace('\n', ' ')
        .replace('\r', ' ');
  }

  CompletableFuture<Response> read(byte[] body, Optional<Bearer> bearer)
      throws InvalidRequestException {
    Asked asked = JsonBody.read(body, BODY, new Asked());
    // This node may have been cut off when the token was revoked.
    CompletableFuture<?> judged =
        bearer.isEmpty()
            ? completedFuture(null)
            : TokenCheck.atDirectory(bearer.get(), backend, PATIENCE);
    return judged
        .thenCompose(_ -> backend.administration().oldReplica(asked.group, asked.question()))
        .thenApplyAsync(
            found -> Response.ok(json -> found.ifPresent(it -> write(json, it, asked.wantsTasks))))
        .orTimeout(PATIENCE.toMillis(), MILLISECONDS)
        .exceptionally(failure -> failed(requireNonNullElse(failure.getCause(), failure)));
  }

  private static void write(JsonWriter json, OldReplica replica, boolean wantsTasks) {
    json.put("fence", replica.fence())
        .put("log_end", LogEnds.format(replica.end()))
        .put("sure_position", replica.surePosition());
    switch (replica.page()) {
      case OldReplica.EventPage page ->
          json.put("next", page.next())
              .put("whole", page.isWhole())
              .put("splits", page.splits())
              .objects("changes", page.changes(), (out, it) -> write(out, it, wantsTasks));
      case OldReplica.CapacityPage(var list) ->
          json.put("whole", list.isWhole())
              .objects(
                  "capacities",
                  list.locks(),
                  (out, it) ->
                      out.put("zone", it.zone())
                          .put("lock", it.lock())
                          .put("capacity", it.capacity()));
      case OldReplica.QueuePage page ->
          json.put("next_queues", page.next())
              .strings("queues", page.queues().stream().map(GapPages::base64).toList());
      case OldReplica.TaskPage page ->
          json.put("next_unfinished", page.next())
              .objects(
                  "unfinished",
                  page.tasks(),
                  (out, it) -> out.put("info", base64(it.info())).put("task", it.line()));
    }
  }

  private static void write(JsonWriter json, OldReplica.Change change, boolean wantsTasks) {
    json.put("event", base64(change.event())).putIfSet("held", change.isHeld());
    change.task().ifPresent(it -> json.put("info", base64(it)));
    change
        .unfinished()
        .ifPresent(
            it ->
                json.put("state", it.info().getState().name().toLowerCase(Locale.ROOT))
                    .putIf(wantsTasks, "task", it.line()));
  }

  /** It goes as the native protocol has it, so that the command prints it as any other. */
  private static String base64(MessageLite message) {
    return Base64.getEncoder().encodeToString(message.toByteArray());
  }

  private static Response failed(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case InvalidRequestException _ -> Errors.of(ErrorCode.UNAUTHENTICATED, message);
      case IllegalArgumentException _ -> Errors.of(ErrorCode.INVALID_REQUEST, message);
      case TimeoutException _ -> Errors.notReady("Its disk or the directory did not answer.");
      default -> Errors.notReady(message);
    };
  }
}
