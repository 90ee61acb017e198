/** The node's one synced log, which gives each of its groups a journal. */
@NullMarked
package io.viewq.storage.log;

import org.jspecify.annotations.NullMarked;
