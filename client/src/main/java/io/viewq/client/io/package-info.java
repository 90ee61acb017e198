/** Internal: threads, timers and sockets that carry frames. Knows nothing of their meaning. */
@NullMarked
package io.viewq.client.io;

import org.jspecify.annotations.NullMarked;
