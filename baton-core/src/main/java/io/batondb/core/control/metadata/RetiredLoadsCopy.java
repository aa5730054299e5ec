package io.batondb.core.control.metadata;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * A shard of {@link RetiredLoads} as a server keeps it. Most shards are sparse, and role changes
 * wait until the server has written its copies to disk.
 */
public record RetiredLoadsCopy(byte[] deflatedBits) {
  public static RetiredLoadsCopy compressShard(RetiredLoads shard) {
    var deflated = new ByteArrayOutputStream();
    try (var output = new DeflaterOutputStream(deflated)) {
      output.write(shard.bits());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new RetiredLoadsCopy(deflated.toByteArray());
  }

  public RetiredLoads decompressShard() {
    try (var input = new InflaterInputStream(new ByteArrayInputStream(deflatedBits))) {
      return new RetiredLoads(input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
