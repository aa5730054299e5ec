/** Runs a pair as real processes, injects faults, and audits the recorded history. */
@NullMarked
package io.batondb.verification.process;

import org.jspecify.annotations.NullMarked;
