package io.viewq.state.validation;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.viewq.group.Invariant;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.RowWriter;
import io.viewq.state.hashing.JsonMeaning.RepeatedNames;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.UnusedIdsHint;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that is within every limit of the API, so that delivering it cannot fail. Any thread
 * may make or read one. A write is kept as its frame and a draft of its message for the log, and
 * any other request as protobuf's objects.
 */
public final class ValidRequest {
  /** Ordering and storing this many bytes takes about as long as a small operation. */
  private static final int BYTES_PER_WORK = 2 << 10;

  /** So does making this many links to awaited tasks. */
  private static final int LINKS_PER_WORK = 4;

  private final CheckedWrite write;

  /** A write's own, or that with a token's additions. */
  private final Requester requester;

  /** A write's is parsed when it is first asked for. */
  private volatile @Nullable Request request;

  private ValidRequest(CheckedWrite write, Requester requester) {
    this.write = write;
    this.requester = requester;
  }

  private ValidRequest(Request request) {
    this.write = CheckedWrite.NONE;
    this.requester = Requester.NONE;
    this.request = request;
  }

  /** Checks a frame, and keeps it. */
  public static ValidRequest of(byte[] frame) throws InvalidRequestException {
    ValidRequest write = ofUsualWrite(frame);
    return write != null ? write : of(RequestParser.parse(frame));
  }

  /**
   * Returns the valid write that the frame holds, as an encoder would write it. Otherwise it
   * returns null, and the frame must be {@linkplain RequestParser parsed} for {@link #of(Request)}.
   */
  public static @Nullable ValidRequest ofUsualWrite(byte[] frame) {
    CheckedWrite write = WriteCheck.asSent(frame);
    return write == null ? null : new ValidRequest(write, write.requester);
  }

  /** Its texts must be whole Unicode, as they are in any request that was parsed. */
  public static ValidRequest of(Request request) throws InvalidRequestException {
    if (request.hasWrite()) {
      CheckedWrite write = WriteCheck.of(request, RepeatedNames.ORDERED);
      return new ValidRequest(write, write.requester);
    }
    MessageCheck.check(request);
    return new ValidRequest(request);
  }

  /** Takes a request that a node has made or changed itself, on trust unless it is a write. */
  public static ValidRequest ofNode(Request request) {
    try {
      return request.hasWrite() ? of(request) : new ValidRequest(request);
    } catch (InvalidRequestException e) {
      throw violation(e);
    }
  }

  /** Checks one task as an enqueue would, and returns its {@link #level3Field}. */
  public static String check(NewTask task) throws InvalidRequestException {
    return WriteCheck.check(task);
  }

  /** Returns it as protobuf's objects. For a write that is slow, so keep it to rare cases. */
  public Request request() {
    Request parsed = request;
    if (parsed == null) {
      CodedInputStream in = UnsafeByteOperations.unsafeWrap(write.frame).newCodedInput();
      in.enableAliasing(true); // Payloads are then held only once.
      try {
        parsed = added().addTo(Request.parseFrom(in));
      } catch (IOException e) {
        throw violation(e);
      }
      request = parsed;
    }
    return parsed;
  }

  /** Returns it as a frame, to be passed on. The array must not be changed. */
  public byte[] frame() {
    if (!isWrite()) {
      return request().toByteArray();
    }
    byte[] added = added().wireBytes();
    if (added.length == 0) {
      return write.frame;
    }
    byte[] frame = Arrays.copyOf(write.frame, write.frame.length + added.length);
    System.arraycopy(added, 0, frame, write.frame.length, added.length);
    return frame;
  }

  /**
   * Returns a write with the {@code acting_as} and {@code bearer} of that requester, if it has
   * them.
   */
  public ValidRequest from(Requester added) {
    Invariant.check(isWrite(), "only a write takes a requester");
    return new ValidRequest(write, added.over(requester));
  }

  /** Appends a write's message for the log, from its zone on. */
  public void writeForLog(RowWriter out, LogVersion version, UnusedIdsHint unusedIds) {
    Invariant.check(
        level3Field().isEmpty() || version.isAtLeast(LogVersion.V8),
        "a write is sent below the level of its fields");
    write.draft.writeTo(out, write.frame, requester, version, unusedIds);
  }

  /** Returns for a write a hash of its command's meaning, and otherwise 0. */
  public long fingerprint() {
    return write.fingerprint;
  }

  /** Whether an object in a write's JSON repeats a name. Only then do its fingerprints differ. */
  public boolean hasRepeatedNames() {
    return write.hasRepeatedNames;
  }

  /** Returns the fingerprint that the releases before 0.2.0 gave this write. It is slow. */
  public long formerFingerprint() {
    try {
      return WriteCheck.of(request(), RepeatedNames.UNORDERED).fingerprint;
    } catch (InvalidRequestException e) {
      throw violation(e);
    }
  }

  public long id() {
    return isWrite() ? write.id : request().getId();
  }

  public Request.KindCase kind() {
    return isWrite() ? Request.KindCase.WRITE : request().getKindCase();
  }

  /** Returns {@code COMMAND_NOT_SET} unless it is a write. */
  public Write.CommandCase command() {
    return write.command;
  }

  public boolean isWrite() {
    return write.command != Write.CommandCase.COMMAND_NOT_SET;
  }

  public String zone() {
    return isWrite() ? write.zone : request().getZone();
  }

  /** Returns that of a write or a {@code resolve}, and otherwise the empty string. */
  public String session() {
    return isWrite() ? write.session : request().getResolve().getSession();
  }

  /** Returns that of a write or a {@code resolve}, and otherwise 0. */
  public long seq() {
    return isWrite() ? write.seq : request().getResolve().getSeq();
  }

  /** Whether it is an enqueue without an operation ID, of which each copy stands alone. */
  public boolean isSessionless() {
    return write.isSessionless;
  }

  public long after() {
    return write.after;
  }

  public boolean afterApplied() {
    return write.afterApplied;
  }

  /** See {@link Requests#waitMillis}. */
  public int waitMillis() {
    return isWrite() ? write.waitMillis : Requests.waitMillis(request());
  }

  public String actingAs() {
    return isWrite() ? requester.actingAs() : request().getActingAs();
  }

  public @Nullable Bearer bearer() {
    if (isWrite()) {
      return requester.bearer();
    }
    return request().hasBearer() ? request().getBearer() : null;
  }

  public boolean withoutPayloads() {
    return isWrite() ? write.withoutPayloads : request().getWithoutPayloads();
  }

  /** Returns the size of its {@link #frame}. */
  public int size() {
    return isWrite()
        ? write.frame.length + added().wireBytes().length
        : request().getSerializedSize();
  }

  /** Returns how many small operations take about as long. */
  public int work() {
    return Math.max(1, write.taskCount + write.claimMax)
        + write.links / LINKS_PER_WORK
        + contentBytes() / BYTES_PER_WORK;
  }

  /** Returns how many entries an enqueue's tasks have in their {@code after}. */
  public int links() {
    return write.links;
  }

  /** Returns about how much heap its contents take. A small task takes many times its size. */
  public int decodedBytes() {
    return contentBytes() + Requests.PART_BYTES * (write.taskCount + write.claimQueues.size());
  }

  /** Returns how many entries an enqueue or a {@code complete} has in its {@code tasks}. */
  public int taskCount() {
    return write.taskCount;
  }

  /** Returns the ids and locks of an enqueue's tasks. */
  public List<UnusedIdsHint.Names> newTasks() {
    return write.newTasks;
  }

  /** Returns the task of a cancel, update or {@code claim_task}, and otherwise the empty string. */
  public String namedTask() {
    return write.namedTask;
  }

  /** Returns the size of its longest result or reason, in bytes of UTF-8. */
  public int longestText() {
    return write.longestText;
  }

  /** Names something in it that level 2 lacks, or else returns the empty string. */
  public String level3Field() {
    return !isWrite() && request().getListTasks().hasTag() ? "tags/{tag}/tasks" : write.level3Field;
  }

  public boolean hasWhere() {
    return write.hasWhere;
  }

  /** Returns the queues of a claim, or of the {@code next} of a {@code complete}. */
  public List<String> claimQueues() {
    return write.claimQueues;
  }

  /** Returns the most tasks that it claims from {@link #claimQueues}, or 0 if there are none. */
  public int claimMax() {
    return write.claimMax;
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
    return isWrite() || Requests.mayChangeState(request());
  }

  /** See {@link Requests#isBareOpening}. */
  public boolean isBareOpening() {
    return !isWrite() && Requests.isBareOpening(request());
  }

  /** Whether both are writes that would be answered alike, so that they can share one message. */
  public boolean isCopyOf(ValidRequest other) {
    CheckedWrite that = other.write;
    return isWrite()
        && write.fingerprint == that.fingerprint
        && write.seq == that.seq
        && write.after == that.after
        && write.afterApplied == that.afterApplied
        && write.session.equals(that.session)
        && write.zone.equals(that.zone)
        && write.onlyFrom.equals(that.onlyFrom)
        && requester.isSameAs(other.requester);
  }

  /** Returns this waiting request as it should be passed on: its wait does not start again. */
  public ValidRequest waitingUntil(long endMillis, long nowMillis) {
    return waitingAtMost(endMillis - nowMillis + 1);
  }

  /** Returns this request with its wait, if it has one, cut to that length. */
  public ValidRequest waitingAtMost(long millis) {
    int waitMillis = Math.clamp(millis, 0, waitMillis());
    return waitMillis == waitMillis() ? this : ofNode(Requests.withWait(request(), waitMillis));
  }

  /** A field that the frame has already is overridden by the later one. */
  @SuppressWarnings("ReferenceEquality")
  private Requester added() {
    return requester == write.requester ? Requester.NONE : requester;
  }

  private int contentBytes() {
    return size() + Requests.AWAITED_ID_BYTES * write.listedNames;
  }

  private static Invariant.Violation violation(Exception cause) {
    return new Invariant.Violation("a request that was accepted is invalid: " + cause.getMessage());
  }
}
