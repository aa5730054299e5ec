package io.batondb.core.port;

import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import java.util.function.LongSupplier;

/**
 * Everything outside a server's state machine.
 *
 * @param cpuMicros the CPU time that the process has used
 */
public record NodeEnvironment(
    Scheduler scheduler,
    Transport transport,
    ServerLog logStore,
    RowStore rowStore,
    RoleStore roleStore,
    Disk disk,
    CodecPool codecPool,
    LongSupplier cpuMicros) {}
