/** JSON and messages that are safe to show on a terminal. */
@NullMarked
package io.viewq.admin.text;

import org.jspecify.annotations.NullMarked;
