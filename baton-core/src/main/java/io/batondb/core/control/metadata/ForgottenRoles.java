package io.batondb.core.control.metadata;

import io.batondb.core.message.Recoveries;
import io.batondb.protocol.cluster.RoleRecord;

/**
 * A role record that the role store has lost. A server that holds it stores it here, so that it
 * also reaches the servers that are cut off from that one.
 */
record ForgottenRoles(RoleRecord roles, Recoveries recoveries) {
  void offerTo(MetadataCache metadata) {
    metadata.offer(recoveries);
    metadata.offer(roles);
  }
}
