package io.batondb.core.common;

/** How much of one bounded resource is in use. {@code name} includes the unit, unless it counts. */
public record ResourceUsage(String name, long used, long limit) {}
