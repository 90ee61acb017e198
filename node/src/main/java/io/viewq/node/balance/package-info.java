/** Spreads sequencers and their successors by measured load. It owns no thread and no clock. */
@NullMarked
package io.viewq.node.balance;

import org.jspecify.annotations.NullMarked;
