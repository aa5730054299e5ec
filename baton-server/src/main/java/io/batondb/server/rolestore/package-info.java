/** The role store on ZooKeeper: its client, the embedded members and their administration. */
@NullMarked
package io.batondb.server.rolestore;

import org.jspecify.annotations.NullMarked;
