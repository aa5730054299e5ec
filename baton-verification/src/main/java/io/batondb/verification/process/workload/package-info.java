/** Workloads that use a pair of real processes through each write path, and record a history. */
@NullMarked
package io.batondb.verification.process.workload;

import org.jspecify.annotations.NullMarked;
