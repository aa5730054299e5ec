/** Reads, marks and replays the rows of a loss report. */
@NullMarked
package io.batondb.producer.loss;

import org.jspecify.annotations.NullMarked;
