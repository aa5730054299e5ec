/** Role changes, and the status that they are decided from. */
@NullMarked
package io.batondb.core.control.transition;

import org.jspecify.annotations.NullMarked;
