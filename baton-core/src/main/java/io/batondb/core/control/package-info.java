/** Role changes, and the status that they are decided from. */
@NullMarked
package io.batondb.core.control;

import org.jspecify.annotations.NullMarked;
