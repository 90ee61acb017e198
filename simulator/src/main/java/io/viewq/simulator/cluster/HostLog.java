package io.viewq.simulator.cluster;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Puts what the simulated nodes log into the timeline, under each node's name. */
public final class HostLog implements SLF4JServiceProvider {
  /** The node that this thread is running, but only while the timeline is being printed. */
  private static final ThreadLocal<@Nullable Node> SPEAKER = new ThreadLocal<>();

  static void enter(Node node) {
    if (node.world.trace().isPrinting()) {
      SPEAKER.set(node);
    }
  }

  static void leave(Node node) {
    if (node.world.trace().isPrinting()) {
      SPEAKER.remove();
    }
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return _ -> new ToTrace();
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class ToTrace extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return false;
    }

    @Override
    public boolean isInfoEnabled() {
      return SPEAKER.get() != null;
    }

    @Override
    public boolean isWarnEnabled() {
      return isInfoEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      return isInfoEnabled();
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, Throwable thrown) {
      Node node = SPEAKER.get();
      if (node != null) {
        node.world
            .trace()
            .print(
                node.id(), () -> "logs: " + MessageFormatter.basicArrayFormat(pattern, arguments));
      }
    }
  }
}
