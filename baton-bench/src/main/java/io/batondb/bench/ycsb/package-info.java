/** The binding for the Yahoo! Cloud Serving Benchmark. */
@NullMarked
package io.batondb.bench.ycsb;

import org.jspecify.annotations.NullMarked;
