/**
 * Checks a record against the promises. It is written from the manual alone, and shares no logic
 * with the service.
 */
@NullMarked
package io.viewq.lab.audit;

import org.jspecify.annotations.NullMarked;
