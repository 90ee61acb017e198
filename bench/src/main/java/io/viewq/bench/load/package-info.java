/** The workloads, which are the same for every queue. */
@NullMarked
package io.viewq.bench.load;

import org.jspecify.annotations.NullMarked;
