/** Scripted histories on the simulator, judged by the same checkers as seeded ones. */
@NullMarked
package io.viewq.simulator.script;

import org.jspecify.annotations.NullMarked;
