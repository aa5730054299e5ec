package io.batondb.core.message;

/**
 * The versions of the definitions: the catalog, the inbound links and the {@link LoadChangeLog}. A
 * document that a server lacks has version 0.
 */
public record DefinitionVersions(long catalog, long links, long loads) {
  public static final DefinitionVersions NONE = new DefinitionVersions(0, 0, 0);

  /** Returns whether no document of {@code other} is newer. */
  public boolean includes(DefinitionVersions other) {
    return catalog >= other.catalog && links >= other.links && loads >= other.loads;
  }

  /** Returns the newer version of each document. */
  public DefinitionVersions merge(DefinitionVersions other) {
    return new DefinitionVersions(
        Math.max(catalog, other.catalog),
        Math.max(links, other.links),
        Math.max(loads, other.loads));
  }
}
