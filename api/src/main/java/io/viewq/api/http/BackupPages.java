package io.viewq.api.http;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.viewq.api.backend.Backend;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.group.Clock;
import io.viewq.group.Snapshot;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.state.levels.Program;
import io.viewq.state.validation.InvalidRequestException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Hands out frozen groups, a chunk for each request, so that the reader sets the pace. */
final class BackupPages {
  /** Each keeps the store from dropping the rows that have changed since. */
  private static final int MAX_OPEN = 16;

  /**
   * How long a cursor lasts. On a slow link most of that passes while the chunk that came with it
   * is on its way.
   */
  private static final Duration LIFE = Duration.ofMinutes(5);

  /** After so long its reader may have gone, so it gives way to a backup that finds no room. */
  private static final Duration GRACE = Duration.ofSeconds(30);

  /** A reader asks for the first chunk at once. */
  private static final Duration UNREAD_GRACE = Duration.ofSeconds(2);

  private static final String BYTES = "Content-Type: application/octet-stream\r\n";

  private static final Shape<Asked> READER =
      Shape.<Asked>empty()
          .optional("sites", (asked, json) -> asked.knowsSites = json.bool())
          .optional("copy", (asked, json) -> asked.wantsCopy = json.bool())
          .optional("stale", (asked, json) -> asked.takesStale = json.bool());

  private static final class Asked {
    boolean knowsSites;
    boolean wantsCopy;
    boolean takesStale;
  }

  /** What is to be frozen. */
  enum Source {
    REPLICA,
    CURRENT_COPY,
    ANY_COPY
  }

  /** Says whether a reader's token is still good: the group, or for a copy the directory. */
  private interface Judge {
    CompletableFuture<?> check(Bearer bearer);
  }

  private static final class Finished {
    String site = "";
    long ageMillis;
  }

  private static final Shape<Finished> FINISHED =
      Shape.<Finished>empty()
          .required("site", (to, json) -> to.site = json.string())
          .required("age_ms", (to, json) -> to.ageMillis = json.int64());

  private static final Shape<List<Finished>> ALL_FINISHED =
      Shape.<List<Finished>>empty()
          .required(
              "sites",
              (to, json) ->
                  json.array(
                      ClusterConfig.MAX_GROUPS,
                      () -> to.add(json.object(FINISHED, new Finished()))));

  private record Parked(Judge judge, Snapshot snapshot, long sinceMillis, boolean isUnread) {}

  private final Backend backend;
  private final Clock clock;
  private final Duration patience;
  private final Semaphore room = new Semaphore(MAX_OPEN);
  private final SecureRandom random = new SecureRandom();

  /** A snapshot is here between reads, so two requests never read one at once. */
  private final Map<String, Parked> waiting = new ConcurrentHashMap<>();

  /** {@code patience} is for a replica's thread or the store, either of which may be stuck. */
  BackupPages(Backend backend, Duration patience, Clock clock) {
    this.clock = clock;
    this.patience = patience;
    this.backend = backend;
  }

  /** A release that knows no sites would copy the shared groups, and call that a whole backup. */
  Source readRequest(byte[] body) throws InvalidRequestException {
    Asked asked = JsonBody.read(body, READER, new Asked());
    ClusterMap map = backend.clusterMap();
    if (!asked.knowsSites && map.getSitesCount() + map.getSplitGroupsCount() > 0) {
      throw InvalidRequestException.invalid(
          "This cluster has sites or moved zones, whose groups a viewq before 0.3.0 would leave out. Back it up with a later one.");
    }
    return !asked.wantsCopy
        ? Source.REPLICA
        : asked.takesStale ? Source.ANY_COPY : Source.CURRENT_COPY;
  }

  /**
   * A command that knows no levels takes the answer for a damaged one, and begins again until no
   * room is left. Only then can it be told from that of 0.4.0, which asks in the same words.
   *
   * @param isOwnCommand whether the reader is {@code viewq backup} of 0.5.0 or later, to which such
   *     leftovers give way
   */
  CompletableFuture<Response> begin(
      String group, Source source, Optional<Bearer> bearer, boolean isOwnCommand) {
    if (!group.matches("[0-9]{1,9}")) {
      return completedFuture(Errors.notFound("A group is a number. GET /v1/cluster lists them."));
    }
    if (room.availablePermits() == 0) {
      expireOldest(_ -> true, GRACE);
    }
    if (room.availablePermits() == 0 && isOwnCommand) {
      expireOldest(Parked::isUnread, UNREAD_GRACE);
    }
    if (!room.tryAcquire()) {
      return completedFuture(Errors.of(ErrorCode.OVERLOADED, whyNoRoom(isOwnCommand)));
    }
    int number = Integer.parseInt(group);
    if (source != Source.REPLICA) {
      return beginAtCopy(number, source == Source.CURRENT_COPY, bearer);
    }
    int splits = backend.splitsOf(number);
    return inTime(backend.backUp(number, bearer), Snapshot::close)
        .handle(
            (snapshot, failure) ->
                failure == null ? begun(number, snapshot, splits) : failed(failure));
  }

  private CompletableFuture<Response> beginAtCopy(
      int group, boolean mustBeCurrent, Optional<Bearer> bearer) {
    // The group itself may be lost, and its copy may be from before a revocation.
    Judge judge = token -> TokenCheck.atDirectory(token, backend, patience);
    CompletableFuture<?> judged =
        bearer.isEmpty() ? completedFuture(null) : judge.check(bearer.get());
    return inTime(
            judged.thenCompose(_ -> backend.backUpCopy(group, mustBeCurrent)),
            late -> late.snapshot().close())
        .handle(
            (copy, failure) ->
                failure != null
                    ? failed(failure)
                    : describe(
                        BackupPoint.at(
                            group, copy.snapshot().checkpoint(), copy.splits(), copy.level()),
                        park(judge, copy.snapshot(), /* isUnread= */ true),
                        copy.ageMillis()));
  }

  /**
   * Each cursor works once, so a chunk that is lost or asked for twice cannot go unnoticed. The
   * group judges the token for each chunk, as it would for any other read of its tasks.
   */
  CompletableFuture<Response> read(String cursor, Optional<Bearer> bearer) {
    Parked parked = waiting.remove(cursor);
    if (parked == null) {
      return completedFuture(
          Errors.notFound("That cursor was used, or is too old. Begin the group's backup again."));
    }
    Snapshot snapshot = parked.snapshot();
    CompletableFuture<Optional<byte[]>> next = snapshot.next();
    if (bearer.isPresent()) {
      next = next.thenCombine(parked.judge().check(bearer.get()), (chunk, _) -> chunk);
    }
    return inTime(next, _ -> {})
        .handle(
            (chunk, failure) -> {
              if (failure != null) {
                snapshot.close();
                return failed(failure);
              }
              if (chunk.isEmpty()) {
                close(snapshot);
                return new Response(HttpResponseStatus.OK, BYTES, new byte[0]);
              }
              return new Response(HttpResponseStatus.OK, BYTES, chunk.get())
                  .with("Viewq-Next", park(parked.judge(), snapshot, /* isUnread= */ false));
            });
  }

  /** Only the reader knows that a backup is whole and on its disk. Returns what notes that. */
  Supplier<Response> readFinished(byte[] body) throws InvalidRequestException {
    List<Finished> sites = JsonBody.read(body, ALL_FINISHED, new ArrayList<>());
    if (sites.stream().anyMatch(it -> it.ageMillis < 0)) {
      throw InvalidRequestException.invalid(
          "`age_ms` is negative. Give how long ago the backup began.");
    }
    return () -> {
      sites.forEach(it -> backend.administration().noteBackup(it.site, it.ageMillis));
      return Response.ok(_ -> {});
    };
  }

  /** Fails if the work takes too long, and then gives its result to {@code late}. */
  private <T> CompletableFuture<T> inTime(CompletableFuture<T> work, Consumer<T> late) {
    CompletableFuture<T> timely = work.copy().orTimeout(patience.toMillis(), MILLISECONDS);
    return timely.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            var _ = work.thenAccept(late);
          }
        });
  }

  /** The splits were counted before the freezing, so the snapshot has as many if none was added. */
  private Response begun(int group, Snapshot snapshot, int splits) {
    if (backend.splitsOf(group) != splits) {
      close(snapshot);
      return Errors.notReady("The group was split just then. Ask again.");
    }
    BackupPoint frozen =
        BackupPoint.at(group, snapshot.checkpoint(), splits, backend.levelOf(group));
    Judge judge = token -> TokenCheck.at(group, token, backend, patience);
    return describe(frozen, park(judge, snapshot, /* isUnread= */ true), /* ageMillis= */ 0);
  }

  private static Response describe(BackupPoint frozen, String next, long ageMillis) {
    return Response.ok(
        json ->
            json.put("group", frozen.group())
                .put("index", frozen.index())
                .put("position", frozen.position())
                .put("time_millis", frozen.timeMillis())
                .put("digest", frozen.digest())
                .put("era", frozen.era())
                .put("splits", frozen.splits())
                .put("level", frozen.level())
                .put("checksum", frozen.checksum())
                .put("next", next)
                .put("age_ms", ageMillis));
  }

  private String park(Judge judge, Snapshot snapshot, boolean isUnread) {
    String cursor = HexFormat.of().toHexDigits(random.nextLong());
    waiting.put(cursor, new Parked(judge, snapshot, clock.monotonicMillis(), isUnread));
    CompletableFuture.delayedExecutor(LIFE.toSeconds(), SECONDS).execute(() -> expire(cursor));
    return cursor;
  }

  private String whyNoRoom(boolean isOwnCommand) {
    long unread = waiting.values().stream().filter(Parked::isUnread).count();
    return isOwnCommand || unread <= MAX_OPEN / 2
        ? "This node has too many backups under way."
        : "Backups keep being begun here and not read, as by a release that is too old for the cluster's level. Use the release that the nodes run, viewq %s."
            .formatted(Program.CURRENT.version());
  }

  private void expireOldest(Predicate<Parked> kind, Duration grace) {
    waiting.entrySet().stream()
        .filter(entry -> kind.test(entry.getValue()))
        .min(comparingLong(entry -> entry.getValue().sinceMillis()))
        .filter(
            entry -> clock.monotonicMillis() - entry.getValue().sinceMillis() > grace.toMillis())
        .ifPresent(entry -> expire(entry.getKey()));
  }

  private void expire(String cursor) {
    Parked parked = waiting.remove(cursor);
    if (parked != null) {
      close(parked.snapshot());
    }
  }

  private void close(Snapshot snapshot) {
    snapshot.close();
    room.release();
  }

  private Response failed(Throwable failure) {
    room.release();
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof InvalidRequestException denial) {
      return Errors.of(ErrorCode.UNAUTHENTICATED, String.valueOf(denial.getMessage()));
    }
    return cause instanceof TimeoutException
        ? Errors.notReady("Its replica of the group, or its disk, did not answer in time.")
        : Errors.notReady(String.valueOf(requireNonNullElse(cause, failure).getMessage()));
  }
}
