/** Argument parsing and error reports, shared by the nodes and the CLI. */
@NullMarked
package io.batondb.server.command;

import org.jspecify.annotations.NullMarked;
