/** The interface through which every part of a server reports what needs an operator. */
@NullMarked
package io.batondb.core.problem;

import org.jspecify.annotations.NullMarked;
