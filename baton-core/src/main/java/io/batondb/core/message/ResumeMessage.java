package io.batondb.core.message;

import io.batondb.protocol.Message;

/** Stores a run that has started without the role store on the other servers of its cluster. */
public sealed interface ResumeMessage extends Message {
  /** Asks the receiver to store {@code run}, which is the sender's. */
  record Notice(DiskObservation run) implements ResumeMessage {}

  /** The run of a {@link Notice} is durable on the sender. */
  record Stored(long runId) implements ResumeMessage {}
}
