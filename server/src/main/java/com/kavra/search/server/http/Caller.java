package com.kavra.search.server.http;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.IndexScope;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a request.
 *
 * @param name the name of the API key
 * @param scopesByRole empty unless the key is limited to indices
 * @param keyDigest identifies the key in {@link ApiKeys}; null without one
 * @param searchLimiter null unless the key has {@code searches_per_second}
 */
public record Caller(
    String name,
    Role role,
    Map<Role, IndexScope> scopesByRole,
    @Nullable String keyDigest,
    @Nullable RateLimiter searchLimiter) {
  /** Every caller of a node without API keys. */
  static final Caller ANONYMOUS_ADMIN = new Caller("anonymous", Role.ADMIN);

  /** Every caller of a public route. */
  public static final Caller UNAUTHENTICATED = new Caller("anonymous", Role.PUBLIC);

  public Caller(String name, Role role) {
    this(name, role, Map.of());
  }

  public Caller(String name, Role role, Map<Role, IndexScope> scopesByRole) {
    this(name, role, scopesByRole, null, null);
  }

  Caller withKeyDigest(String digest) {
    return new Caller(name, role, scopesByRole, digest, searchLimiter);
  }

  Caller withSearchRate(double searchesPerSecond) {
    return new Caller(name, role, scopesByRole, keyDigest, RateLimiter.create(searchesPerSecond));
  }

  /** Counts a search against the key's rate on this node, or throws a 429. */
  public void acquireSearchPermit() {
    if (searchLimiter != null && !searchLimiter.tryAcquire()) {
      throw ErrorType.BUSY.createException(
          "API key [%s] has exceeded its [searches_per_second] of %.1f on this node",
          name, searchLimiter.getRate());
    }
  }

  boolean isLimited() {
    return !scopesByRole.isEmpty();
  }

  /** Returns the indices in which this caller has {@code requiredRole}, which its role includes. */
  IndexScope getIndexScope(Role requiredRole) {
    return isLimited() ? requireNonNull(scopesByRole.get(requiredRole)) : IndexScope.ALL;
  }
}
