package io.batondb.core.message;

import io.netty.buffer.ByteBuf;

/**
 * A server's definitions, as its heartbeats show them.
 *
 * @param syncedRoleVersion the sender has every change that preceded the role record of this
 *     version; 0 while it may lack a change that it confirmed before its start
 */
public record DefinitionState(DefinitionVersions versions, long syncedRoleVersion) {
  public void writeTo(ByteBuf output) {
    output.writeLong(versions.catalog()).writeLong(versions.links()).writeLong(versions.loads());
    output.writeLong(syncedRoleVersion);
  }

  public static DefinitionState readFrom(ByteBuf input) {
    return new DefinitionState(
        new DefinitionVersions(input.readLong(), input.readLong(), input.readLong()),
        input.readLong());
  }
}
