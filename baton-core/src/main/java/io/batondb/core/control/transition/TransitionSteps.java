package io.batondb.core.control.transition;

import io.batondb.protocol.cluster.RoleRecord;

/** What one server knows of one role change in progress, and its next steps. */
interface TransitionSteps {
  /**
   * Takes the next step, if one is due. Called only on a responsible server that has no commit in
   * progress.
   */
  void advance(RoleRecord roles);
}
