/**
 * Sessions and the deduplication table: which operations have been decided, and with what result.
 *
 * <p>Whether something has expired is always worked out from its time stamp when it is looked up.
 * Rows are removed later, so the moment of their removal changes no answer.
 */
@NullMarked
package io.viewq.state.sessions;

import org.jspecify.annotations.NullMarked;
