/** Carries a simulated device's operations to a cluster, over either of its interfaces. */
@NullMarked
package io.viewq.lab.link;

import org.jspecify.annotations.NullMarked;
