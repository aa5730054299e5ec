package io.batondb.core.control.metadata;

import com.github.luben.zstd.Zstd;

/**
 * A shard of {@link RetiredLoads} as a server keeps it. Most shards are sparse, and role changes
 * wait until the server has written its copies to disk.
 */
public record RetiredLoadsCopy(byte[] compressedBits) {
  public static RetiredLoadsCopy compressShard(RetiredLoads shard) {
    return new RetiredLoadsCopy(Zstd.compress(shard.bits()));
  }

  public RetiredLoads decompressShard() {
    return new RetiredLoads(
        Zstd.decompress(compressedBits, Math.toIntExact(Zstd.getFrameContentSize(compressedBits))));
  }
}
