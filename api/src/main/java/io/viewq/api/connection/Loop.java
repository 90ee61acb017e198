package io.viewq.api.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.AbstractEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import io.viewq.group.Clock;
import io.viewq.loop.ReplyBacklog;
import io.viewq.loop.SharedBudget;
import io.viewq.loop.Wakeups;
import io.viewq.protocol.WireWriter;
import io.viewq.service.Call;
import io.viewq.service.CallStack;
import io.viewq.service.holders.HolderCommands;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections. Replies from other threads pile up here, so that however many there
 * are, they cost one wake-up of the loop and one write to each socket.
 */
public final class Loop {
  /** Deadlines are counted in sweeps, so a pause of the process is not held against clients. */
  static final int SWEEPS_OF_PATIENCE = 30;

  private static final long DISMISSAL_GAP_NANOS = 250_000;

  /** Once requests of this much heap have been taken, the replies that wait are sent. */
  private static final long CATCH_UP_BYTES = 1 << 20;

  private final EventExecutor thread;
  private final PortLimits limits;
  private final SharedBudget buffers;
  private final ReplyBacklog backlog;
  private final PortMetrics metrics;
  private final Arrivals arrivals;
  private final BulkyRequests bulky;
  private final Clock clock;
  private final UnreadPauses unread;
  private final ReadProgress progress;
  private final Set<ClientConnection> connections = new HashSet<>();

  /** Those that may have a deadline. A sweep of all would hold the loop up for milliseconds. */
  private final Set<ClientConnection> watched = new HashSet<>();

  private final Queue<ClientConnection> answered = new ArrayDeque<>();
  private final Future<?> sweeps;
  private final CompletableFuture<@Nullable Void> emptied = new CompletableFuture<>();
  private final WireWriter replyWriter = new WireWriter();
  private boolean closing;

  /** See {@link #catchUp} for its bound. */
  private final CallStack posted = CallStack.ofAnswered();

  private long takenBytes;
  private final Runnable delivery = this::deliverReplies;
  private final Runnable wakeup = this::wakeForReplies;

  Loop(
      EventExecutor thread,
      PortLimits limits,
      SharedBudget buffers,
      ReplyBacklog backlog,
      PortMetrics metrics,
      HolderCommands intake,
      Clock clock) {
    this.thread = thread;
    this.limits = limits;
    this.buffers = buffers;
    this.backlog = backlog;
    this.metrics = metrics.forAnotherThread();
    this.arrivals = new Arrivals(thread);
    this.bulky = new BulkyRequests(System::nanoTime, this::afterPass);
    this.clock = clock;
    this.unread = new UnreadPauses(clock);
    long periodNanos = limits.patience().toNanos() / SWEEPS_OF_PATIENCE;
    this.sweeps = thread.scheduleWithFixedDelay(this::sweep, periodNanos, periodNanos, NANOSECONDS);
    this.progress = new ReadProgress(intake, clock);
    execute(this::checkProgress);
  }

  public PortLimits limits() {
    return limits;
  }

  public PortMetrics metrics() {
    return metrics;
  }

  /** Returns an empty writer, which is good until the next call. */
  public WireWriter replyWriter() {
    return replyWriter.clear();
  }

  public BulkyRequests bulky() {
    return bulky;
  }

  public HolderCommands intake() {
    return progress.intake();
  }

  ReadProgress progress() {
    return progress;
  }

  SharedBudget buffers() {
    return buffers;
  }

  ReplyBacklog backlog() {
    return backlog;
  }

  public Clock clock() {
    return clock;
  }

  UnreadPauses unread() {
    return unread;
  }

  /** Ends the oldest pause once what gathered in it has been read. For any thread. */
  void endPauseOnceRead() {
    arrivals.onceAllIsRead(unread::removePause);
  }

  /** Runs a new connection's first step on the loop, in its turn. For any thread. */
  void receive(Runnable arrival) {
    execute(() -> arrivals.addLast(arrival));
  }

  void admit(SocketChannel channel, ClientConnections.Factory protocol) {
    if (closing || !channel.isActive()) {
      var _ = channel.close();
      return;
    }
    ClientConnection connection = protocol.create(channel, this);
    connections.add(connection);
    channel.pipeline().addLast(connection);
    channel.config().setAutoRead(true);
  }

  /** Takes what a client sent that hung up before it was admitted. It may be a holder's command. */
  void takeLastInput(
      SocketChannel channel, ClientConnections.Factory protocol, List<ByteBuf> input) {
    protocol.create(channel, this).takeLastInput(input);
  }

  void watch(ClientConnection connection) {
    watched.add(connection);
  }

  void forget(ClientConnection connection) {
    watched.remove(connection);
    connections.remove(connection);
    completeIfEmptied();
  }

  /** Takes an exchange whose request has just been read, and is about to be submitted. */
  public Call begin(Exchange exchange) {
    takenBytes += Call.unsentBytesOf(exchange.request());
    return intake().watch(exchange);
  }

  /** Any thread may call this. Only the first reply of a batch wakes the loop. */
  void post(Exchange exchange) {
    if (posted.add(exchange)) {
      enqueue(delivery);
    }
    Wakeups.request(wakeup);
  }

  private void enqueue(Runnable task) {
    try {
      ((AbstractEventExecutor) thread).lazyExecute(task);
    } catch (RejectedExecutionException e) {
      emptied.complete(null);
    }
  }

  private void wakeForReplies() {
    if (posted.hasNew()) {
      execute(() -> {});
    }
  }

  /**
   * Call it after each request that is taken. An exchange that has been answered is in no share any
   * more, yet holds its request until its reply is written. One pass over the sockets may take
   * millions of requests, mostly to be refused, and the task that writes replies runs only after
   * it.
   */
  void catchUp() {
    if (takenBytes > CATCH_UP_BYTES) {
      Set<ClientConnection> written = new HashSet<>();
      writeReplies(written::add);
      written.forEach(ClientConnection::send);
    }
  }

  /** Runs the task on the loop, unless that has shut down and taken its connections with it. */
  public void execute(Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException e) {
      emptied.complete(null);
    }
  }

  /** For any thread. */
  void reviewTokens() {
    execute(() -> List.copyOf(connections).forEach(ClientConnection::reviewTokens));
  }

  /** Returns the connections that are open. For any thread. */
  CompletableFuture<List<ClientConnection>> list() {
    return CompletableFuture.supplyAsync(() -> List.copyOf(connections), thread);
  }

  CompletableFuture<@Nullable Void> close(Duration grace) {
    execute(
        () -> {
          closing = true;
          sweeps.cancel(false);
          arrivals.takeAll();
          dismissInTurn(grace.dividedBy(2));
          Runnable cutOff = () -> List.copyOf(connections).forEach(ClientConnection::close);
          var _ = thread.schedule(cutOff, grace.toNanos(), NANOSECONDS);
          completeIfEmptied();
        });
    return emptied;
  }

  /**
   * Closing thousands of sockets in one go would leave the last ones' requests unread meanwhile,
   * and send all their clients to the other nodes at the same moment.
   */
  private void dismissInTurn(Duration longest) {
    long gapNanos = Math.min(DISMISSAL_GAP_NANOS, longest.toNanos() / (connections.size() + 1));
    long delayNanos = 0;
    for (ClientConnection connection : connections) {
      var _ = thread.schedule(connection::leave, delayNanos, NANOSECONDS);
      delayNanos += gapNanos;
    }
  }

  private void checkProgress() {
    progress.beginCheck();
    arrivals.onceAllIsRead(
        () -> {
          progress.endCheck();
          var _ = thread.schedule(this::checkProgress, HolderCommands.PERIOD_MILLIS, MILLISECONDS);
        });
  }

  /** A timer, unlike a task, also lets the tasks go first that this pass has yet to add. */
  private void afterPass(Runnable step) {
    var _ = thread.schedule(step, 0, NANOSECONDS);
  }

  private void deliverReplies() {
    writeReplies(_ -> {});
    while (!answered.isEmpty()) {
      answered.remove().proceed();
    }
  }

  private void writeReplies(Consumer<ClientConnection> written) {
    takenBytes = 0;
    posted.gather();
    for (Call call; (call = posted.poll()) != null; ) {
      Exchange exchange = (Exchange) call;
      ClientConnection connection = exchange.connection();
      if (connection.deliver(exchange)) {
        answered.add(connection);
      }
      written.accept(connection);
    }
  }

  private void sweep() {
    List.copyOf(watched).forEach(ClientConnection::checkDeadlines);
    watched.removeIf(connection -> !connection.hasDeadline());
  }

  private void completeIfEmptied() {
    if (closing && connections.isEmpty()) {
      emptied.complete(null);
    }
  }
}
