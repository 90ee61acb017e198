/** Runs viewq and other replicated queues in turn, and compares them. */
@NullMarked
package io.viewq.bench;

import org.jspecify.annotations.NullMarked;
