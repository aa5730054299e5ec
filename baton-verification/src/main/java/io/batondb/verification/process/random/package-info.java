/** The seeded fault test on real processes. */
@NullMarked
package io.batondb.verification.process.random;

import org.jspecify.annotations.NullMarked;
