package io.viewq.storage.store;

import java.util.regex.Pattern;
import org.rocksdb.InfoLogLevel;
import org.slf4j.LoggerFactory;

/** Sends RocksDB's warnings to the node's log, instead of to files that grow in the store. */
final class RocksLogger extends org.rocksdb.Logger {
  private static final org.slf4j.Logger LOG = LoggerFactory.getLogger(RocksLogger.class);

  /** RocksDB says these of every file that it ingests, and nothing is wrong. */
  private static final Pattern ROUTINE =
      Pattern.compile("Tail prefetch size \\d+ is calculated|SST file opened without unique ID");

  RocksLogger() {
    super(InfoLogLevel.WARN_LEVEL);
  }

  @Override
  protected void log(InfoLogLevel level, String message) {
    if (level != InfoLogLevel.HEADER_LEVEL && !ROUTINE.matcher(message).find()) {
      LOG.warn("RocksDB: {}", message);
    }
  }
}
