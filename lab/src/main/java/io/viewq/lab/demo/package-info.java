/** {@code viewq demo}: a failover on real processes, told as it happens. */
@NullMarked
package io.viewq.lab.demo;

import org.jspecify.annotations.NullMarked;
