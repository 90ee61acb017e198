/**
 * {@link io.viewq.rows.hashes.HashIndex}, which finds the numbered block that holds a key. It lets
 * tasks be stored in the order in which they are used, rather than by their ids.
 */
@NullMarked
package io.viewq.rows.hashes;

import org.jspecify.annotations.NullMarked;
