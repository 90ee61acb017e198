/**
 * Runs real node processes on loopback, breaks them on request, and reads what nodes say of
 * themselves.
 */
@NullMarked
package io.viewq.fleet.cluster;

import org.jspecify.annotations.NullMarked;
