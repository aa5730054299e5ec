/**
 * Raft as a state machine without I/O. Time, randomness, messages and disk completions are inputs.
 */
@NullMarked
package io.batondb.raft;

import org.jspecify.annotations.NullMarked;
