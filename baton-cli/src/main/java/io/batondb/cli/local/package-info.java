/** Runs a pair, a third cluster and the links between their sites as processes on one machine. */
@NullMarked
package io.batondb.cli.local;

import org.jspecify.annotations.NullMarked;
