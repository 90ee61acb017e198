package io.viewq.state.validation;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.viewq.group.Invariant;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.ListOrder;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.JsonText.RepeatedNames;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request that is within every limit of the API, so that delivering it cannot fail. */
public final class ValidRequest {
  private final Request request;
  private final long fingerprint;

  public ValidRequest(Request request, long fingerprint) {
    this.request = request;
    this.fingerprint = fingerprint;
  }

  /** Returns it as protobuf's objects. For a write that is slow, so keep it to rare cases. */
  public Request request() {
    return request;
  }

  /** Returns for a write a hash of its command's meaning, and otherwise 0. */
  public long fingerprint() {
    return fingerprint;
  }

  public long id() {
    return request.getId();
  }

  public Request.KindCase kind() {
    return request.getKindCase();
  }

  /** Returns {@code COMMAND_NOT_SET} unless it is a write. */
  public Write.CommandCase command() {
    return request.getWrite().getCommandCase();
  }

  public boolean isWrite() {
    return request.hasWrite();
  }

  public String zone() {
    return request.getZone();
  }

  /** Returns that of a write or a {@code resolve}, and otherwise the empty string. */
  public String session() {
    return request.hasResolve()
        ? request.getResolve().getSession()
        : request.getWrite().getSession();
  }

  /** Returns that of a write or a {@code resolve}, and otherwise 0. */
  public long seq() {
    return request.hasResolve() ? request.getResolve().getSeq() : request.getWrite().getSeq();
  }

  public long after() {
    return request.getWrite().getAfter();
  }

  public boolean afterApplied() {
    return request.getWrite().getAfterApplied();
  }

  /** See {@link Requests#waitMillis}. */
  public int waitMillis() {
    return Requests.waitMillis(request);
  }

  public String actingAs() {
    return request.getActingAs();
  }

  public @Nullable Bearer bearer() {
    return request.hasBearer() ? request.getBearer() : null;
  }

  public boolean withoutPayloads() {
    return request.getWithoutPayloads();
  }

  /** Returns about how many bytes it takes on the wire. */
  public int size() {
    return request.getSerializedSize();
  }

  /** See {@link Requests#work}. */
  public int work() {
    return Requests.work(request);
  }

  /** See {@link Requests#decodedBytes}. */
  public int decodedBytes() {
    return Requests.decodedBytes(request);
  }

  /** Returns how many entries an enqueue or a {@code complete} has in its {@code tasks}. */
  public int taskCount() {
    Write write = request.getWrite();
    return write.getEnqueue().getTasksCount() + write.getComplete().getTasksCount();
  }

  /** Returns the task of a cancel, update or {@code claim_task}, and otherwise the empty string. */
  public String namedTask() {
    Write write = request.getWrite();
    return switch (write.getCommandCase()) {
      case CANCEL -> write.getCancel().getTask();
      case UPDATE -> write.getUpdate().getTask();
      case CLAIM_TASK -> write.getClaimTask().getTask();
      default -> "";
    };
  }

  /** Returns the size of its longest result or reason, in bytes of UTF-8. */
  public int longestText() {
    Write write = request.getWrite();
    int longest =
        Math.max(
            write.getComplete().getResult().size(),
            Math.max(
                write.getRequeue().getReasonBytes().size(),
                write.getRelease().getReasonBytes().size()));
    for (var each : write.getComplete().getTasksList()) {
      longest = Math.max(longest, each.getResult().size());
    }
    return longest;
  }

  public boolean hasWhere() {
    return Requests.whereOf(request.getWrite()).isPresent();
  }

  /** Returns the queues of a claim, or of the {@code next} of a {@code complete}. */
  public List<String> claimQueues() {
    return claim().getQueuesList();
  }

  /** Returns the most tasks that it claims from {@link #claimQueues}, or 0 if there are none. */
  public int claimMax() {
    return claim().getQueuesCount() == 0 ? 0 : Math.max(1, claim().getMax());
  }

  private Claim claim() {
    Write write = request.getWrite();
    return write.hasComplete() ? write.getComplete().getNext() : write.getClaim();
  }

  /** Whether it is one that the holder of a task sends to keep it or to end its claim. */
  public boolean isHolders() {
    return switch (command()) {
      case COMPLETE, REQUEUE, EXTEND -> true;
      default -> kind() == Request.KindCase.RESOLVE;
    };
  }

  public boolean isWaitingClaim() {
    return isWrite() && waitMillis() > 0;
  }

  /** See {@link Requests#mayChangeState}. */
  public boolean mayChangeState() {
    return Requests.mayChangeState(request);
  }

  /** See {@link Requests#isBareOpening}. */
  public boolean isBareOpening() {
    return Requests.isBareOpening(request);
  }

  /** Whether both are writes that would be answered alike, so that they can share one message. */
  public boolean isCopyOf(ValidRequest other) {
    return isWrite()
        && other.isWrite()
        && fingerprint == other.fingerprint
        && seq() == other.seq()
        && after() == other.after()
        && afterApplied() == other.afterApplied()
        && session().equals(other.session())
        && zone().equals(other.zone())
        && actingAs().equals(other.actingAs())
        && Objects.equals(bearer(), other.bearer())
        && request.getWrite().getOnlyFrom().equals(other.request.getWrite().getOnlyFrom());
  }

  /** Checks a request. Any thread may call this. */
  public static ValidRequest of(Request request) throws InvalidRequestException {
    Fields.allKnown(request);
    long fingerprint = 0;
    switch (request.getKindCase()) {
      case WRITE -> {
        checkEnvelope(request.getWrite());
        fingerprint = CommandCheck.fingerprintOf(request.getWrite(), RepeatedNames.ORDERED);
      }
      case OPEN_SESSION -> checkOpening(request.getOpenSession());
      case RESOLVE -> {
        Fields.allKnown(request.getResolve());
        checkOperationId(request.getResolve().getSession(), request.getResolve().getSeq());
      }
      case GET_OPERATION -> {
        GetOperation operation = request.getGetOperation();
        Fields.allKnown(operation);
        checkOperationId(operation.getSession(), operation.getSeq());
      }
      case GET_TASK -> {
        Fields.allKnown(request.getGetTask());
        Fields.taskReference("task", request.getGetTask().getTask());
      }
      case GET_QUEUE -> {
        Fields.allKnown(request.getGetQueue());
        Fields.name("queue", request.getGetQueue().getQueue());
      }
      case GET_WORKER -> {
        Fields.allKnown(request.getGetWorker());
        Fields.name("worker", request.getGetWorker().getWorker());
      }
      case GET_LOCK -> {
        Fields.allKnown(request.getGetLock());
        Fields.name("lock", request.getGetLock().getLock());
      }
      case GET_TAG -> {
        Fields.allKnown(request.getGetTag());
        Fields.name("tag", request.getGetTag().getTag());
      }
      case GET_HISTORY -> {
        Fields.allKnown(request.getGetHistory());
        Fields.taskReference("task", request.getGetHistory().getTask());
      }
      case READ_EVENTS -> checkFeed(request);
      case SEARCH -> checkSearch(request.getSearch());
      case RESUME -> checkResume(request.getResume());
      case LIST_QUEUES -> Fields.allKnown(request.getListQueues());
      case LIST_TASKS -> checkListing(request.getListTasks());
      case DESCRIBE_CLUSTER -> Fields.allKnown(request.getDescribeCluster());
      case ABANDON -> Fields.allKnown(request.getAbandon());
      case AUTHENTICATE -> Fields.allKnown(request.getAuthenticate());
      case KIND_NOT_SET -> throw invalid("The request asks for nothing. Set one of its kinds.");
    }
    switch (request.getKindCase()) {
      case DESCRIBE_CLUSTER, ABANDON, AUTHENTICATE, READ_EVENTS -> {}
      case SEARCH, RESUME -> {
        if (!request.getZone().isEmpty()) {
          throw invalid("A search or `resume` has no `zone`. Give a `zone_prefix` instead.");
        }
      }
      default -> Fields.name("zone", request.getZone());
    }
    if (!request.getActingAs().isEmpty()) {
      Fields.name("acting_as", request.getActingAs());
    }
    return new ValidRequest(request, fingerprint);
  }

  /** Returns the fingerprint that the releases before 0.2.0 gave this write. It is slow. */
  public long formerFingerprint() {
    try {
      return CommandCheck.fingerprintOf(request.getWrite(), RepeatedNames.UNORDERED);
    } catch (InvalidRequestException e) {
      throw new Invariant.Violation("a request that was accepted is invalid: " + e.getMessage());
    }
  }

  /** Checks one task as an enqueue would. */
  public static void check(NewTask task) throws InvalidRequestException {
    CommandCheck.check(task);
  }

  private static void checkEnvelope(Write write) throws InvalidRequestException {
    Fields.allKnown(write);
    checkOperationId(write.getSession(), write.getSeq());
    if (Long.compareUnsigned(write.getAfter(), write.getSeq()) >= 0) {
      throw invalid("`after` must be 0 or an earlier `seq` than this operation's own.");
    }
    Fields.range("wait_ms", write.getWaitMs(), 0, Limits.WAIT_MILLIS);
    if (write.getWaitMs() != 0 && !write.hasClaim()) {
      throw invalid("Only a claim on `queues` can wait. Leave out `wait_ms`.");
    }
    if (write.hasOnlyFrom()) {
      checkOnlyFrom(write);
    }
  }

  private static void checkOnlyFrom(Write write) throws InvalidRequestException {
    QueueSet queues = write.getOnlyFrom();
    Fields.allKnown(queues);
    if (!write.hasClaimTask() && !write.hasUpdate()) {
      throw invalid("Only `claim_task` and `update` take `only_from`. Leave it out.");
    }
    int count = queues.getNamesCount() + queues.getPrefixesCount();
    Fields.count("only_from", count, Limits.QUEUES_PER_TOKEN);
    for (List<String> texts : List.of(queues.getNamesList(), queues.getPrefixesList())) {
      for (String text : texts) {
        Fields.text("only_from", text);
      }
    }
  }

  /** The session's form is not checked: one that the group never issued counts as expired. */
  private static void checkOperationId(String session, long seq) throws InvalidRequestException {
    if (session.isEmpty() || session.length() > Limits.NAME_BYTES) {
      throw invalid("The operation ID has no valid session. Use the one that opening returned.");
    }
    Fields.text("session", session);
    if (seq < 1) {
      throw invalid("The operation ID's `seq` must be from 1 to 2^63 - 1. Count it up from 1.");
    }
  }

  private static void checkOpening(OpenSession opening) throws InvalidRequestException {
    Fields.allKnown(opening);
    if (!opening.getWorker().isEmpty()) {
      Fields.name("worker", opening.getWorker());
    }
    Fields.text("key", opening.getKey());
    Fields.range("replaces", opening.getReplaces(), 0, Long.MAX_VALUE);
  }

  private static void checkResume(Resume resume) throws InvalidRequestException {
    Fields.allKnown(resume);
    Fields.range("era", resume.getEra(), 1, Long.MAX_VALUE);
    if (!resume.getZonePrefix().isEmpty()) {
      Fields.name("zone_prefix", resume.getZonePrefix());
    }
  }

  private static void checkSearch(Search search) throws InvalidRequestException {
    Fields.allKnown(search);
    switch (search.getSought()) {
      case ALL_QUEUES, OVERDUE_TASKS, DEAD_TASKS, CRASH_LOOPING_TASKS, QUARANTINES -> {
        if (search.hasName()) {
          throw invalid("A search by `name` looks in every state. Leave out one or the other.");
        }
      }
      case NAMED_TASKS -> {
        if (Fields.text("name", search.getName()).isEmpty()) {
          throw invalid("`name` is missing or empty. Give that of a task, a worker or a lock.");
        }
      }
      case SOUGHT_UNSPECIFIED, UNRECOGNIZED ->
          throw invalid(
              "Across zones, `state` must be overdue, dead or crash_looping. List others by queue.");
    }
    if (!search.getZonePrefix().isEmpty()) {
      Fields.name("zone_prefix", search.getZonePrefix());
    }
    if (search.hasLimit()) {
      Fields.range("limit", search.getLimit(), 1, Limits.TASKS_PER_REQUEST);
    }
    Fields.text("after", search.getAfter());
  }

  /** The group that reads the cursor checks it. That of all groups can be long. */
  private static void checkFeed(Request request) throws InvalidRequestException {
    ReadEvents feed = request.getReadEvents();
    Fields.allKnown(feed);
    if (!request.getZone().isEmpty()) {
      Fields.name("zone", request.getZone());
      if (!feed.getZonePrefix().isEmpty()) {
        throw invalid("Give a `zone` or a `zone_prefix`, not both.");
      }
    } else if (!feed.getZonePrefix().isEmpty()) {
      Fields.name("zone_prefix", feed.getZonePrefix());
    }
    if (feed.hasLimit()) {
      Fields.range("limit", feed.getLimit(), 1, Limits.EVENTS_PER_PAGE);
    }
    Fields.range("wait_ms", feed.getWaitMs(), 0, Limits.WAIT_MILLIS);
  }

  private static void checkListing(ListTasks listing) throws InvalidRequestException {
    Fields.allKnown(listing);
    Fields.name("queue", listing.getQueue());
    switch (listing.getState()) {
      case READY, DELAYED, BLOCKED, CLAIMED, OVERDUE, DEAD -> {}
      case COMPLETED, CANCELLED, TASK_STATE_UNSPECIFIED, UNRECOGNIZED ->
          throw invalid(
              "`state` must be ready, delayed, blocked, claimed, overdue or dead."
                  + " Finished tasks can only be looked up by id.");
    }
    boolean isTimed =
        listing.getState() != TaskState.READY
            && listing.getState() != TaskState.DEAD
            && listing.getState() != TaskState.BLOCKED;
    if (listing.getOrder() != ListOrder.LIST_ORDER_UNSPECIFIED
        && (listing.getOrder() != ListOrder.DUE || !isTimed)) {
      throw invalid("`order` can only be due, for delayed, claimed or overdue tasks.");
    }
    if (listing.hasLimit()) {
      Fields.range("limit", listing.getLimit(), 1, Limits.TASKS_PER_REQUEST);
    }
    Fields.text("after", listing.getAfter());
  }

  /** Returns this waiting request as it should be passed on: its wait does not start again. */
  public ValidRequest waitingUntil(long endMillis, long nowMillis) {
    return waitingAtMost(endMillis - nowMillis + 1);
  }

  /** Returns this request with its wait, if it has one, cut to that length. */
  public ValidRequest waitingAtMost(long millis) {
    int waitMillis = Math.clamp(millis, 0, Requests.waitMillis(request));
    return waitMillis == Requests.waitMillis(request)
        ? this
        : new ValidRequest(Requests.withWait(request, waitMillis), fingerprint);
  }
}
