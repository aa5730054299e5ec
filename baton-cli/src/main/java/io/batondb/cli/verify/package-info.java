/** Compares the replicas of both clusters at equal stream positions. */
@NullMarked
package io.batondb.cli.verify;

import org.jspecify.annotations.NullMarked;
