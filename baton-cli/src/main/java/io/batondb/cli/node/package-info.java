/** The commands that run one node, and the command that creates a pair. */
@NullMarked
package io.batondb.cli.node;

import org.jspecify.annotations.NullMarked;
