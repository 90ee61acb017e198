/** A device's whole life, around one function that carries out a task. See {@link Worker}. */
@NullMarked
package io.viewq.client.worker;

import org.jspecify.annotations.NullMarked;
