package io.batondb.core.control.port;

import io.batondb.core.common.WaitClock;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import java.util.function.BooleanSupplier;

/**
 * What a server's control uses outside the state machine.
 *
 * @param logStore holds the identity of the disk, and counts its syncs
 * @param hasStoredRows whether the row store has recovered the state of any replica
 */
public record ControlEnvironment(
    Scheduler scheduler,
    WaitClock waitClock,
    Transport transport,
    ServerLog logStore,
    RoleStore roleStore,
    Disk disk,
    BooleanSupplier hasStoredRows) {}
