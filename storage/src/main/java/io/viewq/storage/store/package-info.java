/** The node's one RocksDB, which gives each of its groups a store. */
@NullMarked
package io.viewq.storage.store;

import org.jspecify.annotations.NullMarked;
