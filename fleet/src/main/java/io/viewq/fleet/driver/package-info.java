/** Spreads a fleet over child processes, since one process may open only so many sockets. */
@NullMarked
package io.viewq.fleet.driver;

import org.jspecify.annotations.NullMarked;
