package io.viewq.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where host names lead, for nodes and clients. A name keeps its addresses until the name server
 * gives others, so a server that is down or slow stops no connection that worked before.
 *
 * <p>Any thread may call it, and no call blocks. Each look-up has a thread to itself, and a name
 * has one look-up at a time, so a name that hangs holds up no other.
 */
public final class AddressBook {
  /** A look-up that has taken this long counts as failed until it ends. */
  public static final long PATIENCE_MILLIS = 500;

  /** The pause between a name's look-ups, which keeps redials from flooding the name server. */
  static final long PAUSE_MILLIS = 500;

  /** One more makes the book forget the name that has gone unused for longest. */
  static final int MAX_NAMES = 4_096;

  static final int MAX_FALLBACKS = 8;

  /** The process's book, which asks the system's resolver. */
  public static final AddressBook SHARED =
      new AddressBook(
          InetAddress::getAllByName,
          Executors.newCachedThreadPool(AddressBook::newThread),
          System::nanoTime);

  /** Gives a name's addresses. It may block for as long as it likes. */
  public interface Resolver {
    InetAddress[] resolve(String host) throws UnknownHostException;
  }

  private final Resolver resolver;
  private final Executor threads;
  private final LongSupplier nanoTime;
  private final Map<String, Name> names = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  public AddressBook(Resolver resolver, Executor threads, LongSupplier nanoTime) {
    this.resolver = resolver;
    this.threads = threads;
    this.nanoTime = nanoTime;
  }

  /**
   * Looks the name up, unless that is under way or has just been done. The future completes
   * normally, on any thread, when there is nothing more to wait for.
   */
  public synchronized CompletableFuture<Void> refresh(String host) {
    Name name = name(host);
    if (name.lookUp == null && (!name.wasLookedUp || name.hasLasted(PAUSE_MILLIS))) {
      CompletableFuture<Void> lookUp = new CompletableFuture<>();
      name.lookUp = lookUp;
      name.sinceNanos = nanoTime.getAsLong();
      try {
        threads.execute(() -> lookUp(host, name, lookUp));
      } catch (OutOfMemoryError noThread) {
        // That is how Java reports a limit on threads. It counts as a look-up that failed.
        name.take(Collections.emptyList());
      }
    }
    return name.lookUp == null || (name.isFailing() && !name.usable().isEmpty())
        ? CompletableFuture.completedFuture(null)
        : name.lookUp.thenApply(ended -> null); // A copy, which the caller may complete.
  }

  /** Looks a new name up before it is needed, since the name server may be down by then. */
  @SuppressWarnings("FutureReturnValueIgnored") // It never fails.
  public synchronized void prepare(String host) {
    if (!name(host).wasLookedUp) {
      refresh(host);
    }
  }

  /** Returns the address to try now, if any is known. */
  public synchronized Optional<InetAddress> best(String host) {
    return Optional.ofNullable(name(host).usable().peekFirst());
  }

  /** Returns the addresses to try, beginning with the best. */
  public synchronized List<InetAddress> inOrder(String host) {
    return new ArrayList<>(name(host).usable());
  }

  /** Whether the name's last look-up failed, or the present one is overdue. */
  public synchronized boolean isFailing(String host) {
    return name(host).isFailing();
  }

  /** Puts an address that worked ahead of the name's others. */
  public synchronized void reached(String host, InetAddress address) {
    Name name = name(host);
    name.reached = address;
    if (name.addresses.remove(address)) {
      name.addresses.addFirst(address);
    }
  }

  /** Puts an address that did not work behind the name's others. */
  public synchronized void missed(String host, InetAddress address) {
    Deque<InetAddress> addresses = name(host).addresses;
    if (addresses.remove(address)) {
      addresses.addLast(address);
    }
  }

  /** Whether the address is the name's only one, or the last one that worked. */
  public synchronized boolean isMain(String host, InetAddress address) {
    Name name = name(host);
    return address.equals(name.reached)
        || Collections.singleton(address).containsAll(name.addresses);
  }

  /**
   * Notes an address that was learned in some other way. It is tried only while the name's look-ups
   * fail, since a copy of the host may be running there.
   */
  public synchronized void addFallback(String host, InetAddress address) {
    Name name = name(host);
    if (name.fallbacks.remove(address) || !name.addresses.contains(address)) {
      name.fallbacks.addFirst(address);
    }
    if (name.fallbacks.size() > MAX_FALLBACKS) {
      name.addresses.remove(name.fallbacks.removeLast());
    }
  }

  /** Returns every address that the book has for the name. */
  public synchronized Set<InetAddress> all(String host) {
    Name name = name(host);
    Set<InetAddress> all = new HashSet<>(name.addresses);
    all.addAll(name.fallbacks);
    return all;
  }

  private Name name(String host) {
    Name name = names.computeIfAbsent(host, unknown -> new Name());
    if (names.size() > MAX_NAMES) {
      names.remove(names.keySet().iterator().next());
    }
    return name;
  }

  private void lookUp(String host, Name name, CompletableFuture<Void> ended) {
    List<InetAddress> answer = Collections.emptyList();
    try {
      answer = Arrays.asList(resolver.resolve(host));
    } catch (UnknownHostException | SecurityException e) {
      // Java reports a server that is down just as it does a name that is gone.
    } finally {
      synchronized (this) {
        name.take(answer);
      }
      ended.complete(null);
    }
  }

  private static Thread newThread(Runnable task) {
    Thread thread = new Thread(task, "viewq-resolver");
    thread.setDaemon(true);
    return thread;
  }

  /** Guarded by the book's lock. */
  private final class Name {
    // In the order in which to try them.
    final Deque<InetAddress> addresses = new ArrayDeque<>(1);
    final Deque<InetAddress> fallbacks = new ArrayDeque<>(1);
    @Nullable InetAddress reached;
    @Nullable CompletableFuture<Void> lookUp;
    // When the present look-up began, or else when the last one ended.
    long sinceNanos;
    boolean wasLookedUp;
    boolean hasFailed;

    Deque<InetAddress> usable() {
      if (isFailing()) {
        fallbacks.forEach(this::add);
      }
      return addresses;
    }

    boolean isFailing() {
      return hasFailed || (lookUp != null && hasLasted(PATIENCE_MILLIS));
    }

    boolean hasLasted(long millis) {
      return nanoTime.getAsLong() - sinceNanos >= MILLISECONDS.toNanos(millis);
    }

    /** Addresses that stay keep their order, or a server that shuffles them would undo it. */
    void take(List<InetAddress> answer) {
      lookUp = null;
      sinceNanos = nanoTime.getAsLong();
      wasLookedUp = true;
      hasFailed = answer.isEmpty();
      if (!hasFailed) {
        fallbacks.clear();
        addresses.retainAll(answer);
        answer.forEach(this::add);
      }
    }

    private void add(InetAddress address) {
      if (!addresses.contains(address)) {
        addresses.addLast(address);
      }
    }
  }
}
