/** The connections between servers, and their heartbeats. */
@NullMarked
package io.batondb.core.control.peer;

import org.jspecify.annotations.NullMarked;
