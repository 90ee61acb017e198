/** The replicated state: sessions, remembered results and queues. */
@NullMarked
package io.viewq.dispatch;

import org.jspecify.annotations.NullMarked;
