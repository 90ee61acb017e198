/** Simulated devices: what they do, and when. */
@NullMarked
package io.viewq.fleet.load;

import org.jspecify.annotations.NullMarked;
