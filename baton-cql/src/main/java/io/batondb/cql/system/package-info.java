/** The system tables, from which drivers read the servers and the schema. */
@NullMarked
package io.batondb.cql.system;

import org.jspecify.annotations.NullMarked;
