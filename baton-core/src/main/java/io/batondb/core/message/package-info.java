/** The messages between servers, and their codec. */
@NullMarked
package io.batondb.core.message;

import org.jspecify.annotations.NullMarked;
