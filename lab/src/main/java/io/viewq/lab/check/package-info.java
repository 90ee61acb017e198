/** Checks each answer as it arrives, sharing no logic with the servers. */
@NullMarked
package io.viewq.lab.check;

import org.jspecify.annotations.NullMarked;
