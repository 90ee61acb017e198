/** What can be seen of a run from outside the code under test. */
@NullMarked
package io.viewq.simulator.observe;

import org.jspecify.annotations.NullMarked;
