/** Keeps requeues from overtaking the commands that holders have sent in time. */
@NullMarked
package io.viewq.service.holders;

import org.jspecify.annotations.NullMarked;
