/** The rules that a request must meet before it is ordered, whichever interface it came by. */
@NullMarked
package io.viewq.state.validation;

import org.jspecify.annotations.NullMarked;
