/** Simulated devices: what they do, and when. */
@NullMarked
package io.viewq.lab.load;

import org.jspecify.annotations.NullMarked;
