package io.batondb.server.rolestore;

import io.batondb.core.common.ResourceUsage;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The heap, disk and certificate age of one member. It has no HTTP port, so the servers read this
 * from {@link #NODE_PATH} and export it.
 */
record MemberUsage(List<ResourceUsage> resources, boolean diskStalled) {
  /** Every ZooKeeper has this node, without data and readable by any session. */
  static final String NODE_PATH = "/zookeeper";

  static final String CERTIFICATE_RESOURCE = "role_store_certificate_seconds";

  static final MemberUsage UNKNOWN = new MemberUsage(List.of(), false);

  /** The heap is that after the latest collections. */
  static MemberUsage measureProcess(File dataDirectory, boolean diskStalled) {
    long heapBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .map(MemoryPoolMXBean::getCollectionUsage)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    long diskBytes = dataDirectory.getTotalSpace();
    Stream<ResourceUsage> capacities =
        Stream.of(
            new ResourceUsage("role_store_heap_bytes", heapBytes, Runtime.getRuntime().maxMemory()),
            new ResourceUsage(
                "role_store_disk_bytes", diskBytes - dataDirectory.getUsableSpace(), diskBytes));
    return new MemberUsage(
        Stream.concat(capacities, RoleStoreTls.measureCertificate().stream()).toList(),
        diskStalled);
  }

  /** A session outlives both the disk and the certificate, but an election needs them. */
  boolean canJoinElection() {
    return !diskStalled
        && resources.stream()
            .noneMatch(usage ->
                usage.name().equals(CERTIFICATE_RESOURCE) && usage.used() >= usage.limit());
  }

  /** Returns each resource of the member that has used the largest share of it. */
  static Collection<ResourceUsage> selectFullest(Stream<MemberUsage> members) {
    return members
        .flatMap(member -> member.resources.stream())
        .collect(
            Collectors.toMap(
                ResourceUsage::name,
                usage -> usage,
                BinaryOperator.maxBy(
                    Comparator.comparingDouble(usage -> (double) usage.used() / usage.limit()))))
        .values();
  }
}
