/** The {@code baton} command: its entry point, and the options that all subcommands share. */
@NullMarked
package io.batondb.cli;

import org.jspecify.annotations.NullMarked;
