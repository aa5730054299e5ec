package io.batondb.protocol;

import java.util.Objects;

/** A version of BatonDB, and the feature levels whose formats it reads and writes. */
public record Release(String version, int minLevel, int maxLevel) {
  /** This build. Classes that are not in a jar have no manifest with a version. */
  public static final Release CURRENT =
      new Release(
          Objects.requireNonNullElse(
              Release.class.getPackage().getImplementationVersion(), "unpackaged"),
          Feature.BASE.level(),
          Feature.ALL.stream().mapToInt(Feature::level).max().orElseThrow());

  public boolean supportsLevel(int featureLevel) {
    return minLevel <= featureLevel && featureLevel <= maxLevel;
  }

  /**
   * Throws unless this release supports {@code featureLevel}.
   *
   * @param subject names what has that level
   */
  public void requireLevel(int featureLevel, String subject) {
    if (!supportsLevel(featureLevel)) {
      throw BatonException.invalid(
          "%s has featureLevel=%d, but this process has %s; %s",
          subject,
          featureLevel,
          describe(),
          featureLevel > maxLevel
              ? "a finalized upgrade cannot be undone, so run the newer version"
              : "first upgrade to a version that supports both levels, and run 'baton upgrade finalize'");
    }
  }

  /** Returns the highest level that both releases support, and throws if there is none. */
  public int negotiateLevel(Release peer) {
    int level = Math.min(maxLevel, peer.maxLevel);
    if (!supportsLevel(level) || !peer.supportsLevel(level)) {
      throw BatonException.invalid(
          "%s and %s have no common feature level; upgrade the older one",
          describe(), peer.describe());
    }
    return level;
  }

  public String describe() {
    return "version=%s with featureLevels=%d..%d"
        .formatted(Diagnostics.describeValue(version), minLevel, maxLevel);
  }
}
