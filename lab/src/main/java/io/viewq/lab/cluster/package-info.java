/** Measures and disturbs the processes, disks and network of a local cluster. */
@NullMarked
package io.viewq.lab.cluster;

import org.jspecify.annotations.NullMarked;
