/** The situations in which viewq has targets to meet, a class for each kind. */
@NullMarked
package io.viewq.lab.scenario;

import org.jspecify.annotations.NullMarked;
