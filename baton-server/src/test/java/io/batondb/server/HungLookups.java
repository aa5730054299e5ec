package io.batondb.server;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * The name service of this module's tests. A lookup in {@link #DOMAIN} sends nothing, and never
 * ends.
 */
public final class HungLookups extends InetAddressResolverProvider {
  public static final String DOMAIN = ".hung.invalid";

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (host.endsWith(DOMAIN)) {
          new Semaphore(0).acquireUninterruptibly();
        }
        return configuration.builtinResolver().lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "hung lookups";
  }
}
