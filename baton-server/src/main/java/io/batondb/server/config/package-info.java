/** The YAML configuration files. See docs/configuration.md. */
@NullMarked
package io.batondb.server.config;

import org.jspecify.annotations.NullMarked;
