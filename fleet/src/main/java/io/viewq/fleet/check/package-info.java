/** Checks each answer as it arrives, sharing no logic with the servers. */
@NullMarked
package io.viewq.fleet.check;

import org.jspecify.annotations.NullMarked;
