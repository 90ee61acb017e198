/** A node's shared log and its key-value store. */
@NullMarked
package io.viewq.storage;

import org.jspecify.annotations.NullMarked;
