/** Encoded rows, the cache that holds them, and the interface of the store that keeps them. */
@NullMarked
package io.viewq.rows;

import org.jspecify.annotations.NullMarked;
