/** The entry point, the JVM options and the class path of a server or a role store member. */
@NullMarked
package io.batondb.server.main;

import org.jspecify.annotations.NullMarked;
