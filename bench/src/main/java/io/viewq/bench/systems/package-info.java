/** How to start and drive each queue, as five processes on this machine. */
@NullMarked
package io.viewq.bench.systems;

import org.jspecify.annotations.NullMarked;
