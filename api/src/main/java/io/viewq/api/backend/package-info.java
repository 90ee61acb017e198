/** All that the ports ask of the node behind them, and the answers that they share with it. */
@NullMarked
package io.viewq.api.backend;

import org.jspecify.annotations.NullMarked;
