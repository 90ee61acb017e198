package io.viewq.storage.store;

import org.rocksdb.InfoLogLevel;
import org.slf4j.LoggerFactory;

/** Sends RocksDB's warnings to the node's log, instead of to files that grow in the store. */
final class RocksLogger extends org.rocksdb.Logger {
  private static final org.slf4j.Logger LOG = LoggerFactory.getLogger(RocksLogger.class);

  RocksLogger() {
    super(InfoLogLevel.WARN_LEVEL);
  }

  @Override
  protected void log(InfoLogLevel level, String message) {
    if (level != InfoLogLevel.HEADER_LEVEL) {
      LOG.warn("RocksDB: {}", message);
    }
  }
}
