package io.batondb.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonValue;

/** The role of one cluster of a pair. */
public enum Role {
  ACTIVE("Active"),
  ACTIVE_TO_STANDBY("ActiveToStandby"),
  STANDBY("Standby"),
  STANDBY_TO_ACTIVE("StandbyToActive"),
  OFFLINE("Offline");

  private final String displayName;

  Role(String displayName) {
    this.displayName = displayName;
  }

  @JsonValue
  @Override
  public String toString() {
    return displayName;
  }

  /** Returns whether a cluster in this role answers strong reads. */
  public boolean isOwner() {
    return this == ACTIVE || this == ACTIVE_TO_STANDBY;
  }
}
