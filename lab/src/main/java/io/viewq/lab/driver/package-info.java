/** Spreads a fleet over child processes, since one process may open only so many sockets. */
@NullMarked
package io.viewq.lab.driver;

import org.jspecify.annotations.NullMarked;
