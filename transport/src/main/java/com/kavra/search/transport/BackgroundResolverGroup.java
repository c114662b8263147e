package com.kavra.search.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Resolves host names with the JDK's resolver, which blocks, outside the event loops. A connection
 * has at most one lookup in progress, which bounds the threads. See journal/blocking-calls.md.
 */
final class BackgroundResolverGroup extends AddressResolverGroup<InetSocketAddress> {
  private final ExecutorService lookupExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("name-lookup-", 0).daemon().factory());

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
    return new InetNameResolver(eventLoop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        submitLookup(() -> InetAddress.getByName(host), promise);
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        submitLookup(() -> List.of(InetAddress.getAllByName(host)), promise);
      }
    }.asAddressResolver();
  }

  @Override
  public void close() {
    super.close();
    lookupExecutor.shutdown();
  }

  private <T> void submitLookup(Callable<T> lookup, Promise<T> promise) {
    lookupExecutor.execute(
        () -> {
          try {
            promise.trySuccess(lookup.call());
          } catch (Exception e) {
            promise.tryFailure(e);
          }
        });
  }
}
