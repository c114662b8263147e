package com.kavra.search.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Holds the lookup of {@link #HOST} until a test ends it, and leaves other names to the JDK. */
public final class StallingResolverProvider extends InetAddressResolverProvider {
  static final String HOST = "stalled.test";
  static final CompletableFuture<Void> LOOKUP_START = new CompletableFuture<>();
  static final CompletableFuture<InetAddress> LOOKUP_RESULT = new CompletableFuture<>();

  @Override
  public InetAddressResolver get(Configuration configuration) {
    InetAddressResolver builtin = configuration.builtinResolver();
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (!host.equals(HOST)) {
          return builtin.lookupByName(host, policy);
        }
        LOOKUP_START.complete(null);
        return Stream.of(LOOKUP_RESULT.join());
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return builtin.lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "stalling";
  }
}
