/** The command that initializes a role store member or creates a pair. */
@NullMarked
package io.batondb.cli.node;

import org.jspecify.annotations.NullMarked;
