/** The replicated state machine: what each log entry does, alike on every replica. */
@NullMarked
package io.viewq.state;

import org.jspecify.annotations.NullMarked;
